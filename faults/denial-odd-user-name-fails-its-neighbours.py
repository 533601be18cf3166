#!/usr/bin/env python3
"""A region has been restored from its disks' backups. A box then asks about commands of a local user whose
name no principal can have. Good commands that a server reads from the shard along with those are denied (P11).
With `--control` the local user has an ordinary name. Found by a fresh seed of the simulation."""

import collections
import shutil
import sys
import threading
import time

from blackbox import authorize
from operator_tools import await_state, must
from ops_kit import copy_region, processes
from shells import Shell, check, run


def scenario(lab):
    first, second, box = lab.server(0), lab.server(0, 1), lab.device(0, "nxos")
    ids, jobs = processes(lab, 0), lab.jobs()
    copy_region(lab, 0)
    Shell(lab, first, next(jobs), box, task=1)
    time.sleep(3)
    lab.do("kill", *ids, "--reboot")
    for each in ids:
        shutil.rmtree(lab.dir / each)
        shutil.copytree(lab.dir / "copies" / each, lab.dir / each)
    lab.do("start", *ids)
    await_state(lab, "current")
    must("status", "--wait", 90, "--lab", lab.dir)
    time.sleep(6)
    shells = [Shell(lab, first, next(jobs), box, task=task) for task in range(2, 32)]

    done, local = threading.Event(), "bob" if "--control" in sys.argv else "corp\\bob"

    def ask_as_the_local_user():
        while not done.is_set():
            authorize(second, box, local, "show version", port="0")

    askers = [threading.Thread(target=ask_as_the_local_user) for _ in range(8)]
    for asker in askers:
        asker.start()
    try:
        # The second server has none of these lines in its cache.
        answers = [authorize(second, box, it.user, "show version", port="0") for it in shells]
    finally:
        done.set()
        for asker in askers:
            asker.join()
    check("good shells' commands", dict(collections.Counter(answers)), {"PASS": len(shells)})


run(scenario, "--servers", "2", "--jobs", "120")
