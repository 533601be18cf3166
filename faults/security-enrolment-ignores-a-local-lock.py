#!/usr/bin/env python3
"""Default settings. An admin has invited one engineer, and is then locked with `lock --here`, as is a second engineer
who holds an invitation. The locks stay `held` after the heal. Both invitations still set a password through that
region's server (P15; enrolment.md: an invitation ends when its engineer or its maker is locked). A third, on which no
lock bears, is the control. Found by a model, by reading."""

import time

from api_kit import PASSWORD, api, apply, enrolment, invite, new_code_secret, new_job, run, sign_in
from shells import check, need
from shells_kit import job_record, lock_here


def scenario(lab):
    central, east, responder = lab.server(1), lab.server(2), next(lab.jobs())
    mallory, key = new_job("mallory", admin=True)
    engineers = [{"name": name, "kind": "engineer"} for name in ("ann", "ben", "cat")]
    rights = job_record(responder, admin_rights=["revoke"])
    apply(lab, central, principals=[mallory, rights, *engineers], wait=2)
    invitations = {
        "of a locked admin": invite(lab, east, "ann", sign_in(lab, east, key)),
        "for a locked engineer": invite(lab, east, "ben"),
    }
    good, author = invite(lab, east, "cat"), sign_in(lab, east, responder["key"])
    lab.do("cut", "east")
    time.sleep(8)
    for name in ("mallory", "ben"):
        lock_here(lab, east, author, principal=name)
    apply(lab, central, principals=[job_record(responder)])
    lab.do("heal", "east")
    time.sleep(10)

    def enrol(invitation):
        body = enrolment(PASSWORD, new_code_secret())
        return api(lab, east, "/v1/enrolments", body, invitation)[0]

    need("another invitation", enrol(good), 200)
    for what, invitation in invitations.items():
        check("an invitation " + what, enrol(invitation), 401)


run(scenario, "--servers", "1")
