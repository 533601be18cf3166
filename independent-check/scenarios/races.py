"""One token or code, used in many places at the same instant."""

from clients import totp
from clients.devices import Use
from cluster.users import at_once
from record import NO, YES
from scenarios.scene import expect, passed

TOKENS, CODES = 9, 6


def one_token_twelve_uses(scene):
    servers = scene.fleet.servers
    for region in scene.fleet.regions * (TOKENS // 3):
        token = scene.token(region)
        tries = [(server, Use(token, radius)) for server in servers for radius in (False, True)]
        calls = at_once(lambda pair: scene.devices.redeem(*pair), tries)
        answers = sorted(call.answer for call in calls)
        expect(answers == [NO] * 11 + [YES], "one login and eleven refusals", *calls)
        copies = [(server, use) for _, use in tries for server in servers]
        first = {call.request: call.answer for call in calls}
        for again in at_once(lambda pair: scene.devices.redeem(*pair), copies):
            expect(again.answer == first[again.request], "a resend's answer to be the same", again)
    return f"{TOKENS} tokens, 12 uses each: 1 login each; {TOKENS * len(copies)} resends agreed"


def one_code_three_regions(scene):
    servers = [scene.server(region) for region in scene.fleet.regions]
    for _ in range(CODES):
        engineer, step = scene.fresh_engineer(), totp.current_step()
        calls = at_once(lambda server: scene.api.code_sign_in(server, engineer, step)[0], servers)
        answers = sorted(call.answer for call in calls)
        expect(answers == [NO, NO, YES], "one sign-in and two refusals", *calls)
        (winner,) = passed(calls)
        for server in servers:
            retry, _ = scene.api.code_sign_in(server, engineer, step, winner.request)
            expect(retry.sign_in == winner.sign_in, "a retry to get the same sign-in", retry)
        older, _ = scene.api.code_sign_in(servers[0], engineer, step - 1)
        expect(older.answer == NO, "an earlier step to be refused", older)
    return f"{CODES} codes, 3 regions each: 1 sign-in each; {CODES * 3} retries got that one"
