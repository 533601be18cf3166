#!/usr/bin/env python3
"""Only west's witness knows that the admin `ops` got a second key and that the first admin was removed. Central has
lost its disks, and west is cut off while the directory is overridden. The second key then leaks, so the operator
applies `ops` with only a third one, which is saved. At the heal the directory takes `ops` as west has it, since the
hash by which it looks for a change since the override leaves out keys. The leaked key signs in as a full admin in
every region, and the one that was applied is gone (backups.md: "but for those that were locked, changed or removed
since the restore"). The lost change also gave `ops` a group. With `--control` it did not. Found by a model tester."""

import sys
import time

from api_kit import apply, key_status, new_job, sign_in
from operator_tools import (
    await_state,
    cut_off_east,
    directories,
    lose,
    say,
    start_with,
    state,
    stores,
)
from shells import check, need, run


def scenario(lab):
    west, east = lab.server(0), lab.server(2)
    (first, first_key), (second, second_key), (third, third_key) = (
        new_job("ops", admin=True) for _ in range(3)
    )
    apply(lab, west, principals=[first], wait=2)
    cut_off_east(lab)
    if "--control" not in sys.argv:
        second["groups"] = ["on-call"]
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
    apply(lab, east, sign_in(lab, east, first_key), principals=[third], wait=2)
    keys = (first_key, second_key, third_key)
    need("only the third key signs in", [key_status(lab, east, it) for it in keys], [401, 401, 200])

    lab.do("heal", "west")
    lab.do("start", lost[0])
    await_state(lab, "current", above=before + 10_000)
    time.sleep(3)
    for n in range(3):
        got = [key_status(lab, lab.server(n), it) for it in keys]
        say(f"{lab.regions[n]['name']}: the three keys get {got}")
        check("the replaced key signs in", got[1] == 200, False)


run(scenario, "--servers", "1")
