#!/usr/bin/env python3
"""Linux, no fault. One connection gives up while its name has no shell. Each later login takes the
older prompt and leaves its own, so the stray one outlives its 2 minutes. The first overlap then
leaves a look-up for good, and a mark on an ended login denies a good shell (SHELL-2, SHELL-3)."""

import time

from api_kit import control
from sessions_kit import Terminal
from shells import check, need, run


def scenario(lab):
    jobs = lab.jobs()
    clean, stray = (Terminal(lab, next(jobs), "linux") for _ in range(2))
    stray.look_up()
    need("a wrong token", stray.type({"user": stray.job["name"], "token": "mistyped"}), "FAIL")
    for _ in range(3):
        time.sleep(44)
        for t in clean, stray:
            t.log_in()
            t.stop(t.start(t.session()))
    for t, judge, what in (clean, control, "control"), (stray, check, "132 s after a typo"):
        old = t.log_in()
        first = t.start(t.session())
        t.log_in()
        t.stop(t.start(t.session()))
        t.stop(first)
        judge(f"{what}: logins listed after the last stop", len(t.rows()), 0)
        t.log_in()
        t.start(t.session())
        t.revoke(old)
        judge(
            f"{what}: a good shell, once an ended login is revoked", t.ask("show version"), "PASS"
        )


run(scenario, "--servers", "1")
