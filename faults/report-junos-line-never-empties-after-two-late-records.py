#!/usr/bin/env python3
"""Default settings. A user has two short Junos shells, one after the other. The second's stop record
comes first, and its start and the first's stop come late. All four records come, and the line never
empties (SHELL-3). So `logins` lists ended shells (SHELL-8).
The controls send the same records in other orders."""

import time

from blackbox import authorize
from shells import START, STOP, Shell, change, check, need, run
from shells_kit import box, listing, subnet


ORDERS = {
    "control: stop 1, start 2, stop 2": need,
    "control: start 2, stop 2, stop 1": need,
    "control: stop 1, stop 2, start 2": need,
    "late: stop 2, start 2, stop 1": check,
    "late: stop 2, stop 1, start 2": check,
}


def scenario(lab):
    west, jobs = lab.server(0), lab.jobs()
    for what, judge in ORDERS.items():
        job, device, records = next(jobs), box(lab, "junos", subnet() + ".1"), {}
        change(lab, west, devices=[device])
        for n in (1, 2):
            shell = Shell(lab, west, job, device)
            authorize(west, device, shell.user, ["service=junos-exec"], port="0")
            task, now = f"task_id={n}", f"start_time={int(time.time())}"
            records[f"start {n}"] = START, task, now, "cmd=login"
            records[f"stop {n}"] = STOP, task, now, "elapsed_time=0", "cmd=logout"
            if n == 1:
                shell.record(*records["start 1"])
                time.sleep(2.7)
        for number, name in enumerate(what.split(": ")[1].split(", ")):
            time.sleep(2.4 if number == 1 else 0.3)
            shell.record(*records[name])
        time.sleep(6 if judge is check else 0)
        rows, _ = listing(lab, west, "device=" + device["name"])
        judge(f"{what}: still listed", [row["state"] for row in rows], [])


run(scenario, "--servers", "1")
