#!/usr/bin/env python3
"""A server runs for 3 ms in each 400 to 2,000, on a machine whose other CPUs are idle. It denies good commands, where a dead
server would send its devices on to the next (P11). With `--control` it is left alone. Found by a model tester."""

import collections
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from shells import Shell, check, run
from traffic import pid

BURSTS = Path(__file__).parent / "checker" / "bursts.py"


def answer_to(shell):
    try:
        return shell.run()
    except OSError:
        return "no answer"


def denials(shells, targets, stopped_ms):
    command = [sys.executable, BURSTS, "stop", str(stopped_ms), "3", *targets]
    with subprocess.Popen(command, stdin=subprocess.PIPE), ThreadPoolExecutor(100) as pool:
        asked = []
        for shell in shells * 20:
            asked.append(pool.submit(answer_to, shell))
            time.sleep(0.05)
        answers = collections.Counter(it.result() for it in asked)
    print(dict(answers))
    return answers["FAIL"]


def scenario(lab):
    server, box, jobs = lab.server(0), lab.device(0, "nxos"), lab.jobs()
    shells = [Shell(lab, server, next(jobs), box, task=task) for task in range(1, 21)]
    targets = [] if "--control" in sys.argv else [str(pid(lab, server["id"]))]
    for stopped_ms in (400, 1000, 2000):
        denied = denials(shells, targets, stopped_ms)
        check(f"good commands denied at 3 ms in {stopped_ms}", denied, 0)


run(scenario, "--servers", "2", "--jobs", "80")
