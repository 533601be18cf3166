#!/usr/bin/env python3
"""A removed device acknowledges its Disconnect-Request and ends the shell, but the login stays listed
as unstoppable, since it waits for a stop record that no server takes any more (SHELL-8)."""

import time

from api_kit import apply, control
from shells import check, run
from shells_kit import RadiusBox, box, listing, subnet


def rows_after_removal(lab, job, repeats_class):
    server, device = lab.server(0), box(lab, "ios", subnet() + ".5")
    real = RadiusBox(server, device, repeats_class=repeats_class)
    real.end = real.sessions.pop  # Its stop record would be dropped, as from an unknown address.
    apply(lab, server, devices=[{**device, "disconnect_port": real.port}])
    (session,) = real.log_in(lab.mint(server, job, device))
    apply(lab, server, remove={"devices": [device["name"]]})
    control("the box ends the shell, and says so", real.gone_within(session, 20), True)
    time.sleep(12)
    return [row["state"] for row in listing(lab, server, "principal=" + job["name"])[0]]


def scenario(lab):
    jobs = lab.jobs()
    control("rows of a box that repeats no Class", rows_after_removal(lab, next(jobs), False), [])
    check("rows of a box that repeats Class", rows_after_removal(lab, next(jobs), True), [])


run(scenario, "--servers", "1")
