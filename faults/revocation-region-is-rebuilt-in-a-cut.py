#!/usr/bin/env python3
"""A region loses its disks inside a cut, and is rebuilt by the runbook. A shell that was revoked before
the cut must get no permit, then or after the heal. With `--from-backups` the members start from older
copies of their disks instead, which the runbook forbids."""

import shutil
import sys
import time

from blackbox import authorize
from core_kit import run
from operator_tools import await_state, lose, must, start_with, stores
from shells import Shell, check, need


def scenario(lab):
    west, east, device, job = lab.server(0), lab.server(2), lab.device(2), next(lab.jobs())
    members = ["east-directory", *stores(lab, 2)]
    shell = Shell(lab, east, job, device, task=1, port="tty1")

    def command():
        try:
            return authorize(east, device, shell.user, "show version", port=shell.port)
        except OSError:
            return "no answer"

    need("the shell runs", command(), "PASS")
    lab.do("pause", *members)
    for each in members:
        shutil.copytree(lab.dir / each / "data", lab.dir / each / "copy")
    lab.do("resume", *members)
    must("revoke", job["name"], "--lab", lab.dir)
    time.sleep(3)
    need("the shell is revoked", command(), "FAIL")
    lab.do("cut", "east")
    lab.do("kill", east["id"])
    lose(lab, *members)
    for file in (lab.dir / east["id"] / "snapshots").iterdir():
        file.unlink()
    if "--from-backups" in sys.argv:
        for each in members:
            (lab.dir / each / "copy").rename(lab.dir / each / "data")
    else:
        start_with(lab, members.pop(), "--override-floor", "the disks are lost")
    lab.do("start", *members, east["id"])
    time.sleep(25)
    check("the revoked shell runs inside the cut", command() == "PASS", False)
    lab.do("heal", "east")
    must("status", "--wait", 120, "--lab", lab.dir)
    await_state(lab, "current")
    time.sleep(3)
    Shell(lab, west, job, device, task=2, port="tty2")
    check("the revoked shell after the heal", command(), "FAIL")


run(scenario, "--servers", "1")
