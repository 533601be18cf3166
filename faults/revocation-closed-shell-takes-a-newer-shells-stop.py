#!/usr/bin/env python3
"""No start records. A shell that was rightly closed takes the stop of one that logged in within 3 s
of it, so that one keeps its rights after its stop (SHELL-4)."""

import time

from api_kit import control
from shells import Shell, call, admin, change, check, need, run
from shells_kit import box, subnet


def scenario(lab):
    server, jobs = lab.server(0), lab.jobs()
    for gap in 6, 0:
        job, device = next(jobs), box(lab, "eos", subnet() + ".1")
        change(lab, server, devices=[device])
        credential = admin(lab, server)
        Shell(lab, server, job, device)
        time.sleep(0.1)
        row = call(lab, server, "GET", "/v1/logins?device=" + device["name"], None, credential)[1][
            "logins"
        ][0]
        need(
            "a close",
            lab.post(server, "/v1/closed-lines", {"line": row["line"]}, credential)[0],
            200,
        )
        time.sleep(gap)
        newer = Shell(lab, server, job, device)
        newer.task = 7
        time.sleep(15)
        newer.stop()
        time.sleep(5.5)
        (control if gap else check)(f"{gap} s apart: a command after the stop", newer.run(), "FAIL")


run(scenario, "--servers", "1")
