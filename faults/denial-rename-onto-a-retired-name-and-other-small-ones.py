#!/usr/bin/env python3
"""A box that takes the name of the one it replaces silently gets that one's secret (POL-9). A deny
with a no-break space is taken and never matches (POL-4). The command takes a cut server's word
that an unlocked job is locked, and asks no other (API-6)."""

import time

from api_kit import api, apply, command, control, mark, new_id, sign_in
from blackbox import redeem
from shells import check, run
from shells_kit import box, subnet


def change(lab, **body):
    server = lab.server(0)
    status = api(
        lab, server, "/v1/changes", {"request_id": new_id(), **body}, sign_in(lab, server)
    )[0]
    time.sleep(1)
    return status


def works_after_a_rename(lab, job, in_two_steps):
    server = lab.server(0)
    old, new = (box(lab, "ios", subnet() + ".5", secret=it * 20) for it in "AB")
    apply(lab, server, devices=[old, new])
    if in_two_steps:
        apply(lab, server, remove={"devices": [old["name"]]})
    renamed = {**new, "name": old["name"]}
    record = {key: value for key, value in renamed.items() if key != "secret"}
    if change(lab, devices=[record], remove={"devices": [new["name"]]}) == 400:
        return True
    try:
        return (
            redeem(server, renamed, job["name"], lab.mint(server, job, renamed)["token"]) == "PASS"
        )
    except OSError:
        return False


def denies(lab, job, pattern):
    server, device = lab.server(0), lab.device(0)
    role = {"name": "operator", "privilege": 15, "rules": [{"deny": pattern}, {"permit": ".*"}]}
    question = {"user": job["name"], "device": device["name"], "command": "write erase"}
    return (
        change(lab, roles=[role]) == 400
        or not api(lab, server, "/v1/explanations", question, sign_in(lab, server))[1]["permit"]
    )


def scenario(lab):
    job, west, east = next(lab.jobs()), lab.server(0), lab.server(2)
    control("the box works after two changes", works_after_a_rename(lab, job, True), True)
    check(
        "the box works after one change, or it is refused",
        works_after_a_rename(lab, job, False),
        True,
    )

    control("a deny with a space binds", denies(lab, job, "write erase"), True)
    check(
        "one with a no-break space binds, or is refused", denies(lab, job, "write\u00a0erase"), True
    )

    mark(lab, west, "lock", principal=job["name"])
    lab.do("cut", "west")
    time.sleep(4)
    control(
        "the unlock", command(lab, [east], "unlock", job["name"], key=lab.facts["admin_key"])[0], 0
    )
    for judge, servers in (control, [east, west]), (check, [west, east]):
        code = command(lab, servers, "token", lab.device(2)["name"], key=job["key"])[0]
        judge(f"a token for east, asking {servers[0]['id']} first, exits", code, 0)


run(scenario, "--servers", "1")
