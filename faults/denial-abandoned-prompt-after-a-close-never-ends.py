#!/usr/bin/env python3
"""Linux. After a right close the name has a set-aside login for good. From then on a prompt that is
abandoned with no shell open keeps the line from emptying (SHELL-2, SHELL-3)."""

from api_kit import control
from sessions_kit import Terminal
from shells import check, run


def scenario(lab):
    jobs = lab.jobs()
    for abandoned in False, True:
        t = Terminal(lab, next(jobs), "linux")
        t.log_in()
        t.start(t.session())
        t.close()
        if abandoned:
            t.look_up()
        old = t.log_in()
        t.stop(t.start(t.session()))
        t.log_in()
        t.start(t.session())
        t.revoke(old)
        judge = check if abandoned else control
        judge(
            f"abandoned={abandoned}: a good shell, once an ended login is revoked",
            t.ask("show version"),
            "PASS",
        )


run(scenario, "--servers", "1")
