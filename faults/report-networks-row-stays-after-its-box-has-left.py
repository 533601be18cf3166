#!/usr/bin/env python3
"""Default settings; a model tester's lead. A box of a network gets a record of its own while a shell
is open, and the shell then ends. `logins` still lists it under the network (SHELL-8), whether that
stands or was removed before or after. In the control the box stays in its network."""

import time

from api_kit import control
from shells import change, check, run
from shells_kit import box, ended, listing, opened, subnet


def scenario(lab):
    server, jobs = lab.server(0), lab.jobs()
    for steps in (), ("own",), ("remove", "own"), ("own", "remove"):
        job, net, judge = next(jobs), subnet(), check if steps else control
        ring, own = box(lab, "eos", net + ".0/24"), box(lab, "eos", net + ".1", "east")
        change(lab, server, devices=[ring])
        shell = opened(lab, server, job, {**ring, "address": own["address"]})
        opened(lab, server, job, {**ring, "address": net + ".2"})
        edits = {"own": {"devices": [own]}, "remove": {"remove": {"devices": [ring["name"]]}}}
        for step in steps:
            change(lab, server, **edits[step])
        time.sleep(2)

        def listed():
            rows, _ = listing(lab, server, "principal=" + job["name"])
            return sorted(row["address"] for row in rows)

        judge(f"{steps}: each open shell is listed once", listed(), [net + ".1", net + ".2"])
        ended(shell)
        judge(f"{steps}: only the other is left", listed(), [net + ".2"])


run(scenario, "--servers", "1")
