#!/usr/bin/env python3
"""A shard's leader dies while both followers have a twentieth of a CPU, or the share that is given.
Good shells keep sending commands, and each should be permitted. With a share of 1, each is."""

import collections
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from blackbox import check, control, run
from shells import Shell, leader

SHARE = sys.argv[1] if len(sys.argv) > 1 else "0.05"


def answers_to(shells, seconds):
    """Each shell sends one command, so that few lines are still cached when they are asked about."""

    def answer(number):
        time.sleep(seconds * number / len(shells))
        try:
            return shells[number].run()
        except (OSError, EOFError):
            return "none"

    with ThreadPoolExecutor(len(shells)) as pool:
        return collections.Counter(pool.map(answer, range(len(shells))))


def scenario(lab):
    server, job, box = lab.server(0), next(lab.jobs()), lab.device(0)
    shells = [Shell(lab, server, job, box, port=f"tty{n}") for n in range(1, 101)]
    old = leader(lab, server, "west-store-0")
    followers = [it["id"] for it in lab.regions[0]["stores"] if it["id"] != old]
    lab.do("starve", *followers, "--cpu-share", SHARE)
    control("while the leader lives", set(answers_to(shells, 6)), {"PASS"})
    with ThreadPoolExecutor(1) as pool:
        sent = pool.submit(answers_to, shells, 10)
        lab.do("kill", old)
    print(sent.result())
    check("once it has died", set(sent.result()), {"PASS"})


run(scenario, "--servers", "1")
