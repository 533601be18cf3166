#!/usr/bin/env python3
"""Default settings; found by a model tester. A RADIUS login that its line has forgotten starts a further session beside a
good login, on a box that repeats the Class. The line becomes one of any credential, and stays so after that session has gone.
So a mark on any token of that user's there leaves an `unstoppable` row while only good shells are open (SHELL-8).
A later good login whose start record is lost must get no Disconnect-Request once it is the last.
In the control the login has not been forgotten."""

import time

from api_kit import control
from shells import change, check, mark, run
from shells_kit import RadiusBox, box, listing, radius_record, subnet


def scenario(lab):
    west, jobs = lab.server(0), lab.jobs()
    for what, judge, later_logins in (("remembered", control, 0), ("forgotten", check, 70)):
        job, device = next(jobs), box(lab, "junos", subnet() + ".1")
        real = RadiusBox(west, device)
        change(lab, west, devices=[{**device, "disconnect_port": real.port}])
        (good,) = real.log_in(lab.mint(west, job, device))
        (first,) = real.log_in(lab.mint(west, job, device))
        user, port, echoed, _ = real.sessions["further"] = real.sessions[first]
        real.end(first)
        for _ in range(later_logins):
            real.end(*real.log_in(lab.mint(west, job, device)))
        further = (40, 1), (1, user), (5, port), (44, "further"), (55, int(time.time()))
        radius_record(west, device, *further, *echoed)
        real.end("further")

        mark(lab, west, "revoke", token=lab.mint(west, job, device)["id"])
        rows = listing(lab, west, "device=" + device["name"])[0]
        stuck = sum(it["state"] == "unstoppable" for it in rows)
        judge(f"{what}: unstoppable rows after a mark on an unused token", stuck, 0)

        real.log_in(lab.mint(west, job, device), shells=0)
        real.sessions["quiet"] = (user, port, [], int(time.time()))
        real.end(good)
        judge(f"{what}: a good shell with no start is ended", real.gone_within("quiet", 35), False)


run(scenario, "--servers", "1")
