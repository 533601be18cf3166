#!/usr/bin/env python3
"""A cluster of 0.3.0 is upgraded, taken back and upgraded again. Before the commit, a box under a held
local lock is renamed and moved, and so is open. The lock must follow it at the commit."""

import time
from pathlib import Path

from api_kit import apply
from operator_tools import await_state, must, run_earlier
from shells import check, need
from shells_kit import box, job_record, lock_here, subnet
from upkeep_kit import everything, move_link, restart, settle, stamp


def scenario(lab):
    west, east, jobs = lab.server(0), lab.server(2), lab.jobs()
    old = Path(lab.program).parent
    for before, after in ((old, "."), (".", old), (old, ".")):
        move_link(lab.dir, everything(lab), before, after)
        stamp("restarting with", after)
        restart(lab, *everything(lab))
        need("the release runs", settle(lab, 120)[0], 0)
    stamp("upgraded")
    await_state(lab, "current")
    responder, user = next(jobs), next(jobs)
    device = box(lab, "ios", subnet() + ".1", "east")
    apply(lab, west, devices=[device], principals=[job_record(responder, admin_rights=["revoke"])])
    author = lab.sign_in(east, responder["key"])
    lab.do("cut", "east")
    await_state(lab, "cut", [2])
    lock_here(lab, east, author, device=device["name"])
    heir = {**device, "name": device["name"] + "-2", "region": "west"}
    gone = {"devices": [device["name"]]}
    apply(lab, west, principals=[job_record(responder)], devices=[heir], remove=gone)
    lab.do("heal", "east")
    await_state(lab, "current")
    need("the cluster is well", settle(lab, 120)[0], 0)
    stamp(must("upgrade", "--lab", lab.dir))
    time.sleep(4)
    check("a mint for the box", lab.mint(west, user, heir).get("code"), "device_locked")


run_earlier(scenario, "7e2e881", "--servers", "1")
