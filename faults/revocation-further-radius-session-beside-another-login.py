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
    ("alone", control, False, True, "token"),
    ("sessions overlap", control, True, False, "token"),
    ("beside another login", check, True, True, "token"),
    ("beside another login, by its sign-in", check, True, True, "sign_in"),
    ("alone, by its sign-in", check, False, True, "sign_in"),
)


def scenario(lab):
    west, jobs = lab.server(0), lab.jobs()
    for what, judge, beside, in_turn, subject in CASES:
        job, device = next(jobs), box(lab, "junos", subnet() + ".1")
        real = RadiusBox(west, device)
        change(lab, west, devices=[{**device, "disconnect_port": real.port}])
        good = real.log_in(lab.mint(west, job, device)) if beside else []
        signed = lab.post(west, "/v1/sign-ins", {"key": job["key"]})[1]
        minted = lab.post(west, "/v1/tokens", {"device": device["name"]}, signed["credential"])[1]
        (first,) = real.log_in(minted)
        user, port, echoed, _ = real.sessions["further"] = real.sessions[first]
        if in_turn:
            real.end(first)
        further = (40, 1), (1, user), (5, port), (44, "further"), (55, int(time.time()))
        radius_record(west, device, *further, *echoed)
        if not in_turn:
            real.end(first)
        mark(lab, west, "revoke", **{subject: (minted if subject == "token" else signed)["id"]})
        judge(f"{what}: it is disconnected", real.gone_within("further", 35), True)
        judge(f"{what}: no other session is", list(real.sessions.keys() - {"further"}), good)


run(scenario, "--servers", "1")
