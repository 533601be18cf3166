#!/usr/bin/env python3
"""Default settings; found by a model tester. A Junos login has a shell whose start record has come. A further
session of that login, with a task id of its own, comes and goes, and its start record is lost. Its stop
empties the line. So `logins` misses the open shell, and `revoke` names nothing that it cannot stop
(SHELL-3, SHELL-8, SHELL-10). In the controls that start comes, or the box is an NX-OS."""

import time

from blackbox import authorize
from shells import START, STOP, Shell, change, check, need, run
from shells_kit import box, command, listing, subnet


CASES = (
    ("control: no record is lost", "junos", False, 4, need),
    ("control: NX-OS, and the start is lost", "nxos", True, 4, need),
    ("the start is lost, 0 s after the login", "junos", True, 0, check),
    ("the start is lost, 4 s after the login", "junos", True, 4, check),
    ("the start is lost, 10 s after the login", "junos", True, 10, check),
)


def scenario(lab):
    west, jobs = lab.server(0), lab.jobs()
    for what, platform, lost, later, judge in CASES:
        job, device, junos = next(jobs), box(lab, platform, subnet() + ".1"), platform == "junos"
        change(lab, west, devices=[device])
        shell = Shell(lab, west, job, device)

        def session(task, start):
            if junos:
                authorize(west, device, shell.user, ["service=junos-exec"], port="0")
            began = f"start_time={int(time.time())}"
            if start:
                shell.record(START, f"task_id={task}", began, *["cmd=login"] * junos)
            return began

        session(1, True)
        time.sleep(later)
        began = session(2, not lost)
        shell.record(STOP, "task_id=2", began, "elapsed_time=0", *["cmd=logout"] * junos)
        time.sleep(1)
        rows, _ = listing(lab, west, "device=" + device["name"])
        judge(f"{what}: the first shell is listed", [row["state"] for row in rows], ["live"])
        if junos:
            said = command(lab, "revoke", job["name"], "--reason", "a check")[1]
            judge(f"{what}: revoke names its box", device["name"] in said, True)


run(scenario, "--servers", "1")
