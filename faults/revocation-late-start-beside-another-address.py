#!/usr/bin/env python3
"""Linux. As revocation-late-start-joins-a-newer-login, but the newer login comes from another
address. The late start is counted on its line, which has not kept the ended login (P6, SHELL-3)."""


from blackbox import Lab
from sessions_kit import HERE, THERE, Terminal
from shells import check, run


def scenario(lab: Lab) -> None:
    jobs = lab.jobs()
    for remote in (HERE, THERE):
        t = Terminal(lab, next(jobs), "linux")
        stolen, late = t.log_in(), t.session()
        t.stop(t.start(t.session()))
        t.log_in(remote)
        t.start(t.session(remote))
        t.start(late)
        t.revoke(stolen)
        what = "control, the same address" if remote == HERE else "another address"
        check(f"{what}: the revoked shell", t.ask("show version"), "FAIL")


run(scenario, "--servers", "1")
