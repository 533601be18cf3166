#!/usr/bin/env python3
"""Other programs keep a server's CPUs full, and an admin adds a platform with its devices. A lease
waits for such a change, so the server must build it with its fair share of a CPU, and deny no good
command meanwhile. It needs four CPUs or more."""

import collections
import contextlib
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from blackbox import check, need, run
from commands_kit import own_server
from shells import Shell, spec
from traffic import change, ready

SERVERS_CPUS, HOGS, CHANGES, DEVICES = 2, 16, 3, 5000


def keep_to_the_servers_cpus():
    """So do the server and the busy programs, which start later. The members keep all CPUs: where
    Linux does not share them out by session, every member of every region would starve too."""
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-SERVERS_CPUS:])


@contextlib.contextmanager
def full_cpus():
    """They are in the server's session, since Linux may share CPUs out by session first."""
    spin = (
        "import select, sys\nwhile not select.select([sys.stdin], [], [], 0)[0]: sum(range(9999))"
    )
    with contextlib.ExitStack() as hogs:
        for _ in range(HOGS):
            hogs.enter_context(
                subprocess.Popen([sys.executable, "-c", spin], stdin=subprocess.PIPE)
            )
        yield


def add_platforms(lab):
    like = lab.device(1)
    for n in range(CHANGES):
        devices = [
            spec(
                like, name=f"new-{n}-{i}", address=f"10.{n}.{i >> 8}.{i & 255}", platform=f"own-{n}"
            )
            for i in range(DEVICES)
        ]
        platforms, began = [{"name": f"own-{n}", "like": "ios"}], time.monotonic()
        status, reply = change(lab, lab.server(1), platforms=platforms, devices=devices)
        need(f"a change is saved ({reply})", status, 200)
        print(f"A change took {time.monotonic() - began:.1f} s", flush=True)
        time.sleep(5)


def scenario(lab):
    server, answers, slowest = lab.server(0), collections.Counter(), 0
    lab.do("kill", server["id"])
    keep_to_the_servers_cpus()
    with own_server(lab, server, "", lambda: ready(lab, server)), ThreadPoolExecutor() as pool:
        shell = Shell(lab, server, next(lab.jobs()), lab.device(0))
        with full_cpus():
            changes = pool.submit(add_platforms, lab)
            while not changes.done():
                began = time.monotonic()
                answers[shell.run()] += 1
                slowest = max(slowest, time.monotonic() - began)
                time.sleep(0.05)
        changes.result()
    print(f"Commands: {dict(answers)}. The slowest took {slowest:.2f} s")
    check("answers to good commands", set(answers), {"PASS"})


run(scenario, "--servers", "1")
