#!/usr/bin/env python3
"""A help desk enrols an engineer whose role permits `.*`, so that on Junos the template's class decides.
A role beyond the help desk's reach that permits only `start shell` passes for a demotion, though Junos
is sent it as an allow, which beats the class (SEC-5). From a model tester's lead."""

from api_kit import (
    PASSWORD,
    api,
    apply,
    control,
    enrolment,
    invite,
    new_code_secret,
    new_id,
    new_job,
    run,
    sign_in,
)
from devices_clients import added
from shells import check, need


def scenario(lab):
    server = lab.server(0)
    added(lab, server, "ios", "127.8.0.1", groups=["cisco"])
    desk, key = new_job("help-desk", admin_rights=["invite"], invite_groups=["noc"])
    core = {"name": "core", "principal_groups": ["noc", "backbone"], "device_groups": ["*"]}
    apply(
        lab,
        server,
        principals=[desk, {"name": "erin", "kind": "engineer", "groups": ["backbone"]}],
        roles=[
            {"name": "by-class", "privilege": 15, "rules": [{"permit": ".*"}]},
            {"name": "shell", "privilege": 1, "rules": [{"permit": "start shell"}]},
        ],
        grants=[{**core, "role": "by-class"}],
    )
    invitation = invite(lab, server, "erin", sign_in(lab, server, key))
    chosen = enrolment(PASSWORD, new_code_secret())
    need("the help desk enrols", api(lab, server, "/v1/enrolments", chosen, invitation)[0], 200)

    def status_on(devices):
        grant = {**core, "principal_groups": ["backbone"], "device_groups": [devices]}
        body = {"request_id": new_id(), "grants": [{**grant, "role": "shell"}]}
        return api(lab, server, "/v1/changes", body, sign_in(lab, server))[0]

    check("the narrower role on Junos too", status_on("*"), 409)
    control("the same on IOS alone", status_on("cisco"), 200)


run(scenario, "--servers", "1")
