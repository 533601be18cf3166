"""Lifetimes and the horizon, on a lab whose hours are seconds."""

import time

from clients.devices import Use
from record import NO
from scenarios.scene import expect

LIFE_S = 15
LIFETIMES = ("token_lifetime", "login_lifetime", "sign_in_lifetime", "staleness_ceiling")
SETTINGS = dict.fromkeys(LIFETIMES, f"{LIFE_S}s")
SLACK_S = 2


def credentials_expire_and_locks_do_not(scene):
    server, (_, locked, leaked, *_) = scene.server("west"), scene.fleet.jobs
    scene.redeem(scene.token("west", sign_in=scene.sign_in("west", leaked)))
    scene.mark("west", ("revoke", "key", scene.key_id(server, leaked)))
    lock = scene.mark("west", ("lock", "principal", locked.name))
    sign_in = scene.sign_in("west")
    unspent = scene.token("west", sign_in=sign_in)
    login = scene.redeem(scene.token("west", sign_in=sign_in))
    scene.expect_permitted(login)

    time.sleep(LIFE_S + SLACK_S)
    calls = [scene.api.mint(server, sign_in, login.device)[0], *scene.commands(login)]
    calls.append(scene.devices.redeem(server, Use(unspent)))
    expect(all(call.is_verdict for call in calls), "all three to have expired", *calls)

    time.sleep(lock.got + len(LIFETIMES) * LIFE_S + 5 * SLACK_S - time.time())
    scene.lab.kill(server)
    scene.lab.start(server)
    scene.seconds_to_serve("west")
    for job in (locked, leaked):
        calls = [scene.api.key_sign_in(each, job)[0] for each in scene.fleet.servers]
        expect(all(call.answer == NO for call in calls), f"{job.name} to stay out", *calls)
    return "a sign-in, a token and a login expired; a lock and a revoked key outlived the horizon"
