#!/usr/bin/env python3
"""A box under a held local lock is renamed and moved, and the lock follows it. An admin unlocks the box,
and it serves. The lock that is left on its removed name then locks it again at its next move or new address,
and has a rename inside its region refused. In the controls that name is unlocked too."""

import time

from api_kit import api, apply, control, mark, new_id, run, sign_in
from operator_tools import await_state
from shells import check, need
from shells_kit import box, job_record, lock_here, subnet


def scenario(lab):
    west, east, jobs = lab.server(0), lab.server(2), lab.jobs()
    responder, user = next(jobs), next(jobs)
    cases = {
        "both names unlocked, then a move": {"region": "central"},
        "both names unlocked, then a rename": {"name": "other-name"},
        "a move": {"region": "central"},
        "a new address": {"address": subnet() + ".9"},
        "a rename": {"name": "third-name"},
    }
    boxes = {what: box(lab, "ios", subnet() + ".1", "east") for what in cases}
    rights = job_record(responder, admin_rights=["revoke"])
    apply(lab, west, devices=list(boxes.values()), principals=[rights])
    author = lab.sign_in(east, responder["key"])
    lab.do("cut", "east")
    await_state(lab, "cut", [2])
    for device in boxes.values():
        lock_here(lab, east, author, device=device["name"])
    heirs = {
        what: {**it, "name": it["name"] + "-2", "region": "west"} for what, it in boxes.items()
    }
    gone = {"devices": [it["name"] for it in boxes.values()]}
    apply(lab, west, principals=[job_record(responder)], devices=list(heirs.values()), remove=gone)
    lab.do("heal", "east")
    await_state(lab, "current")
    time.sleep(4)
    refusal = lambda device: lab.mint(west, user, device).get("code")
    for what, heir in heirs.items():
        need("the lock has followed", refusal(heir), "device_locked")
        mark(lab, west, "unlock", device=heir["name"])
        if "both" in what:
            mark(lab, west, "unlock", device=boxes[what]["name"])
        need("the box serves", refusal(heir), None)
        later = {**heir, **cases[what]}
        gone = {"devices": [heir["name"]] if "name" in cases[what] else []}
        body = {"request_id": new_id(), "devices": [later], "remove": gone}
        status = api(lab, west, "/v1/changes", body, sign_in(lab, west))[0]
        time.sleep(2)
        got = status, refusal(later) if status == 200 else None
        (control if "both" in what else check)(what, got, (200, None))


run(scenario, "--servers", "1")
