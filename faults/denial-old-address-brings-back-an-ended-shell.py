#!/usr/bin/env python3
"""No fault. A box gets a new address, a shell ends there, and the record takes an old address
back. The copy that stayed there brings the shell back, and its mark bars a good one (SHELL-5)."""

import time

from api_kit import control
from shells import change, check, mark, need, run
from shells_kit import box, ended, listing, opened, subnet


def scenario(lab):
    west, jobs = lab.server(0), lab.jobs()
    for what, last in (("a new one", (4,)), ("the first", (1,)), ("the second", (3, 2))):
        job, net = next(jobs), subnet()
        device = box(lab, "eos", f"{net}.1", other_addresses=[f"{net}.2"])

        def move(first, *others):
            device.update(address=f"{net}.{first}", other_addresses=[f"{net}.{n}" for n in others])
            change(lab, west, devices=[device])

        change(lab, west, devices=[device])
        old = opened(lab, west, job, device)
        move(3)
        ended(old)
        mark(lab, west, "revoke", token=old.id)
        good = opened(lab, west, job, device)
        need("the plain name works", (good.user, good.run()), (job["name"], "PASS"))
        move(*last)
        time.sleep(5.5)
        judge = control if last == (4,) else check
        judge(f"{what}: the good shell", good.run(), "PASS")
        ended(good)
        judge(f"{what}: rows left", len(listing(lab, west, "device=" + device["name"])[0]), 0)


run(scenario, "--servers", "1")
