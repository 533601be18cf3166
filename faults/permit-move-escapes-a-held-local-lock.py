#!/usr/bin/env python3
"""Default settings. A local lock on a device stays `held` after the heal. An admin then gives the
device another region. It takes new logins there, while the lock is still listed (P15)."""

import time
import uuid

from shells import Shell, admin, change, check, need, run
from shells_kit import box, command, job_record, lock_here, subnet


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
        change(lab, central, principals=[job_record(responder)])
    finally:
        lab.do("heal", "east")
    time.sleep(10)
    for what, device in boxes.items():
        need("the held lock holds", lab.mint(west, user, device).get("code"), "device_locked")
        edited = {**device, "region": regions[what], "groups": ["edge"]}
        body = {"request_id": str(uuid.uuid4()), "devices": [edited]}
        status = lab.post(central, "/v1/changes", body, admin(lab, central))[0]
        need("the change is saved, or clearly refused", status, 200, 409)
        time.sleep(5)
        need("the lock is listed", device["name"] in command(lab, "get", "locks")[1], True)
        minted = lab.mint(west, user, device)
        got = minted.get("code") or Shell(lab, west, user, device, must=False, minted=minted).run()
        check(f"{what} ({status}): a new shell on the locked box", got, "device_locked", "FAIL")


run(scenario, "--servers", "1")
