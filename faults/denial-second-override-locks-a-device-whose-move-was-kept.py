#!/usr/bin/env python3
"""A device is given a new address, and all three directory members save that. West's witness alone learns of one later
mark, and is then cut off through two overrides on east's disk. The second forgets which moves the first had kept, so
at the heal the device is locked in every region (backups.md: only what "only that region knows of" is taken). With
`--control` there is one override. Found by a model, by reading."""

import sys
import time

from operator_tools import await_state, cut_off_east, directories, lose, start_with, state, stores
from shells import change, check, run
from shells_kit import box, subnet


def scenario(lab):
    west, east, job, net = lab.server(0), lab.server(2), next(lab.jobs()), subnet()
    device, members = box(lab, "ios", net + ".1"), directories(lab)
    change(lab, west, devices=[device])
    device["address"] = net + ".2"
    change(lab, west, devices=[device])
    time.sleep(2)
    cut_off_east(lab)
    time.sleep(2)
    lose(lab, members[0])
    lab.do("kill", members[1], *stores(lab, 1))
    lab.do("cut", "west")
    lab.do("heal", "east")
    for _ in range(1 if "--control" in sys.argv else 2):
        before = state(lab, east)["mark_index"]
        lose(lab, members[1], *stores(lab, 1))
        lab.do("kill", members[2])
        lab.do("start", *stores(lab, 1)[1:])
        for each in (stores(lab, 1)[0], *members[1:]):
            start_with(lab, each, "--override-floor", "disks are lost")
        await_state(lab, "current", [1, 2], above=before + 10_000)

    lab.do("heal", "west")
    lab.do("start", members[0])
    await_state(lab, "current", above=before + 10_000)
    time.sleep(3)
    check("a mint for the device", lab.mint(west, job, device).get("code", "ok"), "ok")


run(scenario, "--servers", "1")
