#!/usr/bin/env python3
"""A device is given a new address, and all three directory members save that. East is then cut off, one token is
revoked, and the other two directory disks are lost. The override on east's disk has the device just as the
witnesses have it. But it counts its log's last entries as possibly lost, so the witnesses hand over the move, and
the device is locked in every region (backups.md: only what "only that region knows of" is taken). Once it is
unlocked, everyone gets a long numbered name on it. With `--control` 40 marks are saved between the move and the
cut. Found by a model tester."""

import sys
import time
import uuid

from blackbox import redeem
from operator_tools import (
    await_state,
    cli,
    cut_off_east,
    directories,
    lose,
    must,
    say,
    start_with,
    state,
    unlock_device,
)
from shells import change, check, need, run
from shells_kit import box, subnet


def scenario(lab):
    west, job, net = lab.server(0), next(lab.jobs()), subnet()
    device = box(lab, "ios", net + ".1")
    change(lab, west, devices=[device])
    device["address"] = net + ".2"
    change(lab, west, devices=[device])
    minted = lab.mint(west, job, device)
    need("the plain name after the move", minted["user"], job["name"])
    for _ in range(40 if "--control" in sys.argv else 0):
        lab.revoke(west, token=f"token:{uuid.uuid4().hex[:16]}:job-19:west-ios-0")
    time.sleep(2)
    need("east has it", state(lab, lab.server(2))["mark_index"], state(lab, west)["mark_index"])
    cut_off_east(lab)
    before, lost = state(lab, west)["mark_index"], directories(lab)[:2]
    lose(lab, *lost)
    lab.do("kill", "east-directory")
    lab.do("heal", "east")
    lab.do("start", "east-directory", lost[1])
    start_with(lab, lost[0], "--override-floor", "two disks are lost")
    await_state(lab, "current", above=before + 10_000)
    must("status", "--wait", 90, "--lab", lab.dir)
    say(cli("audit", "--event", "restore", "--lab", lab.dir)[1])
    minted = lab.mint(west, job, device)
    check("a mint for the device", minted.get("code", "ok"), "ok")
    unlock_device(lab, west, device["name"])
    time.sleep(2)
    minted = lab.mint(west, job, device)
    check("the name there, once it is unlocked", minted.get("user"), job["name"])
    need("a login", redeem(west, device, minted["user"], minted["token"]), "PASS")


run(scenario, "--servers", "1")
