#!/usr/bin/env python3
"""A help desk enrols an engineer. An admin then takes the help desk's group out of that engineer's
grant, and gives it a lesser role. That must be saved, and the way back must not.
From a model tester's lead."""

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
from shells import check, need


def scenario(lab):
    server = lab.server(0)
    desk, key = new_job("help-desk", admin_rights=["invite"], invite_groups=["noc"])
    core = {"name": "core", "principal_groups": ["noc", "backbone"], "device_groups": ["*"]}
    viewers = {**core, "name": "viewers", "principal_groups": ["noc"], "role": "read-only"}
    apply(
        lab,
        server,
        principals=[desk, {"name": "erin", "kind": "engineer", "groups": ["backbone"]}],
        grants=[{**core, "role": "operator"}, viewers],
    )
    invitation = invite(lab, server, "erin", sign_in(lab, server, key))
    chosen = enrolment(PASSWORD, new_code_secret())
    need("the help desk enrols", api(lab, server, "/v1/enrolments", chosen, invitation)[0], 200)

    def status_of(role):
        grant = {**core, "principal_groups": ["backbone"], "role": role}
        body = {"request_id": new_id(), "grants": [grant]}
        return api(lab, server, "/v1/changes", body, sign_in(lab, server))[0]

    control("the same role", status_of("operator"), 200)
    check("a demotion", status_of("read-only"), 200)
    check("a promotion", status_of("operator"), 409)


run(scenario, "--servers", "1")
