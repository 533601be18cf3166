#!/usr/bin/env python3
"""A RADIUS box awaits a hand-over from a cut region, and gets a new address. A login from before the
edit has ended, and is revoked. Its line is listed apart from the same line at the new address, so it
seems to have no good login, and a Disconnect-Request with no session id ends the user's good shell
on that port (SHELL-5, and "None is sent ... if a good one has come" in logins.md).
The controls leave out the new address. Found by a model tester."""

import time

from api_kit import control
from shells import change, check, mark, run
from shells_kit import RadiusBox, box, subnet


def good_shell_is_ended(lab, job, device, renumbered, plain_name):
    """Either the job keeps to its plain name, or it has minted its second token before the edit."""
    west, real = lab.server(0), RadiusBox(lab.server(0), device)

    def save():
        change(lab, west, devices=[{**real.device, "region": "west", "disconnect_port": real.port}])

    def mint():
        return {**lab.mint(west, job, device), **({"user": job["name"]} if plain_name else {})}

    save()
    minted, early = mint(), mint()
    (first,) = real.log_in(minted)
    if renumbered:
        real.device["address"] = device["address"][:-1] + "2"
        twin = RadiusBox(west, real.device, port=real.port)
        twin.sessions, twin.device = real.sessions, real.device
        save()
    real.end(first)
    mark(lab, west, "revoke", token=minted["id"], wait=3)
    (good,) = real.log_in(mint() if plain_name else early)
    return real.gone_within(good, 15)


def scenario(lab):
    jobs = lab.jobs()
    cases = [(renumbered, plain) for renumbered in (False, True) for plain in (False, True)]
    devices = [box(lab, "junos", subnet() + ".1", "east") for _ in cases]
    change(lab, lab.server(0), devices=devices)
    lab.do("cut", "east")
    time.sleep(8)
    for (renumbered, plain), device in zip(cases, devices):
        (check if renumbered else control)(
            f"new address={renumbered}, plain name={plain}: the good shell is ended",
            good_shell_is_ended(lab, next(jobs), device, renumbered, plain),
            False,
        )


run(scenario, "--servers", "1")
