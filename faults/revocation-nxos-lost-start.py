#!/usr/bin/env python3
"""A lost start on NX-OS, where a second session sends no exec request. The first start record is lost, the
second session starts and stops, and the next login revives the revoked shell (P6, SHELL-3)."""

import time

from blackbox import Lab
from sessions_kit import Terminal
from shells import check, run


def scenario(lab: Lab) -> None:
    jobs = lab.jobs()
    for lost in (False, True):
        t = Terminal(lab, next(jobs), "nxos")
        stolen = t.log_in()
        if not lost:
            t.start(t.session())
        t.stop(t.start(t.session()))
        t.revoke(stolen)
        name = t.log_in()["user"]
        time.sleep(5.5)
        what = "a lost start" if lost else "control, nothing lost"
        check(f"{what}: the revoked shell, after a login as {name}", t.ask("show version"), "FAIL")


run(scenario, "--servers", "1")
