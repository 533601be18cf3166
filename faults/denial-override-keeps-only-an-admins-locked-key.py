#!/usr/bin/env python3
"""East is cut off while the only admin gets a second key, and its first is locked. The two other directory
disks are then lost, and the operator overrides. The directory counts the first key as one that still works, so it
does not take the second, and then saves the witness's lock on the first. Nobody can revoke or change anything
(backups.md: "takes the region's admins as the region has them"). With `--control` the first key is revoked, and not
locked. Found by a model tester."""

import sys
import time

from api_kit import apply, key_status, mark, new_job, sign_in
from operator_tools import await_state, cut_off_east, directories, lose, start_with, state
from shells import check, need, run


def scenario(lab):
    west = lab.server(0)
    (first, first_key), (second, second_key) = (new_job("ops", admin=True) for _ in range(2))
    apply(lab, west, principals=[first])
    cut_off_east(lab)
    second["keys"] += first["keys"]
    apply(lab, west, principals=[second], remove={"principals": ["admin"]}, wait=2)
    kind = "revoke" if "--control" in sys.argv else "lock"
    mark(lab, west, kind, sign_in(lab, west, second_key), key=first["keys"][0]["id"], wait=2)
    need("the second key signs in", key_status(lab, west, second_key), 200)
    before, lost = state(lab, west)["mark_index"], directories(lab)[:2]
    lose(lab, *lost)
    lab.do("kill", "east-directory")  # Or the lab's relay would hand it the entries that it holds.
    lab.do("heal", "east")
    lab.do("start", "east-directory", lost[1])
    start_with(lab, lost[0], "--override-floor", "two disks are lost")
    await_state(lab, "current", above=before + 10_000)
    time.sleep(3)
    check("the second key signs in", key_status(lab, west, second_key), 200)
    check("the first does not", key_status(lab, west, first_key), 401, 403)


run(scenario, "--servers", "1")
