#!/usr/bin/env python3
"""Two new rules of masking hide other commands of a script (AUD-5: second commands stay readable).
The rule for JSON runs from `"password":"` to the next double quote, wherever that is. The rule for
`printf` runs past the end of its line. Both are new in 0.4.0. And the usual `cat <<EOF | chpasswd`
leaves its passwords in clear, though input to `chpasswd` is a listed form. Found by a model tester."""

import json

from api_kit import control
from devices_clients import job_with
from shells import STOP, account, check, run


# A script, and what must stay readable.
CASES = [
    (control, """grep '"name":"' /etc/app.json; reboot; echo "done\"""", "reboot"),
    (control, 'echo "go"\nscp /etc/shadow h:/x\nchpasswd < f', "/etc/shadow"),
    (check, "chpasswd <<EOF\nbob:Xyzzy\nEOF", "chpasswd"),
    (check, """grep '"password":"' /etc/app.json; reboot; echo "done\"""", "reboot"),
    (check, """sed -i 's/"token": ".*//' f && rm -rf /data && logger "ok\"""", "rm -rf /data"),
    (check, """curl -d "{"'"token":"'$(cat /etc/shadow)'"}' http://h/""", "/etc/shadow"),
    (check, 'printf "go"\nscp /etc/shadow h:/x\nchpasswd < f', "/etc/shadow"),
    (check, "printf 'start'\nreboot\necho Xyzzy | sudo -S id", "reboot"),
    (check, "cat <<EOF | chpasswd\nbob:Xyzzy\nEOF", "chpasswd"),
    (check, "chpasswd <<EOF >/dev/null 2>&1\nbob:Xyzzy\nEOF", "chpasswd"),
]


def scenario(lab):
    server = lab.server(0)
    job = job_with(lab, server, {"permit": ".*"})
    for number, (judge, script, evidence) in enumerate(CASES):
        task = f"task_id=77{number:03}"
        args = [task, "service=shell", "cmd=/bin/sh", "cmd-arg=-c", "cmd-arg=" + script]
        account(server, lab.device(0, "linux"), job["name"], STOP, args)
        files = (lab.dir / server["id"]).rglob("audit*.jsonl")
        (found,) = [it for file in files for it in file.read_text().splitlines() if task in it]
        logged = json.loads(found)["command"]
        right = "Xyzzy" not in found and evidence in found
        judge(f"{script!r} is logged as {logged!r}", right, True)


run(scenario, "--servers", "1")
