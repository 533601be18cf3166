#!/usr/bin/env python3
"""A Disconnect-Request that is refused is sent again without its session id, on the strength of a
listing from before its first copy. It ends a good shell that has taken the port since, on a box
that repeats Class. One lost datagram and a paused server do it, or two lost datagrams (P11, SHELL-11)."""

import time

from api_kit import apply, control, mark
from blackbox import seconds_until
from shells import check, run
from shells_kit import RadiusBox, box, listing, subnet


def good_shell_lives(lab, job, fault):
    sender, other = lab.server(0, 0), lab.server(0, 1)
    device = box(lab, "ios", subnet() + ".5")
    real = RadiusBox(other, device, answering=not fault)
    apply(lab, other, devices=[{**device, "disconnect_port": real.port}])
    minted = lab.mint(other, job, device)
    (old,) = real.log_in(minted)
    mark(lab, other, "revoke", wait=0, token=minted["id"])
    control("a request comes", seconds_until(lambda: real.requests, 20) is not None, True)
    if fault == "lost":
        real.end(old)  # The user logs out, while the first two copies are lost.
    elif fault == "paused":
        lab.do("pause", sender["id"])
        real.answering = True
    control("the revoked shell ends", real.gone_within(old, 40), True)
    time.sleep(0.3)
    (good,) = real.log_in(lab.mint(other, job, device))
    rows = listing(lab, other, "device=" + device["name"])[0]
    control("the port has one login", [row["state"] for row in rows], ["live"])
    if fault == "lost":
        seconds_until(lambda: len(real.requests) >= 2, 5)
        time.sleep(0.1)
        real.answering = True
    elif fault == "paused":
        lab.do("resume", sender["id"])
    lives = not real.gone_within(good, 12)
    print("      the requests' session ids:", [it.get(44) for it in real.requests])
    return lives


def scenario(lab):
    jobs = lab.jobs()
    control("with no fault the next shell lives", good_shell_lives(lab, next(jobs), None), True)
    check(
        "after two lost copies the next shell lives",
        good_shell_lives(lab, next(jobs), "lost"),
        True,
    )
    check(
        "after a paused sender the next shell lives",
        good_shell_lives(lab, next(jobs), "paused"),
        True,
    )


run(scenario, "--servers", "2,1,1")
