#!/usr/bin/env python3
"""A region of 0.3.0 goes to this release one process at a time, and then back, with no commit. At each
step this release's command line must explain an argument with a space, and both releases must find every
accounting record. No process may log an exception. From a model tester's leads."""

import re
import time

from api_kit import command
from blackbox import seconds_until
from operator_tools import cli, log_of, run_earlier, say, start_with, stores
from shells import STOP, account, check, need


def scenario(lab):
    server, device, job = lab.server(0), lab.device(0, "linux"), next(lab.jobs())
    region = [*stores(lab, 0), server["id"]]
    written = []

    def lacking(program):
        asked = ("audit", "--lab", lab.dir, "--user", job["name"], "--json")
        status, found = cli(*asked, program=program)
        return status, [it for it in written if it not in found]

    def step(name):
        def logs_in():
            try:
                return "token" in lab.mint(server, job, device)
            except OSError:
                return False

        need(f"{name}: the region serves", seconds_until(logs_in, 60) is not None, True)
        for _ in range(20):
            written.append(f"mark-{len(written):04}")
            args = [f"task_id={len(written)}", "service=shell", "cmd=/bin/" + written[-1]]
            account(server, device, job["name"], STOP, args)
        asked = ["policy", "explain", job["name"], device["name"], "--", "/bin/echo", "a b"]
        status, _, error = command(lab, [server], *asked, key=lab.facts["admin_key"])
        check(f"{name}: explain {error[:80]}", status in (0, 3), True)
        for program in (lab.program, "./latchkey"):
            seconds_until(lambda: lacking(program) == (0, []), 40)
            check(f"{name}: a search's exit, and what it lacks", lacking(program), (0, []))

    step("0.3.0")
    for name, program in (("this release", "./latchkey"), ("0.3.0 again", lab.program)):
        for each in region:
            lab.do("kill", each)
            start_with(lab, each, program=program)
            time.sleep(8)
            step(f"{each} at {name}")
    for each in region:
        thrown = re.findall(r"^.*(?:Exception|\bERROR\b).*$", log_of(lab, each), re.MULTILINE)
        say("\n".join(it[:250] for it in thrown[:8]))
        check(f"exceptions in the log of {each}", len(thrown), 0)


run_earlier(scenario, "7e2e881", "--servers", "1")
