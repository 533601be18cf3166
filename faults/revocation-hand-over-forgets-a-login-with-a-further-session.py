#!/usr/bin/env python3
"""A RADIUS box that repeats no Class awaits a hand-over, and a job keeps to its plain name, so its records
are held back. A login's first session stops, a further one starts, and then the job logs in again. After
the hand-over the line has forgotten the first login. A mark on its token lists no shell as unstoppable
(SHELL-8, SHELL-10). In the control nothing is held back. Found by a model tester."""

import time

from api_kit import control
from shells import change, check, mark, run
from shells_kit import RadiusBox, box, listing, radius_record, subnet


def scenario(lab):
    west, jobs, cases = lab.server(0), lab.jobs(), []
    devices = [box(lab, "junos", subnet() + ".1", region) for region in ("west", "east")]
    change(lab, west, devices=devices)
    lab.do("cut", "east")
    time.sleep(8)
    for judge, device in zip((control, check), devices):
        job, real = next(jobs), RadiusBox(west, device, repeats_class=False)
        change(lab, west, devices=[{**device, "region": "west"}])
        older, newer = ({**lab.mint(west, job, device), "user": job["name"]} for _ in range(2))
        real.end(*real.log_in(older))
        further = (40, 1), (1, job["name"]), (5, 3), (44, "further"), (55, int(time.time()))
        radius_record(west, device, *further)
        time.sleep(1)
        real.log_in(newer)
        cases.append((judge, device, older))
    lab.do("heal", "east")
    time.sleep(25)
    for judge, device, older in cases:
        mark(lab, west, "revoke", token=older["id"])
        rows, _ = listing(lab, west, "device=" + device["name"])
        states = sorted(row["state"] for row in rows)
        judge(
            f"from {device['region']}: a shell is unstoppable {states}",
            "unstoppable" in states,
            True,
        )


run(scenario, "--servers", "1")
