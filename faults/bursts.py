#!/usr/bin/env python3
"""Harms a lab's own processes or links in bursts, until its standard input closes. It is a process of its own so that its timing is good.
usage: bursts.py stop|hog BAD_MS GOOD_MS PID...      bursts.py cut BAD_MS GOOD_MS LAB REGION [PEER]
Each burst lasts from 80 to 120% of its time. `hog` puts the processes at the lowest priority on one CPU, and spins there."""

import contextlib
import json
import os
import random
import select
import signal
import sys
import time
from pathlib import Path


def waits(ms):
    return not select.select([0], [], [], ms * random.uniform(0.8, 1.2) / 1000)[0]


def stop(bad, good, *pids):
    def send(number):
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(pid), number)

    going = True
    while going:
        send(signal.SIGSTOP)
        going = waits(bad)
        send(signal.SIGCONT)
        going = going and waits(good)


def hog(bad, good, *pids):
    cpus, before = os.sched_getaffinity(0), {}
    threads = lambda: [int(t) for pid in pids for t in os.listdir(f"/proc/{pid}/task")]
    for thread in threads():
        with contextlib.suppress(ProcessLookupError):
            before[thread] = os.getpriority(os.PRIO_PROCESS, thread)
            os.sched_setaffinity(thread, {max(cpus)})
            os.setpriority(os.PRIO_PROCESS, thread, 19)
    os.sched_setaffinity(0, {max(cpus)})
    while waits(good):
        until = time.monotonic() + bad * random.uniform(0.8, 1.2) / 1000
        while time.monotonic() < until:
            pass
    for thread in threads():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(thread, cpus)
            os.setpriority(os.PRIO_PROCESS, thread, before.get(thread, 0))


def cut(bad, good, lab, region, peer=None):
    file = Path(lab, "control", "cuts.json")

    def post(down):
        number = json.loads(file.read_text())["number"] + 1 if file.exists() else 1
        links = [{"from": region, "to": peer}, {"from": peer, "to": region}]
        cuts = {"regions": [region] * (down and not peer), "links": links * bool(down and peer)}
        file.with_suffix(".b").write_text(json.dumps({"number": number, "cuts": cuts}))
        file.with_suffix(".b").replace(file)

    going = True
    while going:
        post(True)
        going = waits(bad)
        post(False)
        going = going and waits(good)


{"stop": stop, "hog": hog, "cut": cut}[sys.argv[1]](*map(float, sys.argv[2:4]), *sys.argv[4:])
