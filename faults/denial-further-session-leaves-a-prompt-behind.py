#!/usr/bin/env python3
"""Linux, no fault, no typo and no record lost. A connection that stays open, as with ControlPersist,
runs two sessions in turn. The second one's look-up is kept as a prompt though its start has come. So
the next login beside a shell leaves its look-up for good (SHELL-2, SHELL-3)."""

import time

from api_kit import control
from sessions_kit import Terminal
from shells import check, run


def scenario(lab):
    jobs = lab.jobs()
    for further in False, True:
        t = Terminal(lab, next(jobs), "linux")
        old = t.log_in()
        session = t.start(t.session())
        if further:
            t.stop(session)
            time.sleep(3)
            t.look_up()
            session = t.start(t.session())
        t.log_in()
        t.stop(t.start(t.session()))
        t.stop(session)
        judge = check if further else control
        judge(f"further={further}: logins listed after the last stop", len(t.rows()), 0)
        t.log_in()
        t.start(t.session())
        t.revoke(old)
        judge(
            f"further={further}: a good shell, once an ended login is revoked",
            t.ask("show version"),
            "PASS",
        )


run(scenario, "--servers", "1")
