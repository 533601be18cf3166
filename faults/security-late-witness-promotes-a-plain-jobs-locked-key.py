#!/usr/bin/env python3
"""Only west's witness knows that the job `ops` was made an admin in place of the first. West is cut off while the
directory is overridden. There `ops` is a plain job, and is given a second key, which is locked for a while. At the heal
the directory makes `ops` an admin and keeps that key. Once it is unlocked, a key that was only ever given to a plain
job is a full admin's (backups.md: "is not made an admin if the region lacks one of those"). With `--control` the key
is not locked. Found by a model tester."""

import sys
import time

from api_kit import api, apply, command, mark, new_job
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


def rights(lab, server, key):
    status, reply = api(lab, server, "/v1/sign-ins", {"key": key})
    if status != 200:
        return "refused"
    is_admin = api(lab, server, "/v1/whoami", None, reply["credential"])[1].get("admin")
    return "admin" if is_admin else "plain"


def scenario(lab):
    west, east = lab.server(0), lab.server(2)
    (first, first_key), (second, second_key) = (new_job("ops") for _ in range(2))
    apply(lab, west, principals=[first], wait=2)
    cut_off_east(lab)
    apply(
        lab, west, principals=[{**first, "admin": True}], remove={"principals": ["admin"]}, wait=2
    )
    before, lost = state(lab, west)["mark_index"], directories(lab)[:2]
    lose(lab, *lost, *stores(lab, 1))
    lab.do("kill", "east-directory")
    lab.do("cut", "west")
    lab.do("heal", "east")
    lab.do("start", *stores(lab, 1)[1:])
    for each in (stores(lab, 1)[0], lost[1], "east-directory"):
        start_with(lab, each, "--override-floor", "disks are lost")
    await_state(lab, "current", [1, 2], 60, above=before + 10_000)
    apply(lab, east, principals=[{**first, "keys": first["keys"] + second["keys"]}], wait=2)
    need("the second key is no admin's", rights(lab, east, second_key), "plain")
    key_id = second["keys"][0]["id"]
    if "--control" not in sys.argv:
        mark(lab, east, "lock", key=key_id)

    lab.do("heal", "west")
    lab.do("start", lost[0])
    await_state(lab, "current", above=before + 10_000)
    time.sleep(3)
    say("the first key is " + rights(lab, east, first_key))
    say(command(lab, [east], "unlock", key_id, key=first_key))
    time.sleep(2)
    for n in range(3):
        got = rights(lab, lab.server(n), second_key)
        check(f"the second key in {lab.regions[n]['name']}", got, "plain", "refused")


run(scenario, "--servers", "1")
