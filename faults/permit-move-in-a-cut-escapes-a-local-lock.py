#!/usr/bin/env python3
"""Default settings. A device is locked locally in a region that is cut off, and an admin gives it
another region meanwhile. The lock stays `held` after the heal, and the device takes logins (P15)."""

import time

from shells import Shell, change, check, run
from shells_kit import box, job_record, lock_here, subnet


def scenario(lab):
    west, central, east, jobs = lab.server(0), lab.server(1), lab.server(2), lab.jobs()
    responder, user = next(jobs), next(jobs)
    regions = {"control, an edit in place": "east", "a move to west": "west"}
    boxes = {what: box(lab, "ios", subnet() + ".1", "east") for what in regions}
    rights = job_record(responder, admin_rights=["revoke"])
    change(lab, central, devices=list(boxes.values()), principals=[rights])
    time.sleep(1)
    author = lab.sign_in(east, responder["key"])
    lab.do("cut", "east")
    try:
        time.sleep(8)
        for device in boxes.values():
            lock_here(lab, east, author, device=device["name"])
        edited = [{**it, "region": regions[what], "groups": ["edge"]} for what, it in boxes.items()]
        change(lab, central, principals=[job_record(responder)], devices=edited)
    finally:
        lab.do("heal", "east")
    time.sleep(15)
    for what, device in boxes.items():
        minted = lab.mint(west, user, device)
        got = minted.get("code") or Shell(lab, west, user, device, must=False, minted=minted).run()
        check(f"{what}: a new shell on the locked box", got, "device_locked", "FAIL")


run(scenario, "--servers", "1")
