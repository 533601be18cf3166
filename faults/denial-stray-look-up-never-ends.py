#!/usr/bin/env python3
"""Linux, no fault. A mistyped token beside an open shell leaves a look-up that counts as a shell
for good. The line never empties, so a mark on an ended login bars later ones (SHELL-2, SHELL-3)."""

import time

from blackbox import Lab
from sessions_kit import Terminal
from shells import check, need, run


def scenario(lab: Lab) -> None:
    jobs = lab.jobs()
    for mistyped in (False, True):
        t = Terminal(lab, next(jobs), "linux")
        old = t.log_in()
        first = t.start(t.session())
        if mistyped:
            t.look_up()
            need("a wrong token", t.type({"user": t.job["name"], "token": "mistyped"}), "FAIL")
        t.stop(first)
        what = "a mistyped token" if mistyped else "control"
        check(f"{what}: logins listed after the only stop", len(t.rows()), 0)
        t.log_in()
        t.stop(t.start(t.session()))
        time.sleep(5.5)
        check(f"{what}: a command after the next login's stop", t.ask("show version"), "FAIL")
        t.log_in()
        last = t.start(t.session())
        t.revoke(old)
        check(f"{what}: a good shell, once the first is revoked", t.ask("show version"), "PASS")
        t.stop(last)
        check(f"{what}: the name after the last stop", t.mint()["user"], t.job["name"])


run(scenario, "--servers", "1")
