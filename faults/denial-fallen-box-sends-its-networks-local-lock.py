#!/usr/bin/env python3
"""Default settings. East is cut off, and locks one of west's networks for its own servers, and a box of its own that
has an address in that network. Both locks stay `held`. The box's record is removed, so it falls into the network. East
then sends west the lock on the whole network, and not only that on the box (local-locks.md: "on that box alone").
With `--control` the record stays. Found by a model, by reading."""

import sys
import time

from shells import Shell, change, check, need, run
from shells_kit import box, job_record, lock_here, subnet


def scenario(lab):
    west, central, east, jobs = lab.server(0), lab.server(1), lab.server(2), lab.jobs()
    responder, user, net = next(jobs), next(jobs), subnet()
    network, own = box(lab, "ios", net + ".0/24"), box(lab, "ios", net + ".1", "east")
    rights = job_record(responder, admin_rights=["revoke"])
    change(lab, central, devices=[network, own], principals=[rights])
    time.sleep(1)
    author = lab.sign_in(east, responder["key"])
    lab.do("cut", "east")
    time.sleep(8)
    for device in (network, own):
        lock_here(lab, east, author, device=device["name"])
    change(lab, central, principals=[job_record(responder)])
    if "--control" not in sys.argv:
        change(lab, central, remove={"devices": [own["name"]]})
    lab.do("heal", "east")
    time.sleep(10)

    def login(host):
        minted = lab.mint(west, user, network)
        there = {**network, "address": net + host}
        return minted.get("code") or Shell(lab, west, user, there, must=False, minted=minted).login

    need("the locked box takes no login", login(".1") == "PASS", False)
    check("a login on another box of the network", login(".2"), "PASS")


run(scenario, "--servers", "1")
