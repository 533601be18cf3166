"""A whole region comes back during another's cut. Its disks may be old, and it cannot tell."""

import subprocess
import time

from checker.timeline import DENY_AFTER_HEAL_S
from cluster import disks
from cluster.lab import COMMAND_TIMEOUT_S, LAUNCHER
from record import YES
from scenarios.scene import Scene, expect

REASON = "a power cut, and no restore"


def restored_region_loses_no_mark(scene: Scene) -> str:
    """West and central save a mark. West goes back to a backup, and then hears only from east."""
    servers, members = scene.fleet.servers_in("west"), scene.fleet.members_in("west")
    folders = [each.snapshot_dir for each in servers] + [each.data_dir for each in members]
    login = scene.login("east")
    scene.lab.pause(*servers, *members)
    backups = {folder: disks.copy(folder) for folder in folders}
    scene.lab.resume(*servers, *members)
    scene.lab.cut("east")
    scene.seconds_to_save("central")
    scene.revoke("central", login)
    scene.lab.kill(*servers, *members, reboot=True)
    for folder, files in backups.items():
        disks.restore(folder, files)
    scene.lab.cut("central")
    scene.lab.heal("east")
    scene.lab.start(*servers, *members)
    _expect_no_majority(scene, "east")
    scene.lab.heal("central")
    east = scene.fleet.servers_in("east")
    seconds = scene.seconds_to_deny(login, east, time.time(), DENY_AFTER_HEAL_S)
    scene.settle()
    scene.expect_revoked(login, scene.fleet.servers)
    return f"west and east saved nothing alone; the mark held {seconds:.1f} s after the heal"


def operator_vouches_after_a_power_loss(scene: Scene) -> str:
    member, login = scene.fleet.directories["west"], scene.login("west")
    everything = [*scene.fleet.servers_in("west"), *scene.fleet.members_in("west")]
    scene.lab.cut("east")
    scene.lab.kill(*everything, reboot=True)
    scene.lab.start(*everything)
    scene.seconds_to_serve("west")
    _expect_no_majority(scene, "central")
    config = scene.lab.folder / member.id / "config.yaml"
    command = [*LAUNCHER, "vouch", "--config", config, "--reason", REASON]
    done = subprocess.run(command, capture_output=True, timeout=COMMAND_TIMEOUT_S)
    expect(done.returncode == 0, "the member to take the operator's word", done.stderr)
    seconds = scene.seconds_to_save("central")
    scene.expect_permitted(login)
    audit = b"".join(disks.copy(config.parent / "audit").values())
    expect(REASON.encode() in audit, "the reason to be audited")
    scene.lab.heal("east")
    return f"marks were saved {seconds:.1f} s after the operator's step, and no login ended"


def _expect_no_majority(scene: Scene, region: str) -> None:
    """West's directory member must not vote beside this region's."""
    scene.expect_waiting(scene.fleet.directories["west"])
    mark = ("revoke", "principal", scene.fleet.jobs[-1].name)
    for each in ("west", region):
        call = scene.api.mark(scene.server(each), scene.admin, [mark])
        expect(call.answer != YES, "no mark to be saved", call)
