#!/usr/bin/env python3
"""A revoked RADIUS shell gets no Disconnect-Request if its login has lost its name, or if it is known
only coarsely. And a new sender ends a good shell for a revoked one that is long gone (SHELL-11)."""

import time

from shells import admin, call, change, check, mark, need, run
from shells_kit import RadiusBox, box, subnet


def radius_box(lab, server, **options):
    real = RadiusBox(server, box(lab, "junos", subnet() + ".1"), **options)
    change(lab, server, devices=[{**real.device, "disconnect_port": real.port}])
    return real


def lost_name(lab, west, job):
    real, credential, shells = radius_box(lab, west), lab.sign_in(west, job["key"]), []
    for _ in range(400):
        minted = lab.post(west, "/v1/tokens", {"device": real.device["name"]}, credential)[1]
        shells.append((minted["id"], *real.log_in(minted)))
    token, shell = shells[260]  # The oldest and the newest keep their names.
    mark(lab, west, "revoke", 0, token=token)
    check("one of 400 shells is ended", real.gone_within(shell, 10), True)
    check("the others that are left", len(set(real.sessions) - {shell}), 399)


def coarse(lab, west, job, real, shell):
    for _ in range(120):
        query = "/v1/logins?device=" + real.device["name"]
        rows = call(lab, west, "GET", query, None, admin(lab, west))[1]["unnamed"]
        if [row["line"]["protocol"] for row in rows] == ["any"]:
            break
        time.sleep(2)
    need("the shell is known only coarsely", [row["line"]["protocol"] for row in rows], ["any"])
    change(lab, west, devices=[{**real.device, "disconnect_port": real.port}])
    mark(lab, west, "revoke", 0, principal=job["name"])
    check("a coarse shell is ended", real.gone_within(shell, 10), True)


def beside_a_good_login(lab, west, job, real, token, shell):
    (good,) = real.log_in(lab.mint(west, job, real.device), nas_port=4)
    mark(lab, west, "revoke", 0, token=token)
    check("an older shell is ended beside a good login", real.gone_within(shell, 10), True)
    check("the good one is left", list(real.sessions), [good])


def new_sender(lab, west, job):
    real = radius_box(lab, west, repeats_class=False)
    real.log_in(lab.mint(west, job, real.device))
    real.sessions.clear()
    mark(lab, west, "revoke", 4, principal=job["name"])
    need("a first request", bool(real.requests), True)
    (good,) = real.log_in(lab.mint(west, job, real.device))
    lab.do("kill", west["id"])
    lab.do("start", west["id"])
    check("a new sender ends the good shell", real.gone_within(good, 20), False)


def scenario(lab):
    west, jobs = lab.server(0), lab.jobs()
    older, kept = next(jobs), radius_box(lab, west)
    minted = lab.mint(west, older, kept.device)
    (oldest,) = kept.log_in(minted)
    # Its box takes no disconnects yet, so its line is the first to be coarsened.
    old, real = next(jobs), RadiusBox(west, box(lab, "junos", subnet() + ".1"))
    change(lab, west, devices=[real.device])
    (shell,) = real.log_in(lab.mint(west, old, real.device))
    later = RadiusBox(west, box(lab, "junos", subnet() + ".1"))  # Its line fills the budget.
    change(lab, west, devices=[later.device])
    later.log_in(lab.mint(west, old, later.device))
    lost_name(lab, west, next(jobs))
    new_sender(lab, west, next(jobs))
    coarse(lab, west, old, real, shell)
    beside_a_good_login(lab, west, older, kept, minted["id"], oldest)


run(scenario, "--servers", "1", "--set", "remembered_shells=1", "--set", "login_lifetime=60s")
