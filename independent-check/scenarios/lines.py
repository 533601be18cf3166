"""What the next login does to a line that has a revoked one."""

import time

from checker.timeline import DENY_S
from clients.devices import Use
from record import YES
from scenarios.scene import expect


def revoked_login_bars_a_shared_line(scene):
    server = scene.server("west")
    revoked = scene.redeem(scene.token("west", "nxos"))
    neighbour = scene.redeem(scene.token("west", "nxos"), line=revoked.line)
    scene.revoke("west", revoked)
    time.sleep(DENY_S)
    for stopped in (revoked, neighbour):
        newcomer = Use(scene.token("west", "nxos"), line=revoked.line)
        calls = [scene.devices.redeem(server, newcomer), *scene.commands(neighbour)]
        expect(all(call.is_verdict for call in calls), "the line to be barred", *calls)
        stop = scene.devices.account(server, stopped, "stop")
        expect(stop.answer == YES, "the stop record to be kept", stop)
    scene.expect_permitted(scene.redeem(scene.token("west", "nxos"), line=revoked.line))
    return "barred until both shells had stopped, then open"


def closing_a_line_lifts_its_bar(scene):
    revoked = scene.redeem(scene.token("east", "eos"))
    unasked = scene.redeem(scene.token("east", "junos"))
    for login in (revoked, unasked):
        scene.revoke("west", login)
    time.sleep(DENY_S)
    listed = [_listed(scene, login) for login in (revoked, unasked)]
    states = [each["state"] for each in listed]
    expect(states == ["revoked", "unstoppable"], "each to be listed for what it is", *listed)
    body = {"line": listed[0]["line"]}
    reply = scene.api.send(scene.server("east"), "/v1/closed-lines", body, scene.admin.credential)
    expect(reply[0] == 200, "the line to be closed", reply)
    scene.expect_permitted(scene.redeem(scene.token("east", "eos"), line=revoked.line))
    return "listed as revoked and as unstoppable; closed, the line took a new login"


def own_port_keeps_the_later_token(scene):
    earliest, first, last = (scene.token("central") for _ in range(3))
    revoked = scene.redeem(first)
    scene.revoke("central", revoked)
    time.sleep(DENY_S)
    scene.devices.redeem(scene.server("central"), Use(earliest, line=revoked.line))
    scene.expect_revoked(revoked)
    scene.expect_permitted(scene.redeem(last, line=revoked.line))
    return "an earlier token did not revive the revoked shell; a later one took its port"


def _listed(scene, login):
    path = f"/v1/logins?device={login.device.name}&limit=1000"
    _, page = scene.api.send(scene.server("central"), path, None, scene.admin.credential)
    found = [each for each in page.get("logins", ()) if each["token"] == login.token.id]
    return expect(found, "the login to be listed", page)[0]
