#!/usr/bin/env python3
"""Linux. A login that a close set aside opens a further session under the address of another
login. That line is not told of it, so it is forgotten when its first shell stops (P6, SHELL-9)."""


from blackbox import Lab
from sessions_kit import THERE, Terminal
from shells import check, run


def scenario(lab: Lab) -> None:
    jobs = lab.jobs()
    for closed in (False, True):
        t = Terminal(lab, next(jobs), "linux")
        stolen = t.log_in()
        first = t.start(t.session())
        if closed:
            t.close()
        t.log_in(THERE)
        t.start(t.session(THERE))
        t.log_in()
        other = t.start(t.session())
        t.look_up(THERE)
        t.start(t.session(THERE))  # A further session of the stolen login.
        t.stop(first)
        t.stop(other)
        t.revoke(stolen)
        what = "after a close" if closed else "control, no close"
        check(f"{what}: the revoked shell", t.ask("show version", THERE), "FAIL")


run(scenario, "--servers", "1")
