#!/usr/bin/env python3
"""Default settings. A user has three Junos shells, opened seconds apart, and the third's start
record comes after its stop. All six records come, and the line never empties (SHELL-3). So `logins`
lists ended shells for good, and a later `revoke` reports them as unstoppable (SHELL-8)."""

import time

from blackbox import Lab
from shells import START, STOP, Shell, change, check, mark, run
from shells_kit import box, listing, subnet


def record(shell: Shell, flag: int) -> None:
    stop = [f"stop_time={int(time.time())}", "cmd=logout"] if flag == STOP else ["cmd=login"]
    shell.record(flag, "task_id=1", f"start_time={shell.started}", *stop)


def scenario(lab: Lab) -> None:
    west, jobs = lab.server(0), lab.jobs()
    for what, late in (("control, every record at once", False), ("one late start", True)):
        job, device, shells = next(jobs), box(lab, "junos", subnet() + ".1"), []
        change(lab, west, devices=[device])
        for n in range(3):
            time.sleep(4)
            shells.append(Shell(lab, west, job, device))
            shells[-1].started = int(time.time())
            if n < 2 or not late:
                record(shells[-1], START)
        time.sleep(1)
        for shell in shells:
            record(shell, STOP)
        if late:
            record(shells[2], START)
        mark(lab, west, "revoke", principal=job["name"])
        rows, _ = listing(lab, west, "device=" + device["name"])
        check(f"{what}: listed once every shell has ended", [row["state"] for row in rows], [])


run(scenario, "--servers", "1")
