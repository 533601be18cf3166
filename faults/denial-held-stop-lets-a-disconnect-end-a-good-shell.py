#!/usr/bin/env python3
"""A RADIUS box awaits a hand-over from a cut region. A shell ends, its stop record is acknowledged and
held back, and the user's next shell takes the port. A mark on the ended login then sends a
Disconnect-Request with no session id, which ends the good shell (SHELL-3). It takes a job that keeps
to its plain name, or a new address with a token from before it on a box that repeats no Class.
In the controls no record is held back. Found by a model tester."""

import time

from api_kit import control
from shells import change, check, mark, run
from shells_kit import RadiusBox, box, subnet


CASES = (
    ("plain name, no hand-over", control, "west", True, False),
    ("plain name, hand-over due", check, "east", True, False),
    ("given name, hand-over due", control, "east", False, False),
    ("given name, hand-over due, new address", check, "east", False, True),
)


def good_shell_after_a_mark(lab, job, device, plain_name, renumbered):
    west = lab.server(0)
    real = RadiusBox(west, device, repeats_class=plain_name)

    def save():
        change(lab, west, devices=[{**real.device, "region": "west", "disconnect_port": real.port}])

    save()
    name = {"user": job["name"]} if plain_name else {}
    older, newer = ({**lab.mint(west, job, device), **name} for _ in range(2))
    (first,) = real.log_in(older)
    if renumbered:
        real.device["address"] = device["address"][:-1] + "2"
        twin = RadiusBox(west, real.device, port=real.port)
        twin.sessions, twin.device = real.sessions, real.device
        save()
    real.end(first)
    (good,) = real.log_in(newer)
    mark(lab, west, "revoke", token=older["id"])
    return real, good


def scenario(lab):
    jobs = lab.jobs()
    devices = [box(lab, "junos", subnet() + ".1", case[2]) for case in CASES]
    change(lab, lab.server(0), devices=devices)
    lab.do("cut", "east")
    time.sleep(8)
    shells = []
    for (what, judge, _, *how), device in zip(CASES, devices):
        real, good = good_shell_after_a_mark(lab, next(jobs), device, *how)
        judge(f"{what}: the good shell is ended", real.gone_within(good, 6), False)
        shells.append((what, judge, real, good))
    lab.do("heal", "east")
    time.sleep(25)
    for what, judge, real, good in shells:
        judge(f"{what}: it is ended after the heal", good not in real.sessions, False)


run(scenario, "--servers", "1")
