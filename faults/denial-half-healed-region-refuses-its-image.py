#!/usr/bin/env python3
"""A region is cut off, and serves. It misses over 8 MiB of changes, so it needs an image. Then one of its two
links comes back: the one to the region that does not lead the directory, while revocations go on. Its witness
now hears two directory members, so it is no longer cut. But it takes no image until two members have come as
far, and its own member hears no leader and stays behind. The region denies every good command and mint until
the other link is back (P7, P10, B7; the runbook's "a heal to any region"). With `--control` the link to the
leader's region comes back. It is a race with the first round after the heal, so the witness is restarted at
the heal, unless `--no-restart` is given. `--earlier` runs release 0.3.0. Found by a model tester."""

import contextlib
import sys
import threading
import time
import uuid

from core_kit import Typist, leader, marks, now, revoke_old_tokens, spans, status, wait
from operator_tools import await_state, log_of, run_earlier, say
from shells import Shell, admin, check, need, run

LAB = ("--servers", "1", "--wan-rtt", "80ms")


def keep_revoking(lab, server, stop):
    credential = admin(lab, server)
    while not stop.is_set():
        token = f"token:{uuid.uuid4().hex[:16]}:job-19:west-ios-0"
        with contextlib.suppress(OSError):
            marks(lab, server, [{"kind": "revoke", "token": token}], credential)


def scenario(lab):
    names = [region["name"] for region in lab.regions]
    leads = names.index(leader(lab, lab.server(0), "directory").split("-")[0])
    victim, other = (n for n in range(3) if n != leads)
    server, job = lab.server(victim), next(lab.jobs())
    shell = Shell(lab, server, job, lab.device(victim), task=1, port="tty1")
    for peer in (leads, other):
        lab.do("cut", names[victim], "--peer", names[peer])
    await_state(lab, "cut", [victim])
    for _ in range(10):
        with contextlib.suppress(TimeoutError):  # On a busy machine it is saved all the same.
            revoke_old_tokens(lab, lab.server(leads), 1)
    time.sleep(3)
    need(
        "the same member leads",
        leader(lab, lab.server(leads), "directory"),
        f"{names[leads]}-directory",
    )
    need("the cut region serves", shell.run(), "PASS")

    stop = threading.Event()
    for _ in range(5):
        threading.Thread(target=keep_revoking, args=(lab, lab.server(leads), stop)).start()
    store = [it["id"] for it in lab.regions[victim]["stores"]]
    if "--no-restart" not in sys.argv:
        lab.do("kill", *store)
    typist, healed = Typist(server, shell), now()
    lab.do("heal", names[victim], "--peer", names[leads if "--control" in sys.argv else other])
    lab.do("start", *store)
    time.sleep(5)
    stop.set()
    time.sleep(25)
    say(spans(typist.stop(), healed))
    shown = status(lab, server)
    index = status(lab, lab.server(leads))["mark_index"]
    say(f"its server is {shown.get('state')} at index {shown.get('mark_index')} of {index}")
    say(max((log_of(lab, it["id"]).splitlines()[-1] for it in lab.regions[victim]["stores"])))
    check("a good command, 30 s after the first link came back", shell.run(), "PASS")
    check("the region has the marks", shown.get("mark_index", 0) >= index, True)

    lab.do("heal", names[victim], "--peer", names[other if "--control" in sys.argv else leads])
    took = wait("it serves once both links are back", lambda: shell.run() == "PASS", 90)
    say(f"it serves {took:.1f} s after the second link came back")


if "--earlier" in sys.argv:
    run_earlier(scenario, "7e2e881", *LAB)
run(scenario, *LAB)
