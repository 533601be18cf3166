#!/usr/bin/env python3
"""The retry of a group's lock names a later member as locked, and audits a lock on it, if that member has been revoked since.
It is not locked (API-1, AUD-1). Also `"dry_run": null` is a real change, where api.md calls it an error (API-5)."""

import json
import time

from api_kit import (
    api,
    apply,
    command,
    control,
    key_status,
    mark,
    marks,
    new_id,
    new_job,
    run,
    sign_in,
)
from shells import check, need


def scenario(lab):
    server = lab.server(0)
    admin = sign_in(lab, server)
    for group, revoked, judge in (("calm", False, control), ("busy", True, check)):
        (first, _), (joiner, key) = (new_job(f"{group}-{n}", groups=[group]) for n in (1, 2))
        apply(lab, server, admin, principals=[first])
        request = marks({"kind": "lock", "group": group})
        need("the lock is saved", api(lab, server, "/v1/marks", request, admin)[0], 200)
        apply(lab, server, admin, principals=[joiner])
        if revoked:
            mark(lab, server, "revoke", admin, principal=joiner["name"])
        members = api(lab, server, "/v1/marks", request, admin)[1]["members"]
        time.sleep(1)
        need("the joiner is not locked", key_status(lab, server, key), 200)
        judge(
            f"the retry's members (joiner revoked: {revoked})",
            members,
            ["principal:" + first["name"]],
        )
        log = command(lab, [server], "audit", "--user", joiner["name"], key=lab.facts["admin_key"])[
            1
        ].splitlines()
        judge(
            "records of a saved lock on the joiner",
            [it for it in log if "kind=lock" in it and "index=" in it],
            [],
        )

    for flag, judge in (("", control), (None, check)):
        change = {
            "request_id": new_id(),
            "dry_run": flag,
            "principals": [{"name": "trial", "kind": "job"}],
        }
        judge(
            f'"dry_run": {json.dumps(flag)}', api(lab, server, "/v1/changes", change, admin)[0], 400
        )


run(scenario, "--servers", "1")
