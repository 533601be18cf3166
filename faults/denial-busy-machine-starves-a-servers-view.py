#!/usr/bin/env python3
"""Other programs keep a server's CPUs full, and an admin adds a platform with its devices. A lease
waits for such a change, so the server must build it with its fair share of a CPU, and deny no good
command meanwhile."""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from blackbox import check, run
from commands_kit import own_server
from hogs import full_cpus
from shells import Shell, change, spec
from traffic import ready

HOGS_PER_CPU, CHANGES, DEVICES = 4, 3, 5000


def add_platforms(lab):
    like = lab.device(1)
    for n in range(CHANGES):
        devices = [
            spec(
                like, name=f"new-{n}-{i}", address=f"10.{n}.{i >> 8}.{i & 255}", platform=f"own-{n}"
            )
            for i in range(DEVICES)
        ]
        change(lab, lab.server(1), platforms=[{"name": f"own-{n}", "like": "ios"}], devices=devices)
        time.sleep(4)


def scenario(lab):
    server, answers, slowest = lab.server(0), collections.Counter(), 0
    lab.do("kill", server["id"])
    with own_server(lab, server, "", lambda: ready(lab, server)), ThreadPoolExecutor() as pool:
        shell = Shell(lab, server, next(lab.jobs()), lab.device(0))
        with full_cpus(HOGS_PER_CPU):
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
