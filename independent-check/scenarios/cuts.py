"""A region that is cut off, or loses power."""

import time

from checker.timeline import DENY_AFTER_HEAL_S, DENY_S
from clients import totp
from clients.devices import Use
from cluster import disks
from cluster.users import poll
from record import NO, UNDECIDED, YES
from scenarios.scene import expect

LONG_LEASES_AFTER_S = 6


def cut_region_serves_then_denies(scene):
    west, servers = scene.server("west"), scene.fleet.servers_in("west")
    victim, bystander, token = scene.login("west"), scene.login("west"), scene.token("west")
    engineer, step = scene.fresh_engineer(), totp.current_step() + 1
    scene.lab.cut("west")
    scene.expect_permitted(scene.redeem(token))
    expect(poll(lambda: scene.api.state(west) == "cut", 5), "west to report itself cut")
    scene.seconds_to_save("east")
    scene.revoke("east", victim)
    code, _ = scene.api.code_sign_in(west, engineer, step)
    expect(code.answer == UNDECIDED, "503 for a code sign-in", code)
    change = scene.api.mark(west, scene.admin, [("revoke", "token", bystander.token.id)])
    expect(change.answer == NO, "the change to be refused", change)
    time.sleep(LONG_LEASES_AFTER_S)
    for login in (victim, scene.login("west")):
        scene.expect_permitted(login)
    healing = time.time()
    scene.lab.heal("west")
    healed = time.time()
    seconds = scene.seconds_to_deny(victim, servers, healing, DENY_AFTER_HEAL_S)
    scene.seconds_to_save("west")
    scene.expect_permitted(bystander)
    code, _ = scene.api.code_sign_in(west, engineer, step)
    expect(code.answer == YES, "the refused code to be unspent", code)
    return (
        f"served; refused a code, and a change in {change.got - change.sent:.2f} s; denied within"
        f" {seconds:.2f} s of starting the heal, whose command took {healed - healing:.2f} s"
    )


def directory_reboots_during_a_cut(scene):
    member = scene.fleet.directories["central"]
    connected, stranded = scene.login("central"), scene.login("west")
    scene.lab.cut("west")
    scene.lab.kill(member, reboot=True)
    scene.lab.start(member)
    seconds = scene.seconds_to_save("east")
    saved = scene.revoke("east", connected).got
    scene.revoke("central", stranded)
    servers = scene.fleet.servers_in("central")
    denied = scene.seconds_to_deny(connected, servers, saved, DENY_AFTER_HEAL_S)
    healing = time.time()
    scene.lab.heal("west")
    scene.seconds_to_deny(stranded, scene.fleet.servers_in("west"), healing, DENY_AFTER_HEAL_S)
    return f"marks were saved {seconds:.1f} s after the start, and enforced within {denied:.2f} s"


def region_starts_cold(scene):
    """While cut, with one server's snapshots deleted and the other's replayed."""
    servers = scene.fleet.servers_in("east")
    everything = [*scene.fleet.members_in("east"), *servers]
    revoked, unspent = scene.login("east"), scene.token("east")
    # Such a restart ends the IOS logins of a principal that has had any revocation since them.
    live = scene.redeem(scene.token("east", sign_in=scene.sign_in("east", scene.fleet.jobs[6])))
    sibling = scene.redeem(scene.token("east", "nxos"))
    old = expect(poll(lambda: disks.copy(servers[1].snapshot_dir), 10), "a snapshot")
    saved = scene.revoke("west", revoked).got
    scene.seconds_to_deny(revoked, servers, saved, DENY_S)
    scene.lab.cut("east")
    scene.lab.kill(*everything, reboot=True)
    disks.restore(servers[0].snapshot_dir, {})
    disks.restore(servers[1].snapshot_dir, old)
    scene.lab.start(*everything)
    began = time.time()

    def all_deny():
        calls = scene.commands(revoked)
        expect(all(call.answer != YES for call in calls), "the mark to hold throughout", *calls)
        return all(call.says_revoked for call in calls)

    expect(poll(all_deny, 60, 0.02), "the region to answer again")
    seconds = time.time() - began
    scene.expect_permitted(live)
    scene.expect_permitted(sibling)
    # The disks could as well be backups from before this token was spent.
    earlier = scene.devices.redeem(servers[0], Use(unspent))
    expect(earlier.answer == NO, "a token from before the power loss to be dead", earlier)
    scene.expect_permitted(scene.login("east"))
    reuse = scene.devices.redeem(servers[0], Use(live.token))
    expect(reuse.answer == NO, "a spent token to stay spent", reuse)
    scene.lab.heal("east")
    return f"{len(everything)} processes answered after {seconds:.1f} s, with no login or mark lost"
