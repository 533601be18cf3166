"""Who may change what, and the invitation that works once."""

import base64
import secrets
import time

from checker.timeline import DENY_S
from clients import totp
from clients.api import new_request_id
from cluster.fleet import Principal
from cluster.users import at_once
from record import NO, YES
from scenarios.scene import expect


def only_admins_change_the_directory(scene):
    server = scene.server("west")
    own, other = scene.sign_in("west"), scene.sign_in("west", scene.fleet.jobs[1])
    logins = [scene.redeem(scene.token("west", sign_in=each)) for each in (own, other)]
    itself, another = ({"kind": "revoke", "sign_in": each.id} for each in (own, other))
    promotion = {"name": own.user, "kind": "job", "admin": True}
    tries = [
        ("/v1/marks", {"request_id": new_request_id(), "marks": [another]}),
        ("/v1/marks", {"request_id": new_request_id(), "marks": [itself, another]}),
        ("/v1/changes", {"request_id": new_request_id(), "principals": [promotion]}),
        ("/v1/invitations", {"user": scene.fleet.engineers[0].name}),
        ("/v1/logins", None),
    ]
    for path, body in tries:
        reply = scene.api.send(server, path, body, own.credential)
        expect(reply[1].get("code") == "not_admin", f"{path} to need an admin", reply)
    scene.expect_permitted(logins[0])
    logout = scene.api.mark(server, own, [("revoke", "sign_in", own.id)])
    expect(logout.answer == YES, "anyone to revoke their own sign-in", logout)
    time.sleep(DENY_S)
    scene.expect_revoked(logins[0])
    scene.expect_permitted(logins[1])
    return f"{len(tries)} requests were refused and changed nothing; a logout ended its own login"


def one_invitation_three_regions(scene):
    old, step = scene.fresh_engineer(), totp.current_step()
    servers = [scene.server(region) for region in scene.fleet.regions]
    call, sign_in = scene.api.code_sign_in(servers[0], old, step)
    login = scene.redeem(scene.token("west", sign_in=expect(sign_in, "a sign-in", call)))
    _, invited = scene.api.send(
        servers[0], "/v1/invitations", {"user": old.name}, scene.admin.credential
    )

    def enrol(server):
        secret = base64.b32encode(secrets.token_bytes(20)).decode()
        new = Principal(old.name, password=secrets.token_hex(12), totp_secret=secret)
        body = {"password": new.password, "totp_secret": secret, "request_id": new_request_id()}
        body["code"] = totp.code(secret, step + 1)
        return scene.api.send(server, "/v1/enrolments", body, invited["invitation"])[0], new

    results = at_once(enrol, servers)
    winners = [new for status, new in results if status == 200]
    expect(len(winners) == 1, "one enrolment", [status for status, _ in results])
    time.sleep(DENY_S)
    scene.expect_revoked(login)
    call, _ = scene.api.code_sign_in(servers[1], winners[0], step + 1)
    expect(call.answer == NO, "the confirming code to be spent", call)
    return "one of three enrolments was saved; it spent its code and ended the earlier login"
