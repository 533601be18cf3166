#!/usr/bin/env python3
"""Junos. A shell that a close set aside is revoked, and listed again. The stop record of any
other shell on the line then drops it from the listing, though it is open (SHELL-8, SHELL-10)."""


from blackbox import Lab
from sessions_kit import Terminal
from shells import check, run


def scenario(lab: Lab) -> None:
    jobs = lab.jobs()
    for closed in (False, True):
        t = Terminal(lab, next(jobs), "junos")
        stolen = t.log_in()
        t.start(t.session())
        if closed:
            t.close()
        t.revoke(stolen)
        what = "after a close" if closed else "control, no close"
        check(f"{what}: the revoked shell is listed", stolen["id"] in str(t.rows()), True)
        t.log_in()
        t.stop(t.start(t.session()))
        check(f"{what}: and after another shell's stop", stolen["id"] in str(t.rows()), True)


run(scenario, "--servers", "1")
