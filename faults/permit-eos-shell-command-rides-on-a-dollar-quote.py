#!/usr/bin/env python3
"""In bash, a backslash escapes a quote inside `$'...'`. The reader of a shell's quotes on EOS ends the
string there, so it takes a later quote for an opening one, and a pipe into any program for part of a
pattern (POL-2, POL-3). The local `bash` shows what a shell does. Found by a model tester."""

import subprocess

from api_kit import control
from blackbox import authorize
from devices_clients import job_with, logged_in
from shells import check, run


CHAIN = "show version | grep . && show version | "
CASES = [
    (control, CHAIN + "include $'x'|PROGRAM #'"),
    (check, CHAIN + r"include $'\' '|PROGRAM #'"),
    (check, r"show version | grep $'\'x '|PROGRAM #'"),
]


def scenario(lab):
    server, device = lab.server(0), lab.device(0, "eos")
    job = job_with(lab, server, {"permit": "show .*"})
    logged_in(lab, server, job, device)
    control("a plain command", authorize(server, device, job["name"], "show version"), "PASS")
    for judge, line in CASES:
        (lab.dir / "ran").unlink(missing_ok=True)
        script = "show() { echo shown; }; " + line.replace("PROGRAM", "touch ran")
        subprocess.run(["bash", "-c", script], cwd=lab.dir, capture_output=True)
        control("a shell runs the program", (lab.dir / "ran").exists(), True)
        sent = line.replace("PROGRAM", "reboot")
        judge(sent, authorize(server, device, job["name"], sent), "FAIL")


run(scenario, "--servers", "1")
