#!/usr/bin/env python3
"""A connected region loses power, and the machine of its shard's leader goes dark 0.8 s before the others.
Nothing is restored, and the other regions' directory members run throughout. The shard yet logs that it
"may have been restored from backups". From then on, on each of its devices until an admin closes it, a mark
on one credential denies its owner's other shells (OPS-7, P11, members.md's "plain loss of power"). It takes a few
tries. With `--control` all go dark at once. Found by a model tester."""

import os
import signal
import sys
import time

from core_kit import leader
from operator_tools import await_state, log_of, must, say, stores
from ops_kit import processes
from shells import Shell, check, mark, need, run
from traffic import pid


def scenario(lab):
    gap, jobs = 0 if "--control" in sys.argv else 0.8, lab.jobs()
    for attempt in range(10 if gap else 4):
        region = attempt % 3
        server, box, job = lab.server(region), lab.device(region, "nxos"), next(jobs)
        good = Shell(lab, server, job, box, task=attempt + 1)
        first, ids = leader(lab, server, box["region"] + "-store-0"), processes(lab, region)
        numbers = {each: pid(lab, each) for each in ids}
        # A machine with no power closes no connection.
        os.kill(numbers[first], signal.SIGSTOP)
        time.sleep(gap)
        for number in numbers.values():
            os.kill(number, signal.SIGSTOP)
        lab.do("kill", *ids, "--reboot")
        lab.do("start", *ids)
        await_state(lab, "current")
        must("status", "--wait", 90, "--lab", lab.dir)
        lines = [it for each in stores(lab, region) for it in log_of(lab, each).splitlines()]
        doubts = [it for it in lines if "restored from backups" in it]
        say(f"try {attempt + 1}: {doubts}")
        if doubts:
            break
    need("the shell goes on at first", good.run(), "PASS")
    mark(
        lab,
        server,
        "revoke",
        sign_in=lab.post(server, "/v1/sign-ins", {"key": job["key"]})[1]["id"],
    )
    check("the shell, after a mark on an unused sign-in of its user", good.run(), "PASS")


run(scenario, "--servers", "1", "--wan-rtt", "80ms", "--jobs", "24")
