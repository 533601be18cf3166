"""Revocations and locks in a connected cluster."""

import time

from checker.timeline import DENY_S
from clients import totp
from clients.devices import Use
from record import NO, YES
from scenarios.scene import expect


def revocation_everywhere(scene):
    times = []
    for home in scene.fleet.regions:
        for through in scene.fleet.regions:
            login = scene.login(home)
            scene.expect_permitted(login, scene.fleet.servers)
            saved = scene.revoke(through, login).got
            times.append(scene.seconds_to_deny(login, scene.fleet.servers, saved, DENY_S))
    return f"{len(times)} revocations, every server denied within {max(times):.2f} s of saved"


def late_unlock_lifts_no_newer_lock(scene):
    job, server = scene.fleet.jobs[2], scene.server("east")
    login = scene.redeem(scene.token("east", sign_in=scene.sign_in("east", job)))
    lock, unlock = [(kind, "principal", job.name) for kind in ("lock", "unlock")]
    first = scene.mark("west", lock)
    scene.mark("west", unlock, lock=first.index)
    second = scene.mark("central", lock)
    late = scene.api.mark(scene.server("west"), scene.admin, [unlock], lock=first.index)
    expect(late.reason == "conflict", "the late unlock to conflict", late)
    time.sleep(DENY_S)
    call, _ = scene.api.key_sign_in(server, job)
    expect(call.answer == NO, "the newer lock to stand", call)
    scene.mark("west", unlock, lock=second.index)
    time.sleep(DENY_S)
    scene.sign_in("east", job)
    scene.expect_revoked(login)
    return "the newer lock stood; its own unlock let the job in, and revived nothing"


def wrong_codes_count_across_regions(scene):
    engineer, step, server = scene.fresh_engineer(), totp.current_step(), scene.server("west")
    call, sign_in = scene.api.code_sign_in(server, engineer, step)
    login = scene.redeem(scene.token("west", sign_in=expect(sign_in, "a sign-in", call)))
    for each in scene.fleet.servers[:5]:
        scene.api.code_sign_in(each, engineer, step=0)
    call, _ = scene.api.code_sign_in(scene.fleet.servers[5], engineer, step + 1)
    expect(call.answer == NO, "five wrong codes to lock sign-ins", call)
    scene.expect_permitted(login)
    time.sleep(DENY_S)
    scene.mark("east", ("unlock", "principal", engineer.name))
    calls = [scene.api.code_sign_in(server, engineer, each)[0] for each in (step, step + 1)]
    expect([call.answer for call in calls] == [NO, YES], "only the unspent step to pass", *calls)
    return "5 wrong codes on 5 servers locked sign-ins and ended no login; the step stayed spent"


def removed_principal_loses_its_login(scene):
    job = scene.fleet.jobs[4]
    login = scene.redeem(scene.token("central", sign_in=scene.sign_in("central", job)))
    scene.expect_permitted(login, scene.fleet.servers)
    call = scene.api.apply(
        scene.server("east"), scene.admin, {"remove": {"principals": [job.name]}}
    )
    expect(call.answer == YES, "the removal to be saved", call)
    time.sleep(DENY_S)
    calls = scene.commands(login, scene.fleet.servers)
    expect(all(call.is_verdict for call in calls), "every server to deny", *calls)
    return f"{len(calls)} servers denied 2 s after the removal"


def no_spelling_escapes_a_revocation(scene):
    token, server = scene.token("west"), scene.server("west")
    login = scene.redeem(token, name=token.name.upper())
    spellings = [token.name, token.name.title(), token.name.upper()]
    shells = [Use(token, line=login.line, name=each) for each in spellings]
    for shell in shells:
        scene.expect_permitted(shell)
    call = scene.devices.redeem(server, Use(token, line=login.line))
    expect(call.is_verdict, "the token to be spent for every spelling", call)
    scene.revoke("east", login)
    time.sleep(DENY_S)
    for shell in shells:
        scene.expect_revoked(shell)
    return f"{len(spellings)} spellings of a name shared one token, login and revocation"


def moved_device_loses_its_logins(scene):
    """It is moved back too, since a login that the move had only hidden would then work again."""
    token = scene.token("central", "iosxr")
    unspent, device = scene.token("central", "iosxr"), token.device
    login = scene.redeem(token)
    scene.expect_permitted(login, scene.fleet.servers)
    for region in ("east", device.region):
        moved = {**device.as_record(), "region": region}
        call = scene.api.apply(scene.server("west"), scene.admin, {"devices": [moved]})
        expect(call.answer == YES, "the move to be saved", call)
        time.sleep(DENY_S)
        calls = scene.commands(login, scene.fleet.servers)
        expect(all(call.is_verdict for call in calls), "every server to deny", *calls)
    call = scene.devices.redeem(scene.server("central"), Use(unspent))
    expect(call.is_verdict, "a token from before the move to be refused", call)
    scene.expect_permitted(scene.redeem(scene.token("central", "iosxr")))
    return "its login and its token were dead in the new region, and back in the old one"
