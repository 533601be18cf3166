#!/usr/bin/env python3
"""As report-search-forgets-a-dead-servers-last-records.py, but the other two members restart too, so that only their disks can remember the dead server (AUD-3, OPS-12)."""

import os
import random
import shutil
import time

from audit_tools import (
    check,
    cli,
    first_member,
    kill_now,
    need,
    run,
    searched,
    segments,
    settled,
    until,
    write,
)
from traffic import alive, ready
from trail import Writer, marks, stores


SERVER = "west-server-0"


def trial(L, tag, wipe):
    write(L, tag + "before", 2)
    member = first_member(L)
    writer = Writer(L, L.server(0), L.device(0), 300, tag)
    time.sleep(2 + random.random())
    kill_now(L, SERVER, *stores())
    acked = writer.stop()
    until(lambda: not any(alive(L, m) for m in stores()), 5)
    if wipe == "disk":
        shutil.rmtree(L.dir / member / "audit")
    elif wipe == "files":
        for each in segments(L, member):
            each.unlink()
    elif wipe == "end":
        last = max(segments(L, member), key=os.path.getmtime)
        os.truncate(last, last.stat().st_size - 400)
    L.do("start", *stores())
    time.sleep(12)
    waited = settled(L, 10)
    done = cli(L, "audit", "--device", L.device(0)["name"], "--event", "account")
    lacking = len(acked - marks(done.stdout))
    L.do("start", SERVER)
    ready(L, L.server(0))
    need("the cluster settles", settled(L))
    need(
        "with the server back, the search is whole",
        until(lambda: searched(L, acked) == (0, []), 15),
    )
    return lacking, done.returncode, waited


def scenario(L):
    lacking, status, _ = trial(L, "control", None)
    need(
        f"control: with every disk kept, the search lacks {lacking} records and exits {status}",
        (lacking, status) == (0, 0),
    )
    for lost in ("disk", "files", "end"):
        lacking, status, waited = trial(L, lost, lost)
        check(
            f"lost {lost}: the search lacks {lacking} records and exits {status}; status --wait succeeded: {waited}",
            status == 4 and not waited,
        )


run(scenario, "--servers", "2,1,1")
