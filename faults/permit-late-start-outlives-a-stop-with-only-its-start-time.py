#!/usr/bin/env python3
"""On NX-OS a further session's start comes just after the first one's stop. Its own stop gives only
its start_time. It should end the shell's rights and empty the line (SHELL-3, SHELL-4)."""

import time

from blackbox import Lab
from sessions_kit import Terminal
from shells import STOP, account, check, run


def scenario(lab: Lab) -> None:
    jobs = lab.jobs()
    for late in (False, True):
        t = Terminal(lab, next(jobs), "nxos")

        def stop(session: tuple) -> None:
            account(t.server, t.device, t.job["name"], STOP, session[1], remote=session[0])

        t.log_in()
        first = t.start(t.session())
        time.sleep(1.1)
        further = t.session()
        time.sleep(2)
        if not late:
            t.start(further)
        stop(first)
        if late:
            t.start(further)
        time.sleep(3)
        stop(further)
        time.sleep(6)
        what = "a late start" if late else "control"
        check(f"{what}: a command 6 s after the last stop", t.ask("show version"), "FAIL")
        check(f"{what}: listed", [row["state"] for row in t.rows()], [])


run(scenario, "--servers", "1")
