#!/usr/bin/env python3
"""A RADIUS box that repeats no Class awaits a hand-over from a cut region, and a job keeps to its plain
name, so its records are held back. Its first session stops, and then comes the start of a further one of
the same login. No record is lost. That shell is not listed, and a lock of the job sends it no
Disconnect-Request (SHELL-8, SHELL-10). In the controls nothing is held back, or the start comes before
the stop. Found by a model tester."""

import time

from api_kit import control
from shells import change, check, mark, run
from shells_kit import RadiusBox, box, listing, radius_record, subnet


CASES = (
    ("no hand-over", control, "west", True),
    ("hand-over due, sessions overlap", control, "east", False),
    ("hand-over due", check, "east", True),
)


def further_session(real, like, session):
    user, port, echoed, _ = like
    now = int(time.time())
    real.sessions[session] = (user, port, echoed, now)
    radius_record(real.server, real.device, (40, 1), (1, user), (5, port), (44, session), (55, now))


def scenario(lab):
    west, jobs = lab.server(0), lab.jobs()
    devices = [box(lab, "junos", subnet() + ".1", case[2]) for case in CASES]
    change(lab, west, devices=devices)
    lab.do("cut", "east")
    time.sleep(8)
    for (what, judge, _, in_turn), device in zip(CASES, devices):
        job, real = next(jobs), RadiusBox(west, device, repeats_class=False)
        change(lab, west, devices=[{**device, "region": "west", "disconnect_port": real.port}])
        (first,) = real.log_in({**lab.mint(west, job, device), "user": job["name"]})
        like = real.sessions[first]
        if in_turn:
            real.end(first)
        further_session(real, like, "further")
        if not in_turn:
            real.end(first)
        rows, _ = listing(lab, west, "device=" + device["name"])
        judge(f"{what}: it is listed", any(job["name"] in str(row) for row in rows), True)
        mark(lab, west, "lock", principal=job["name"])
        judge(f"{what}: it is disconnected", real.gone_within("further", 15), True)


run(scenario, "--servers", "1")
