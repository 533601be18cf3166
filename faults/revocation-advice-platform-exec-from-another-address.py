#!/usr/bin/env python3
"""Default settings, no fault. A platform has `checks_are_advice`, so remote addresses are ignored,
and asks for each exec. A login's second shell gives another address. It is permitted, and counted
on a line that names no login, so no mark can hit it. Once the first shell has ended the login is
forgotten, and after its revocation the user's next login revives the shell (P6, SHELL-1)."""

import time

from blackbox import Lab, authorize
from shells import START, Shell, account, change, check, mark, need, run
from shells_kit import box, ended, opened, subnet


def scenario(lab: Lab) -> None:
    west, jobs = lab.server(0), lab.jobs()
    change(lab, west, platforms=[{"name": "advised", "like": "eos", "checks_are_advice": True}])
    for what, remote in (("control, one address", "198.51.100.9"), ("two addresses", "unknown")):
        job, device = next(jobs), box(lab, "advised", subnet() + ".1")
        change(lab, west, devices=[device])
        first = opened(lab, west, job, device)
        got = authorize(west, device, first.user, ["service=shell", "cmd="], "0", remote)
        need("the second shell's exec", got, "PASS")
        args = ["task_id=7", "service=shell", f"start_time={int(time.time())}"]
        account(west, device, first.user, START, args, "0", remote)
        ended(first)
        mark(lab, west, "revoke", token=first.id)
        name = Shell(lab, west, job, device, must=False).user
        got = authorize(west, device, first.user, "configure terminal", "0", remote)
        check(f"{what}: the revoked login's second shell, after a login as {name}", got, "FAIL")


run(scenario, "--servers", "1")
