#!/usr/bin/env python3
"""The one directory disk that is left is from before `latchkey upgrade`, and is overridden. All three witnesses
are at level 4 and have every later change. But the new era begins at level 3, which notes no override, so the
witnesses are told that nothing is lacking, hand over nothing, and then raise the level. A lock, a revoked key
and a removal are lifted in every region (B5, OPS-3; members.md: "From level 4 each witness hands over what it
denies"). With `--control` the disk is from just after the commit. Found by a model tester."""

import shutil
import sys
import time
from pathlib import Path

from blackbox import redeem
from operator_tools import (
    await_state,
    directories,
    lose,
    must,
    run_earlier,
    say,
    signs_in,
    start_with,
    state,
)
from shells import call, change, check, mark, need
from upkeep_kit import everything, move_link, restart, settle


def logs_in(lab, server, job, device):
    if signs_in(lab, server, job) >= 300:
        return False
    minted = lab.mint(server, job, device)
    return "token" in minted and redeem(server, device, minted["user"], minted["token"]) == "PASS"


def scenario(lab):
    west, jobs, disk = lab.server(0), lab.jobs(), lab.dir / "east-directory" / "data"
    locked, leaked, removed, good = (next(jobs) for _ in range(4))
    move_link(lab.dir, everything(lab), Path(lab.program).parent, ".")
    restart(lab, *everything(lab))
    need("the new release runs", settle(lab, 120)[0], 0)
    if "--control" in sys.argv:
        must("upgrade", "--lab", lab.dir)
        time.sleep(1)
    lab.do("pause", "east-directory")
    shutil.copytree(disk, lab.dir / "copy")
    lab.do("resume", "east-directory")
    need("all is well", settle(lab, 60)[0], 0)
    say(must("upgrade", "--lab", lab.dir))

    key = call(lab, west, "GET", "/v1/whoami", None, lab.sign_in(west, leaked["key"]))[1]["key"]
    mark(lab, west, "lock", wait=0, principal=locked["name"])
    must("revoke", key, "--lab", lab.dir)
    change(lab, west, remove={"principals": [removed["name"]]})
    time.sleep(2)
    cases = {"a locked job": locked, "a revoked key": leaked, "a removed job": removed}
    for n in range(3):
        for what, job in cases.items():
            need(f"{what} is shut out", logs_in(lab, lab.server(n), job, lab.device(n)), False)

    before = state(lab, west)["mark_index"]
    lose(lab, *directories(lab))
    shutil.copytree(lab.dir / "copy", disk)
    lab.do("start", *directories(lab)[:2])
    start_with(lab, "east-directory", "--override-floor", "only this old disk is left")
    await_state(lab, "current", above=before)
    status, shown = settle(lab, 90)
    need(f"status --wait ({shown})", status, 0)
    say([line for line in shown.splitlines() if "level" in line])
    need("a good job logs in", logs_in(lab, west, good, lab.device(0)), True)
    for n in range(3):
        for what, job in cases.items():
            where = lab.regions[n]["name"]
            check(
                f"{what} logs in, in {where}",
                logs_in(lab, lab.server(n), job, lab.device(n)),
                False,
            )


run_earlier(scenario, "7e2e881", "--servers", "1")
