#!/usr/bin/env python3
"""Default settings; found by a model tester. Two logins share a RADIUS line on a box that repeats the Class.
One's session stops, and it then opens a further one, whose start has its Class. No record is lost or late.
A mark on that token lists no unstoppable shell and sends no Disconnect-Request (SHELL-8, SHELL-10).
In the controls the login is alone on its line, or its sessions overlap."""

import time

from api_kit import control
from shells import change, check, mark, run
from shells_kit import RadiusBox, box, radius_record, subnet


CASES = (
    ("alone", control, False, True),
    ("sessions overlap", control, True, False),
    ("beside another login", check, True, True),
)


def scenario(lab):
    west, jobs = lab.server(0), lab.jobs()
    for what, judge, beside, in_turn in CASES:
        job, device = next(jobs), box(lab, "junos", subnet() + ".1")
        real = RadiusBox(west, device)
        change(lab, west, devices=[{**device, "disconnect_port": real.port}])
        if beside:
            real.log_in(lab.mint(west, job, device))
        minted = lab.mint(west, job, device)
        (first,) = real.log_in(minted)
        user, port, echoed, _ = real.sessions["further"] = real.sessions[first]
        if in_turn:
            real.end(first)
        further = (40, 1), (1, user), (5, port), (44, "further"), (55, int(time.time()))
        radius_record(west, device, *further, *echoed)
        if not in_turn:
            real.end(first)
        mark(lab, west, "revoke", token=minted["id"])
        judge(f"{what}: it is disconnected", real.gone_within("further", 35), True)


run(scenario, "--servers", "1")
