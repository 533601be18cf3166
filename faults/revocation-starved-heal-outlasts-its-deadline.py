#!/usr/bin/env python3
"""A cut lasts until every connection across it is gone, and ends on full CPUs with a flood of marks
to fetch. A shell that was revoked meanwhile must be denied within 10 s of the heal (P6)."""

import time

from blackbox import check, need, run
from hogs import full_cpus
from shells import Shell, flood, mark

CUT_S, HOGS_PER_CPU, WATCH_S, DEADLINE_S = 66, 2, 20, 10


def scenario(lab):
    west, east, jobs = lab.server(0), lab.server(1), lab.jobs()
    shell = Shell(lab, west, next(jobs), lab.device(0))
    lab.do("cut", "west")
    cut_at = time.monotonic()
    time.sleep(5)
    flood(lab, east, next(jobs))
    mark(lab, east, "revoke", token=shell.id)
    time.sleep(max(0, cut_at + CUT_S - time.monotonic()))
    need("the shell works in the cut", shell.run(), "PASS")
    with full_cpus(HOGS_PER_CPU, own_sessions=True):
        lab.do("heal", "west")
        healed_at, last_permit_s = time.monotonic(), 0
        while (sent_s := time.monotonic() - healed_at) < WATCH_S:
            last_permit_s = sent_s if shell.run() == "PASS" else last_permit_s
            time.sleep(0.1)
    print(f"The last permit was asked for {last_permit_s:.1f} s after the heal")
    check("the shell is denied in time", last_permit_s < DEADLINE_S, True)


run(scenario, "--servers", "1", "--wan-rtt", "80ms")
