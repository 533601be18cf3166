#!/usr/bin/env python3
"""NX-OS and Linux. A login opens a further session with no exec request, whose start is a second
late. Its first session stops and the user logs in meanwhile. If the login is over 2 minutes old,
the emptied line has not kept it, and its revocation bars nothing (P6, SHELL-3)."""

import time

from blackbox import Lab
from sessions_kit import Terminal
from shells import check, run


def scenario(lab: Lab) -> None:
    jobs = lab.jobs()

    def story(what: str, t: Terminal, stolen: dict, first: tuple) -> None:
        late = t.session()
        t.stop(first)
        t.log_in()
        t.start(t.session())
        t.start(late)
        t.revoke(stolen)
        check(f"{what}: the revoked shell", t.ask("show version"), "FAIL")

    cases = []
    for platform in ("nxos", "nxos", "linux"):
        t = Terminal(lab, next(jobs), platform)
        cases.append((t, t.log_in(), t.start(t.session())))
    story("control, a young login", *cases[0])
    time.sleep(121)
    story("nxos, a login of 2 minutes", *cases[1])
    story("linux, a login of 2 minutes", *cases[2])


run(scenario, "--servers", "1")
