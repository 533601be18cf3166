#!/usr/bin/env python3
"""Default settings; found by a model tester. A box of a network gets a record of its own while a shell
is open. The shell ends, and its sign-in is later revoked, as an engineer's logout does. The network's copy
of the line then costs the user the plain name on every box of the network, but no listing shows it, so
`logins close` finds nothing to close (SHELL-5, SHELL-8). In the control the box stays in its network."""

import time

from api_kit import control
from shells import change, check, mark, run
from shells_kit import box, command, ended, listing, opened, subnet


def scenario(lab):
    server, jobs = lab.server(0), lab.jobs()
    for leaves in False, True:
        job, net, judge = next(jobs), subnet(), check if leaves else control
        ring, own = box(lab, "eos", net + ".0/24"), box(lab, "eos", net + ".1")
        change(lab, server, devices=[ring])
        shell = opened(lab, server, job, {**ring, "address": own["address"]})
        if leaves:
            change(lab, server, devices=[own])
        time.sleep(2)
        ended(shell)
        mark(lab, server, "revoke", token=shell.id)

        def is_plain():
            return lab.mint(server, job, ring)["user"] == job["name"]

        rows, _ = listing(lab, server, "device=" + ring["name"])
        judge(
            f"leaves={leaves}: the name is plain, or a row says why", is_plain() or bool(rows), True
        )
        command(lab, "logins", "--device", ring["name"])
        print(command(lab, "logins", "close", job["name"], ring["name"], "--all"))
        judge(f"leaves={leaves}: the name is plain after a close", is_plain(), True)


run(scenario, "--servers", "1")
