#!/usr/bin/env python3
"""A role is edited and a job is locked, and every member and witness has both. East is cut off a few seconds
later, the two other directory disks are lost, and the override loses nothing. The role is then edited again, and the job is unlocked. Any later
restore, though from a fresh backup and three current witnesses, takes those two changes for lost: it removes the
role's grants and locks the job (OPS-2). With `--control` the cut is 15 s after the changes. Found by a model
tester."""

import sys
import time

from api_kit import apply, key_status, mark, new_job
from operator_tools import (
    await_state,
    directories,
    install,
    lose,
    must,
    restore,
    say,
    start_with,
    state,
)
from shells import check, need, run


def role(privilege):
    return {"name": "field", "privilege": privilege, "rules": [{"permit": "show .*"}]}


def scenario(lab):
    west, members, device = lab.server(0), directories(lab), lab.device(0)
    (user, user_key), (other, other_key) = new_job("user", groups=["field"]), new_job("other")
    grant = {
        "name": "field",
        "principal_groups": ["field"],
        "device_groups": ["*"],
        "role": "field",
    }

    def mints():
        return lab.mint(west, {"key": user_key}, device).get("code", "ok")

    apply(lab, west, principals=[user, other], roles=[role(1)], grants=[grant], wait=15)
    apply(lab, west, roles=[role(2)])
    mark(lab, west, "lock", principal="other", wait=15 if "--control" in sys.argv else 2)
    before = state(lab, west)["mark_index"]
    lab.do("cut", "east")
    await_state(lab, "cut", [2])
    time.sleep(3)
    lose(lab, *members[:2])
    lab.do("kill", members[2])
    lab.do("heal", "east")
    lab.do("start", *members[1:])
    start_with(lab, members[0], "--override-floor", "two disks are lost")
    await_state(lab, "current", above=before + 10_000)
    apply(lab, west, roles=[role(3)])
    must("unlock", "principal:other", "--lab", lab.dir)
    time.sleep(15)
    need("a mint under the grant", mints(), "ok")
    need("the unlocked job signs in", key_status(lab, west, other_key), 200)

    must("backup", lab.dir / "backup", "--lab", lab.dir)
    before = state(lab, west)["mark_index"]
    lose(lab, *members)
    status, report = restore(lab, lab.dir / "backup")
    say(report)
    need("the restore", status, 0)
    install(lab, *members)
    await_state(lab, "current", above=before + 10_000)
    time.sleep(2)
    status, signed = lab.post(west, "/v1/sign-ins", {"key": user_key})
    minted = lab.post(west, "/v1/tokens", {"device": device["name"]}, signed["credential"])[1]
    check("a mint under the grant", minted.get("code", "ok"), "ok")
    check("the unlocked job signs in", key_status(lab, west, other_key), 200)


run(scenario, "--servers", "1")
