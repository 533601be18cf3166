#!/usr/bin/env python3
"""EOS, no fault. A connection waits 35 s before its only session, as after `ssh -fN`. Its first exec
request comes just before the start, which shows that no earlier session's start was lost. The start
still counts as a second shell, so the line never empties (SHELL-2, SHELL-3, SHELL-4)."""

import time

from api_kit import control
from sessions_kit import Terminal
from shells import check, need, run


def scenario(lab):
    jobs = lab.jobs()
    for wait in 5, 35:
        t = Terminal(lab, next(jobs), "eos")
        for _ in range(3):  # These show the box's clock.
            t.log_in()
            t.stop(t.start(t.session()))
        old = t.mint()
        need("a login", t.type(old), "PASS")
        time.sleep(wait)
        t.look_up()
        t.stop(t.start(t.session()))
        time.sleep(5.5)
        judge = check if wait > 30 else control
        judge(f"{wait} s: a command after the only stop", t.ask("show version"), "FAIL")
        judge(f"{wait} s: logins listed", len(t.rows()), 0)
        t.log_in()
        t.start(t.session())
        t.revoke(old)
        judge(
            f"{wait} s: a good shell, once an ended login is revoked", t.ask("show version"), "PASS"
        )


run(scenario, "--servers", "1")
