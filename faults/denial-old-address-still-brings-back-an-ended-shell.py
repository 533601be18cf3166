#!/usr/bin/env python3
"""A device gets a new address, and later its old one again. A shell that was open at the first edit
has ended since, by a stop with its task id and start time, and no record was lost. It still comes back
if another login awaited its start record just then, or if its own start came after the edit. Its
revoked login then denies a good shell. It also comes back, and costs the plain name for good, if the
edits change the region or the name too (SHELL-3, SHELL-5, shells.md on hand-over). Found by a model tester."""

import time

from api_kit import control
from shells import START, Shell, change, check, mark, need, run
from shells_kit import box, ended, opened, subnet


def unstarted(lab, server, job, device, task):
    shell = Shell(lab, server, job, device)
    shell.task, shell.started = task, int(time.time())
    return shell


def start(shell):
    shell.record(START, f"task_id={shell.task}", f"start_time={shell.started}")


def outcome(lab, job, how, last):
    server, net = lab.server(0), subnet()
    device = box(lab, "eos", net + ".1")
    change(lab, server, devices=[device])
    first = unstarted(lab, server, job, device, 7)
    if how != "late start":
        start(first)
    device.update(address=net + ".2", region="east" if how == "region too" else "west")
    change(lab, server, devices=[device])
    time.sleep(2)
    if how == "late start":
        start(first)
    other = how == "beside a login" and unstarted(lab, server, job, device, 8)
    ended(first)
    if other:
        start(other)
        ended(other)
    mark(lab, server, "revoke", token=first.id)
    need("the plain name is back", lab.mint(server, job, device)["user"], job["name"])
    good = not how.endswith(" too") and opened(lab, server, job, device)
    device.update(address=net + last, region="west")
    removed = {"remove": {"devices": [device["name"]]}} if how == "name too" else {}
    device["name"] += "-new" if removed else ""
    change(lab, server, devices=[device], **removed)
    time.sleep(6 if good else 3)
    return good.run() if good else lab.mint(server, job, device)["user"]


def scenario(lab):
    jobs = lab.jobs()
    for how in "beside a login", "late start", "region too", "name too":
        for judge, last in (control, ".3"), (check, ".1"):
            job = next(jobs)
            right = job["name"] if how.endswith(" too") else "PASS"
            judge(f"{how}, on to {last}", outcome(lab, job, how, last), right)


run(scenario, "--servers", "1")
