#!/usr/bin/env python3
"""No fault; takes 11 minutes. A close sets a good shell aside, which ends with its stop record
over 10 minutes later. A mark on that login then bars the good shells of newer ones (SHELL-3).
If a newer shell began before that stop, it may be the old login's, and the mark must bar it."""

import time

from blackbox import Lab
from sessions_kit import Terminal
from shells import check, run


def set_aside(lab: Lab, job: dict) -> tuple:
    t = Terminal(lab, job, "eos")
    old = t.log_in()
    session = t.start(t.session())
    t.close()
    return t, old, session


def scenario(lab: Lab) -> None:
    jobs = lab.jobs()
    cases = []
    for late in (False, True):
        t, old, session = set_aside(lab, next(jobs))
        if not late:
            t.stop(session)
        cases.append((late, t, old, session))
    overlapping = set_aside(lab, next(jobs))
    time.sleep(610)
    for late, t, old, session in cases:
        if late:
            t.stop(session)
        t.log_in()
        newer = t.start(t.session())
        t.revoke(old)
        what = "a stop 10 minutes after the close" if late else "control, a stop at once"
        check(f"{what}: the newer shell", t.ask("show version"), "PASS")
        t.stop(newer)
        check(f"{what}: the name after the last stop", t.mint()["user"], t.job["name"])

    t, old, session = overlapping
    t.log_in()
    newer = t.start(t.session())
    t.stop(session)
    t.revoke(old)
    check("a stop after the newer login: the newer shell", t.ask("show version"), "FAIL")
    t.stop(newer)
    check("a stop after the newer login: the name at the end", t.mint()["user"], t.job["name"])


run(scenario, "--servers", "1")
