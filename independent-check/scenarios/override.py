"""The operator's override, for when no floor can be had."""

import contextlib
import subprocess
import time

from checker.timeline import DENY_S
from clients.devices import Use
from cluster import disks
from cluster.lab import LAUNCHER
from cluster.users import poll
from record import NO, YES
from scenarios.scene import RECOVERY_S, expect

REASON = "the other disks are gone"
STOPPED_FOR_S = 4


def override_a_store_then_a_directory_member(scene):
    """Two witness disks are lost. That voids the promise record that the witness kept, too."""
    _, second, third = shard = scene.fleet.shards["west"][0]
    revoked, live = scene.login("west"), scene.login("west")
    saved = scene.revoke("west", revoked).got
    scene.seconds_to_deny(revoked, scene.fleet.servers_in("west"), saved, DENY_S)
    scene.lab.kill(*shard, scene.fleet.directories["west"], reboot=True)
    disks.restore(second.data_dir, {})
    disks.restore(third.data_dir, {})
    scene.lab.start(*shard)
    waits_for = _stays_waiting(scene, third)
    call, _ = scene.api.key_sign_in(scene.server("west"), scene.fleet.jobs[0])
    expect(call.answer != YES, "the region to stop, not go on without its data", call)
    with _overridden(scene, "store", third):
        seconds = scene.seconds_to_serve("west")
        scene.expect_revoked(revoked)
        reuse = scene.devices.redeem(scene.server("west"), Use(live.token))
        expect(reuse.answer == NO, "a spent token to stay spent", reuse)
        figures = _directory_member(scene)
    return f"the store waited for '{waits_for}', and served {seconds:.1f} s after; {figures}"


def _directory_member(scene):
    """With no record and one peer gone. Marks may be lost, so every earlier sign-in must end."""
    member, west, login = scene.fleet.directories["west"], scene.server("west"), scene.login("west")
    sign_in = scene.sign_in("west")
    scene.lab.kill(scene.fleet.directories["east"])
    scene.lab.start(member)
    waits_for = _stays_waiting(scene, member)
    with _overridden(scene, "directory", member):
        began = time.time()
        ended = poll(lambda: scene.devices.command(west, login).says_revoked, RECOVERY_S)
        expect(ended, "the override to end earlier logins")
        seconds = time.time() - began
        call, _ = scene.api.mint(west, sign_in, login.device)
        expect(call.says_revoked, "the override to end earlier sign-ins", call)
        scene.sign_in_as_admin()
        scene.seconds_to_save("west")
        scene.seconds_to_serve("west")
        login = scene.login("west")
        saved = scene.revoke("west", login).got
        scene.seconds_to_deny(login, scene.fleet.servers_in("west"), saved, DENY_S)
    return f"the directory waited for '{waits_for}', and went on {seconds:.1f} s after"


def _stays_waiting(scene, member):
    scene.expect_waiting(member)
    time.sleep(STOPPED_FOR_S)
    return scene.expect_waiting(member)


@contextlib.contextmanager
def _overridden(scene, role, member):
    """Runs the member by hand, as an operator would. Its audit log must then give the reason."""
    scene.lab.kill(member)
    home = scene.lab.folder / member.id
    command = [*LAUNCHER, role, "--config", home / "config.yaml", "--override-floor", REASON]
    with open(scene.lab.folder / "logs" / f"{member.id}.log", "ab") as log:
        process = subprocess.Popen(command, stdout=log, stderr=log)
    try:
        yield
    finally:
        process.kill()
        process.wait()
    audit = b"".join(disks.copy(home / "audit").values())
    expect(REASON.encode() in audit, f"{member.id} to audit its override")
