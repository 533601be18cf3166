#!/usr/bin/env python3
"""A shard is overridden on empty disks, as in the runbook's rebuild. Its block of names can run ahead of the clock,
since it counts that loss twice. A shell opens under such a name, and is revoked. A second rebuild within a minute
or two gives the same name again, and the revoked shell runs beside the next login (P6). With `--control` the second
rebuild waits until the clock has passed that block. Found by a model tester."""

import sys
import time

from operator_tools import await_state, lose, say, start_with, stores
from shells import Shell, check, mark, run
from upkeep_kit import settle


FIRST_MINUTE_S = 1_735_689_600  # 2025-01-01, from which blocks count minutes.


def rebuild(lab):
    members = stores(lab, 0)
    lose(lab, *members)
    lab.do("start", *members[1:])
    start_with(lab, members[0], "--override-floor", "its disks are lost")
    time.sleep(6)
    settle(lab)
    await_state(lab, "current")


def scenario(lab):
    west, job, box = lab.server(0), next(lab.jobs()), lab.device(0, "nxos")
    rebuild(lab)
    mark(lab, west, "revoke", wait=1, principal=job["name"])
    old = Shell(lab, west, job, box, task=1)
    say(f"{time.strftime('%T')} the first shell is {old.user}")
    mark(lab, west, "revoke", token=old.id)
    check("it is denied", old.run(), "FAIL")
    if "--control" in sys.argv:
        block = int(old.user.split("+")[1]) // 100_000
        time.sleep(max(0, FIRST_MINUTE_S + 60 * (block + 1) - time.time()))
    rebuild(lab)
    new = Shell(lab, west, job, box, task=2)
    say(f"{time.strftime('%T')} the second is {new.user}")
    check("the revoked shell", old.run(), "FAIL")


run(scenario, "--servers", "1")
