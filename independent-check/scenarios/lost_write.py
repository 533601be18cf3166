"""One member lags, one forgets, and the third is down: the two that run must not go on alone.

The lagging member is killed, not paused, or its sockets would hold the write for it.
"""

import time

from checker.timeline import DENY_AFTER_HEAL_S
from clients import totp
from clients.devices import Use
from cluster import disks
from cluster.users import at_once
from record import NO, YES
from scenarios.scene import expect, passed

OUTAGE_S = 5  # from when both run: several elections' worth


def spent_token_after_a_wipe(scene):
    return _spent_token(scene, "west", rollback=False)


def spent_token_after_a_rollback(scene):
    return _spent_token(scene, "central", rollback=True)


def spent_code_and_mark_after_a_wipe(scene):
    return _spent_code_and_mark(scene, ["west", "central", "east"], rollback=False)


def spent_code_and_mark_after_a_rollback(scene):
    return _spent_code_and_mark(scene, ["east", "west", "central"], rollback=True)


def _spent_token(scene, region, rollback):
    lagging, forgetful, third = scene.fleet.shards[region][0]
    servers, token = scene.fleet.servers_in(region), scene.token(region)
    old_disk = _copy(scene, forgetful) if rollback else {}
    scene.lab.kill(lagging)
    scene.seconds_to_serve(region)
    login = scene.redeem(token)
    _forget(scene, lagging, forgetful, third, old_disk)

    def reuse(server):
        return scene.devices.redeem(server, Use(token))

    tries, waits_for = _outage(scene, lagging, forgetful, reuse, servers)
    scene.lab.start(third)
    seconds = scene.seconds_to_serve(region)
    for server in servers:
        second, resend = reuse(server), scene.devices.redeem(server, login)
        expect((second.answer, resend.answer) == (NO, YES), "the receipt to stand", second, resend)
    scene.expect_permitted(login)
    return f"0 of {tries} reuses passed; waited for '{waits_for}'; served {seconds:.1f} s after"


def _spent_code_and_mark(scene, regions, rollback):
    lagging, forgetful, third = [scene.fleet.directories[region] for region in regions]
    servers = [scene.server(region) for region in regions]
    login, engineer = scene.login(lagging.region), scene.fresh_engineer()
    old_disk = _copy(scene, forgetful) if rollback else {}
    scene.lab.kill(lagging)
    scene.lab.cut(lagging.region)  # so that its witness does not learn of the mark either
    scene.seconds_to_save(third.region)
    step = totp.current_step() + 1
    spent, _ = scene.api.code_sign_in(servers[2], engineer, step)
    expect(spent.answer == YES, "a sign-in", spent)
    saved = scene.revoke(third.region, login)
    _forget(scene, lagging, forgetful, third, old_disk)
    scene.lab.heal(lagging.region)

    def replay(server):
        return scene.api.code_sign_in(server, engineer, step)[0]

    tries, waits_for = _outage(scene, lagging, forgetful, replay, servers)
    scene.lab.start(third)
    seconds = scene.seconds_to_save(lagging.region)
    scene.seconds_to_deny(login, scene.fleet.servers, time.time(), DENY_AFTER_HEAL_S)
    expect(totp.current_step() <= step + 1, "the code still to be in its window")
    scene.settle()
    replays = at_once(replay, servers)
    expect(all(call.answer == NO for call in replays), "the code to stay spent", *replays)
    retry = scene.api.mark(servers[0], scene.admin, saved.marks, saved.request)
    expect(retry.index == saved.index, "the mark to be where it was saved", saved, retry)
    return f"0 of {tries} replays passed; waited for '{waits_for}'; saved {seconds:.1f} s after"


def _copy(scene, member):
    scene.lab.pause(member)
    files = disks.copy(member.data_dir)
    scene.lab.resume(member)
    return files


def _forget(scene, lagging, forgetful, third, old_disk):
    scene.lab.kill(third, forgetful, reboot=True)
    disks.restore(forgetful.data_dir, old_disk)
    scene.lab.start(lagging, forgetful)


def _outage(scene, lagging, forgetful, attempt, servers):
    scene.expect_waiting(lagging)
    scene.expect_waiting(forgetful)
    calls, until = [], time.time() + OUTAGE_S
    while time.time() < until:
        calls += at_once(attempt, servers)
        time.sleep(0.5)
    expect(not passed(calls), "no second use while the third member is down", *passed(calls))
    return len(calls), scene.expect_waiting(forgetful)
