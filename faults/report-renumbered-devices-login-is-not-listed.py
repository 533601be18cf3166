#!/usr/bin/env python3
"""A device that awaits a hand-over from a cut region gets a new address. `logins` then shows only a
row for anybody's shells, and not its good login (SHELL-8). A close must spare that login too."""

import time

from shells import change, check, need, run
from shells_kit import box, command, opened, subnet


def scenario(lab):
    west, jobs = lab.server(0), lab.jobs()
    cases = {times: (next(jobs), box(lab, "eos", subnet() + ".1", "east")) for times in (0, 1, 2)}
    change(lab, west, devices=[device for _, device in cases.values()])
    lab.do("cut", "east")
    try:
        time.sleep(8)
        for times, (job, device) in cases.items():
            device["region"] = "west"
            change(lab, west, devices=[device])
            good = opened(lab, west, job, device)
            for n in range(times):
                device["address"] = device["address"][:-1] + str(n + 2)
                change(lab, west, devices=[device])
            need("the good shell works", good.run(), "PASS")
            what = f"{times} new addresses" if times else "control, no new address"
            check(
                f"{what}: its login is listed",
                good.id
                in command(lab, "logins", "--device", device["name"], "--region", "west")[1],
                True,
            )
            command(
                lab,
                "logins",
                "close",
                "--device",
                device["name"],
                "--address",
                device["address"],
                "--region",
                "west",
            )
            time.sleep(5.5)
            check(f"{what}: the good shell after the close", good.run(), "PASS")
    finally:
        lab.do("heal", "east")


run(scenario, "--servers", "1")
