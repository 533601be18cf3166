#!/usr/bin/env python3
"""The directory's leader is cut off while marks are under way, so its log ends with some that were never committed.
The others save a lock at one of those indexes. One of their regions is then lost, and the other is cut off through an
override on the old leader and a restore. The restored directory takes the old leader's whole log for kept, so at the
heal the cut region hands over nothing, and its lock is lifted (B5, OPS-3). With `--control` no mark is under way at
the cut. Found by a model, by reading."""

import time

from api_kit import mark
from core_kit import leader
from operator_tools import (
    await_state,
    cut_off_while_marking,
    directories,
    install,
    lose,
    restore,
    say,
    signs_in,
    start_with,
    state,
    stores,
)
from shells import check, need, run


def scenario(lab):
    survivor, jobs, members = leader(lab, lab.server(0), "directory"), lab.jobs(), directories(lab)
    home = members.index(survivor)
    knowing, lost = (n for n in range(3) if n != home)
    locked, good = next(jobs), next(jobs)
    outcomes = cut_off_while_marking(lab, home)
    say(f"at the cut, {outcomes.count('unknown')} marks ended as unknown")
    mark(lab, lab.server(knowing), "lock", principal=locked["name"], wait=2)
    before = state(lab, lab.server(knowing))["mark_index"]
    need("the job is locked", signs_in(lab, lab.server(knowing), locked), 401)

    lose(lab, members[knowing], members[lost], *stores(lab, lost))
    lab.do("kill", survivor)
    lab.do("cut", lab.regions[knowing]["name"])
    lab.do("heal", lab.regions[home]["name"])
    lab.do("start", *stores(lab, lost)[1:])
    for each in (stores(lab, lost)[0], members[lost], survivor):
        start_with(lab, each, "--override-floor", "disks are lost")
    await_state(lab, "current", [home, lost], above=before + 10_000)

    overridden = state(lab, lab.server(home))["mark_index"]
    lose(lab, survivor, members[lost])
    status, report = restore(lab, server=lab.server(home)["id"])
    need(f"the restore ({report})", status, 0)
    say(report)
    install(lab, survivor, members[lost])
    await_state(lab, "current", [home, lost], above=overridden + 10_000)

    lab.do("heal", lab.regions[knowing]["name"])
    install(lab, members[knowing])
    await_state(lab, "current", above=overridden + 10_000)
    time.sleep(3)
    for n in range(3):
        need("a good job signs in", signs_in(lab, lab.server(n), good), 200)
        got = signs_in(lab, lab.server(n), locked)
        check(f"the locked job's sign-in, in {lab.regions[n]['name']}", got, 401)


run(scenario, "--servers", "1", "--wan-rtt", "200ms")
