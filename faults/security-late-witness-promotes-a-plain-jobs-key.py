#!/usr/bin/env python3
"""Only west's witness knows that the job `ops` was made an admin, with a new key, in place of the first admin.
Central has lost its disks, and west is cut off while the directory is overridden. There `ops` is a plain job, and
the operator applies it as one with a third key. At the heal the directory takes west's record of `ops` and keeps
the third key. So a key that was only ever given to a plain job is a full admin's in every region (backups.md: "but
for those that were locked, changed or removed since the restore"). With `--control` the third key comes with a
group, which is seen as a change. Found by a model tester."""

import sys
import time

from api_kit import api, apply, key_status, new_job
from operator_tools import (
    await_state,
    cut_off_east,
    directories,
    lose,
    start_with,
    state,
    stores,
)
from shells import check, need, run


def rights(lab, server, key):
    status, reply = api(lab, server, "/v1/sign-ins", {"key": key})
    if status != 200:
        return "refused"
    is_admin = api(lab, server, "/v1/whoami", None, reply["credential"])[1].get("admin")
    return "admin" if is_admin else "plain"


def scenario(lab):
    west, east = lab.server(0), lab.server(2)
    (first, _), (second, second_key), (third, third_key) = (
        new_job("ops", admin=is_admin) for is_admin in (False, True, False)
    )
    apply(lab, west, principals=[first], wait=2)
    cut_off_east(lab)
    if "--control" in sys.argv:
        third["groups"] = ["on-call"]
    apply(lab, west, principals=[second], remove={"principals": ["admin"]}, wait=2)
    need("the second key signs in", key_status(lab, west, second_key), 200)
    before, lost = state(lab, west)["mark_index"], directories(lab)[:2]
    lose(lab, *lost, *stores(lab, 1))
    lab.do("kill", "east-directory")
    lab.do("cut", "west")
    lab.do("heal", "east")
    lab.do("start", *stores(lab, 1)[1:])
    start_with(lab, stores(lab, 1)[0], "--override-floor", "the region is lost")
    start_with(lab, lost[1], "--override-floor", "two disks are lost")
    start_with(lab, "east-directory", "--override-floor", "two disks are lost")
    await_state(lab, "current", [1, 2], 60, above=before + 10_000)
    apply(lab, east, principals=[third], wait=2)
    need("the third key is no admin's", rights(lab, east, third_key), "plain")

    lab.do("heal", "west")
    lab.do("start", lost[0])
    await_state(lab, "current", above=before + 10_000)
    time.sleep(3)
    for n in range(3):
        got = rights(lab, lab.server(n), third_key)
        check(f"the third key in {lab.regions[n]['name']}", got, "plain", "refused")


run(scenario, "--servers", "1")
