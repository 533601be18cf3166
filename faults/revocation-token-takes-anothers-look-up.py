#!/usr/bin/env python3
"""Linux. Two logins overlap. The look-up of the slower one came while the name had no shell, so
it was not counted, and its token takes off the look-up of a further session (P6, SHELL-3)."""

import time

from blackbox import Lab
from sessions_kit import Terminal
from shells import check, need, run


def scenario(lab: Lab) -> None:
    jobs = lab.jobs()
    for overlap in (False, True):
        t = Terminal(lab, next(jobs), "linux")
        slow = t.mint()
        if overlap:
            t.look_up()
        stolen = t.log_in()
        first = t.start(t.session())
        t.look_up()  # A further session, whose start record is lost.
        if not overlap:
            t.look_up()
        need("the slower login", t.type(slow), "PASS")
        t.stop(t.start(t.session()))
        t.stop(first)
        t.revoke(stolen)
        name = t.log_in()["user"]
        time.sleep(5.5)
        what = "overlapping logins" if overlap else "control, logins in turn"
        check(f"{what}: the revoked shell, after a login as {name}", t.ask("show version"), "FAIL")


run(scenario, "--servers", "1")
