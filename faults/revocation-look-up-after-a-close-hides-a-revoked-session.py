#!/usr/bin/env python3
"""Linux, no record of the stolen login lost. Once an admin has closed any login of a name, a look-up
on its empty line is counted with no login. A revoked connection's next session fills that place, so
it is not taken for a forgotten login's, bars nothing, and runs beside the next login (P6, SHELL-1)."""

import time

from api_kit import control
from sessions_kit import Terminal
from shells import check, run


def scenario(lab):
    jobs = lab.jobs()
    for closed, mark_first in (False, True), (True, True), (True, False):
        t = Terminal(lab, next(jobs), "linux")
        t.log_in()
        earlier = t.start(t.session())
        if closed:
            t.close()  # Rightly: that shell is dead, and its stop was lost.
        else:
            t.stop(earlier)
        stolen = t.log_in()
        t.stop(t.start(t.session()))  # The connection stays, as with ControlPersist.
        if mark_first:
            t.revoke(stolen)
        t.look_up()
        t.start(t.session())
        if not mark_first:
            t.revoke(stolen)
        name = t.log_in()["user"]
        time.sleep(5.5)
        what = f"closed={closed}, mark before the session={mark_first}"
        judge = check if closed else control
        judge(f"{what}: the revoked shell, after a login as {name}", t.ask("show version"), "FAIL")


run(scenario, "--servers", "1")
