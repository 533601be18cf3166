#!/usr/bin/env python3
"""A RADIUS login's first start record is lost, and a second session comes and goes. The line
empties, so the first session is not listed and gets no Disconnect-Request (SHELL-8, SHELL-11)."""

import shells_kit
from api_kit import control
from shells import change, check, mark, run
from shells_kit import RadiusBox, box, subnet


def scenario(lab):
    west, jobs, send = lab.server(0), lab.jobs(), shells_kit.radius_record
    for lost in False, True:
        job, device = next(jobs), box(lab, "ios", subnet() + ".1")
        real = RadiusBox(west, device)
        change(lab, west, devices=[{**device, "disconnect_port": real.port}])
        due = [lambda *_: None] if lost else []
        shells_kit.radius_record = lambda *record: (due.pop() if due else send)(*record)
        first, second = real.log_in(lab.mint(west, job, device), shells=2)
        real.end(second)
        mark(lab, west, "revoke", principal=job["name"])
        judge = check if lost else control
        judge(f"lost={lost}: the first session is ended", real.gone_within(first, 10), True)


run(scenario, "--servers", "1")
