#!/usr/bin/env python3
"""Only west's witness knows that the two admins, `admin` and the job `ci`, have new keys. Central has lost its
disks, and west is cut off while the directory is overridden. There the operator shuts `ci` out with `keys: []`, which
is saved. At the heal the directory takes west's record of `ci`, and so its key is a full admin's in every region,
though `admin` alone would have done (backups.md: "but for those that were locked, changed or removed since the
restore"). With `--control` the key of `admin` is not replaced. Found by a model tester."""

import sys
import time

from api_kit import apply, key_status, new_job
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


def scenario(lab):
    west, east = lab.server(0), lab.server(2)
    (first, _), (second, second_key) = (new_job("ci", admin=True) for _ in range(2))
    admin, admin_key = new_job("admin", admin=True)
    apply(lab, west, principals=[first], wait=2)
    cut_off_east(lab)
    if "--control" in sys.argv:
        admin_key = lab.facts["admin_key"]
        apply(lab, west, principals=[second], wait=2)
    else:
        apply(lab, west, principals=[second, admin], wait=2)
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
    apply(lab, east, principals=[{**first, "keys": []}], wait=2)
    need("no key of ci signs in", key_status(lab, east, second_key), 401)

    lab.do("heal", "west")
    lab.do("start", lost[0])
    await_state(lab, "current", above=before + 10_000)
    time.sleep(3)
    check("the admin signs in", key_status(lab, east, admin_key), 200)
    for n in range(3):
        got = key_status(lab, lab.server(n), second_key)
        check(f"a key of ci in {lab.regions[n]['name']}", got, 401, 403)


run(scenario, "--servers", "1")
