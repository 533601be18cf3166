#!/usr/bin/env python3
"""Default settings. A revoked shell can run with no lost record, and not only on Linux. Where no exec is counted, a
shell's start record is late, and a second session of its login starts and stops meanwhile. The user
logs in again, and then the late start comes. It is counted for the newer login alone, so revoking
the first bars nothing (P6, SHELL-1, SHELL-3). devices.md configures no exec request on NX-OS."""

import time

from blackbox import Lab, authorize, redeem
from shells import START, STOP, account, change, check, mark, need, run
from shells_kit import box, subnet


def log_in(lab: Lab, server: dict, job: dict, device: dict) -> dict:
    minted = lab.mint(server, job, device)
    need("a login", redeem(server, device, minted["user"], minted["token"], "0", pap=True), "PASS")
    return minted


def scenario(lab: Lab) -> None:
    west, jobs = lab.server(0), lab.jobs()
    for platform, late in (("linux", False), ("linux", True), ("nxos", False), ("nxos", True)):
        job, device = next(jobs), box(lab, platform, subnet() + ".1")
        change(lab, west, devices=[device])
        stolen, began = log_in(lab, west, job, device), f"start_time={int(time.time())}"

        def record(flag: int, task: int) -> None:
            times = [began] + [f"stop_time={int(time.time())}"] * (flag == STOP)
            account(west, device, job["name"], flag, [f"task_id={task}", "service=shell", *times])

        if not late:
            record(START, 1)
        record(START, 2)
        record(STOP, 2)
        log_in(lab, west, job, device)
        record(START, 3)
        if late:
            record(START, 1)
        mark(lab, west, "revoke", token=stolen["id"])
        got = authorize(west, device, job["name"], "show version", port="0")
        what = f"{platform}, a late start" if late else f"control, {platform}, nothing late"
        check(f"{what}: the revoked shell", got, "FAIL")


run(scenario, "--servers", "1")
