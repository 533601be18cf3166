#!/usr/bin/env python3
"""A help desk enrols an engineer itself. A new grant beyond its reach is then refused for that
engineer. The same grant is saved if it has the name of one that covered the engineer before, and the
help desk logs in with it (SEC-4, SEC-5). Found by a model tester."""

from api_kit import (
    PASSWORD,
    api,
    apply,
    code_sign_in,
    control,
    enrolment,
    invite,
    new_code_secret,
    new_id,
    new_job,
    run,
    sign_in,
)
from blackbox import authorize, redeem
from shells import check, need


def scenario(lab):
    server, device, secret = lab.server(0), lab.device(0), new_code_secret()
    desk, key = new_job("help-desk", admin_rights=["invite"], invite_groups=["noc"])
    shared = {"name": "core", "principal_groups": ["noc", "backbone"], "device_groups": ["*"]}
    apply(
        lab,
        server,
        principals=[desk, {"name": "erin", "kind": "engineer", "groups": ["noc", "backbone"]}],
        grants=[{**shared, "role": "read-only"}],
    )
    invitation = invite(lab, server, "erin", sign_in(lab, server, key))
    chosen = enrolment(PASSWORD, secret)
    need("the help desk enrols", api(lab, server, "/v1/enrolments", chosen, invitation)[0], 200)
    status, signed = code_sign_in(lab, server, "erin", PASSWORD, secret, ahead=1)
    need("it signs in as the engineer", status, 200)

    def configures_after(name):
        grant = {**shared, "name": name, "principal_groups": ["backbone"], "role": "operator"}
        body = {"request_id": new_id(), "grants": [grant]}
        print("      the change:", api(lab, server, "/v1/changes", body, sign_in(lab, server))[0])
        token = api(lab, server, "/v1/tokens", {"device": device["name"]}, signed["credential"])[1]
        need("a login", redeem(server, device, "erin", token["token"]), "PASS")
        return authorize(server, device, "erin", "configure terminal")

    control("a new grant for backbone alone", configures_after("core-2"), "FAIL")
    check("the old grant, edited to the same", configures_after("core"), "FAIL")


run(scenario, "--servers", "1")
