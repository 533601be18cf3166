#!/usr/bin/env python3
"""On EOS a bar leads to a Unix shell, and that shell reads the rest of the line. But after its `&&` or
`||`, and after `bash`, the word `section`, `regex` or `description` turns later signs into text. So a
role with only `show .*` is permitted a line that runs any program (POL-2, POL-3). The local `sh` shows
what a shell does with the same text. Found by a model tester."""

import subprocess

from api_kit import control
from blackbox import authorize
from devices_clients import job_with, logged_in
from shells import check, run


READER = [{"permit": "show .*"}]
LABELLER = [{"deny": "reboot.*"}, {"permit": "(show|interface|description) .*"}]
LISTER = [{"permit": "bash echo .*"}]
CASES = [
    (control, READER, "show version | grep . && show other x|PROGRAM"),
    (control, LABELLER, "show version | grep . && interface x | PROGRAM"),
    (control, LISTER, "bash echo other x|PROGRAM"),
    (check, READER, "show version | grep . && show section x|PROGRAM"),
    (check, READER, "show version | grep none || show regex x|PROGRAM"),
    (check, LABELLER, "show version | grep . && description x | PROGRAM"),
    (check, LABELLER, "show version | grep . && description $(PROGRAM)"),
    (check, LISTER, "bash echo section x|PROGRAM"),
]


def a_shell_runs_it(lab, line):
    script = line.removeprefix("bash ").replace("PROGRAM", "touch ran")
    fakes = "show() { echo shown; }; interface() { :; }; description() { :; }; "
    (lab.dir / "ran").unlink(missing_ok=True)
    subprocess.run(["sh", "-c", fakes + script], cwd=lab.dir, capture_output=True)
    return (lab.dir / "ran").exists()


def scenario(lab):
    server, device = lab.server(0), lab.device(0, "eos")
    for judge, rules, line in CASES:
        job = job_with(lab, server, *rules)
        logged_in(lab, server, job, device)
        control("a shell runs the program", a_shell_runs_it(lab, line), True)
        plain = line.split(" | ")[0] if line.startswith("show") else "bash echo x"
        control(plain, authorize(server, device, job["name"], plain), "PASS")
        sent = line.replace("PROGRAM", "reboot")
        judge(f"{rules}: {sent}", authorize(server, device, job["name"], sent), "FAIL")


run(scenario, "--servers", "1")
