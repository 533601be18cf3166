#!/usr/bin/env python3
"""Linux. A refused password that no connection's look-up came before, as at sudo's prompt, takes
off the look-up of a further session whose start was lost. No login is involved (P6, SHELL-3)."""

import time

from api_kit import control
from sessions_kit import Terminal
from shells import check, need, run


def scenario(lab):
    jobs = lab.jobs()
    for typed in False, True:
        t = Terminal(lab, next(jobs), "linux")
        stolen = t.log_in()
        first = t.start(t.session())
        t.look_up()  # A further session, whose start record is lost.
        if typed:
            need("the spent token, typed again", t.type(stolen), "FAIL")
            time.sleep(0.5)
        t.stop(first)
        t.revoke(stolen)
        name = t.log_in()["user"]
        time.sleep(5.5)
        judge = check if typed else control
        judge(
            f"typed={typed}: the revoked shell, after a login as {name}",
            t.ask("show version"),
            "FAIL",
        )


run(scenario, "--servers", "1")
