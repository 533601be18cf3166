#!/usr/bin/env python3
"""After `<<`, masking hides only words with a colon, and skips the rule for `echo`. So a password that
a here-document's script pipes into `sudo -S` or `passwd` is now logged in clear. And if the line holds
"passwd", URLs and other commands' targets in it are hidden (AUD-5). New with ff27626b.
Found by a model tester."""

import json

from devices_clients import job_with
from shells import STOP, account, check, need, run


# A script, and what must stay readable.
CONTROLS = [
    ("echo Xyzzy | sudo -S reboot", "reboot"),
    ("ssh h\necho Xyzzy | sudo -S reboot", "reboot"),
    ("bash <<EOF\ncat /etc/hosts\nwget http://192.0.2.1/x\nEOF", "192.0.2.1"),
]
TRIGGERS = [
    ("ssh h <<EOF\necho Xyzzy | sudo -S reboot\nEOF", "reboot"),
    ("sudo bash <<EOF\necho Xyzzy | passwd --stdin bob\nEOF", "passwd"),
    ("bash <<EOF\ncat /etc/passwd\nwget http://192.0.2.1/x\nEOF", "192.0.2.1"),
    ("bash <<<'tool --token Xyzzy -v'", "tool"),
    ("cat <<EOF\nit's new\nEOF\nsshpass -p Xyzzy ssh core-1", "core-1"),
    ("printf '%s' Xyzzy | sudo -S reboot", "reboot"),
]


def scenario(lab):
    server = lab.server(0)
    job = job_with(lab, server, {"permit": ".*"})
    for number, case in enumerate(CONTROLS + TRIGGERS):
        script, evidence = case
        task = f"task_id=77{number:03}"
        args = [task, "service=shell", "cmd=/bin/sh", "cmd-arg=-c", "cmd-arg=" + script]
        account(server, lab.device(0, "linux"), job["name"], STOP, args)
        files = (lab.dir / server["id"]).rglob("audit*.jsonl")
        (found,) = [it for file in files for it in file.read_text().splitlines() if task in it]
        logged = json.loads(found)["command"]
        right = "Xyzzy" not in found and evidence in logged
        (need if case in CONTROLS else check)(f"{script!r} is logged as {logged!r}", right, True)


run(scenario, "--servers", "1")
