#!/usr/bin/env python3
"""No record is lost. On NX-OS a login has two sessions, and the start of the second comes just after
the stop of the first. The manual says that the second is denied until that start comes. It is denied
for good, though nothing was revoked (SHELL-3). A model tester found it."""

import time

from blackbox import Lab
from sessions_kit import Terminal
from shells import check, run


def scenario(lab: Lab) -> None:
    jobs = lab.jobs()
    for late in (False, True):
        t = Terminal(lab, next(jobs), "nxos")
        t.log_in()
        first = t.start(t.session())
        time.sleep(1.1)
        further = t.session()
        time.sleep(1.1)
        if not late:
            t.start(further)
        t.stop(first)
        if late:
            t.start(further)
        what = "the start after the other's stop" if late else "control, the start before it"
        for wait in (0, 6):
            time.sleep(wait)
            check(f"{what}: a command {wait} s later", t.ask("show version"), "PASS")
        states = [row["state"] for row in t.rows()]
        # The second row is a known issue, which LateStartsTest shows.
        check(f"{what}: listed as", states, ["live"], *([["live", "open"]] if late else []))
        t.stop(further)
        check(f"{what}: listed after its stop", t.rows(), [])


run(scenario, "--servers", "1")
