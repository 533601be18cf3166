#!/usr/bin/env python3
"""In a line for ssh, masking hides the command that follows an assignment and `&&`. And a shell's path among a program's
arguments now leaves a later `--password` in clear (AUD-5)."""

import json
import shlex

from devices_clients import job_with
from shells import STOP, account, check, need, run


CONTROLS = [
    "/bin/sh -c 'TOKEN=Xyzzy&&reboot'",
    "/usr/bin/ssh h 'TOKEN=Xyzzy && reboot'",
    "/usr/sbin/useradd -c description --password Xyzzy bob",
]
TRIGGERS = [
    "/usr/bin/ssh h 'TOKEN=Xyzzy&&reboot'",
    "/usr/bin/ssh h 'key=Xyzzy&reboot'",
    "/usr/sbin/useradd -s /bin/bash -c description --password Xyzzy bob",
]


def scenario(lab):
    server = lab.server(0)
    job = job_with(lab, server, {"permit": ".*"})
    for number, line in enumerate(CONTROLS + TRIGGERS):
        first, *rest = shlex.split(line)
        task = f"task_id=77{number:03}"
        args = [task, "service=shell", "cmd=" + first, *("cmd-arg=" + it for it in rest)]
        account(server, lab.device(0, "linux"), job["name"], STOP, args)
        files = (lab.dir / server["id"]).rglob("audit*.jsonl")
        (found,) = [it for file in files for it in file.read_text().splitlines() if task in it]
        logged = json.loads(found)["command"]
        right = "Xyzzy" not in logged and ("reboot" in logged) == ("reboot" in line)
        (need if line in CONTROLS else check)(f"{line} is logged as {logged}", right, True)


run(scenario, "--servers", "1")
