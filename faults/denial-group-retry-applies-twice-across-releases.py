#!/usr/bin/env python3
"""In a cluster at level 3 that runs both releases, the retry of a group's lock applies twice if it goes to a server of the
other release, though the group has not changed. So it locks again what an admin has unlocked since (API-1, OPS-4)."""

import time

from api_kit import api, apply, control, key_status, mark, marks, new_job, sign_in
from blackbox import seconds_until
from operator_tools import run_earlier, start_with
from shells import check, need


def scenario(lab):
    old, new, other_old = lab.server(0, 0), lab.server(0, 1), lab.server(1)
    lab.do("kill", new["id"])
    start_with(lab, new["id"])
    need(
        "the new server serves",
        seconds_until(lambda: key_status(lab, new, lab.facts["admin_key"]) == 200, 60) is not None,
        True,
    )
    admin = sign_in(lab, old)
    cases = [
        ("0.3.0 and then 0.3.0", old, other_old, control),
        ("new and then new", new, new, control),
        ("0.3.0 and then new", old, new, check),
        ("new and then 0.3.0", new, old, check),
    ]
    for number, (what, first, second, judge) in enumerate(cases):
        job, key = new_job(f"member-{number}", groups=[f"team-{number}"])
        apply(lab, old, admin, principals=[job])
        request = marks({"kind": "lock", "group": f"team-{number}"})
        status, saved = api(lab, first, "/v1/marks", request, admin)
        need("the lock is saved", status, 200)
        mark(lab, old, "unlock", admin, principal=job["name"])
        again = api(lab, second, "/v1/marks", request, admin)[1]
        time.sleep(1)
        judge(
            f"{what}: the retry's index, and a sign-in after it",
            (again.get("index"), key_status(lab, old, key)),
            (saved["index"], 200),
        )


run_earlier(scenario, "7e2e881", "--servers", "2,1,1")
