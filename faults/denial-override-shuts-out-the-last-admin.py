#!/usr/bin/env python3
"""East is cut off while the only admin's key is replaced. The two other directory disks are then lost, and
the operator overrides, as the runbook says. The witnesses hand over the revocation of the old key, but the
new key is lost. Unlike a restore, an override adds no admin, so nobody can revoke or change anything again
(POL-7, OPS-9). With `--control` east is cut off after the change. Found by a model tester."""

import sys
import time

from api_kit import apply, key_status, new_job
from operator_tools import (
    await_state,
    cut_off_east,
    directories,
    install,
    lose,
    restore,
    say,
    start_with,
    state,
)
from shells import check, need, run
from upkeep_kit import settle


def scenario(lab):
    west, (record, new_key) = lab.server(0), new_job("admin", admin=True)
    if "--control" not in sys.argv:
        cut_off_east(lab)
    apply(lab, west, principals=[record], wait=2)
    need("the new key signs in", key_status(lab, west, new_key), 200)
    before, lost = state(lab, west)["mark_index"], directories(lab)[:2]
    lose(lab, *lost)
    lab.do("kill", "east-directory")  # Or the lab's relay would hand it the entries that it holds.
    lab.do("heal", "east")
    lab.do("start", "east-directory", lost[1])
    start_with(lab, lost[0], "--override-floor", "two disks are lost")
    await_state(lab, "current", above=before - ("--control" in sys.argv))
    time.sleep(3)
    old, new = (key_status(lab, west, key) for key in (lab.facts["admin_key"], new_key))
    say(restore(lab)[1])
    check("the new key signs in", new, 200)
    check("the old key does not", old, 401)
    lab.do("kill", *directories(lab))
    status, report = restore(lab)
    need(f"the way out in members.md: a restore ({report})", status, 0)
    lose(lab, *directories(lab))
    install(lab, *directories(lab))
    need("its admin signs in", settle(lab, 120, lab.dir / "restored" / "admin.key")[0], 0)


run(scenario, "--servers", "1")
