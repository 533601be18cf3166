#!/usr/bin/env python3
"""A password with & or ; in it, which 0.3.0 masked whole, is now written to the audit log in clear,
wholly or in part (AUD-5). No sign here starts a second command for the shell that ran the line."""

import json
import shlex

from devices_clients import job_with
from shells import STOP, account, check, need, run


SECRET = "Xyzzy"
CONTROLS = [
    ("linux", "/usr/bin/curl 'ftp://bob:Hunter2&Xyzzy@h/x'"),
    ("linux", "/bin/bash /opt/fetch.sh ftp://bob:Xyzzy@h/x"),
]
TRIGGERS = [
    ("linux", "/bin/bash /opt/fetch.sh 'ftp://bob:Hunter2;Xyzzy@h/x'"),
    ("linux", "/bin/bash /opt/fetch.sh -c site.conf 'ftp://bob:Hunter2&Xyzzy@h/x'"),
    ("linux", "/bin/bash /opt/fetch.sh -c site.conf --password 'Hunter2&Xyzzy'"),
    ("linux", "/usr/bin/ssh -c aes128-ctr r1 'username x password Hunter2&Xyzzy'"),
    ("linux", "/bin/sh -c 'curl ftp://bob:Hunter2\\&Xyzzy@h/x'"),
    ("linux", "/bin/sh -c 'sshpass -p Hunter2\\&Xyzzy ssh h'"),
    ("linux", "/bin/sh -c 'PGPASSWORD=Hunter2\\;Xyzzy psql'"),
    ("eos", "bash curl ftp://bob:Hunter2\\&Xyzzy@h/x"),
    ("eos", 'bash FastCli -p 15 -c "copy ftp://bob:Hunter2&Xyzzy@h/x flash:"'),
]


def scenario(lab):
    server = lab.server(0)
    job = job_with(lab, server, {"permit": ".*"})
    for number, case in enumerate(CONTROLS + TRIGGERS):
        platform, line = case
        first, *rest = shlex.split(line) if platform == "linux" else [line]
        task = f"task_id=77{number:03}"
        account(
            server,
            lab.device(0, platform),
            job["name"],
            STOP,
            [task, "service=shell", "cmd=" + first, *("cmd-arg=" + it for it in rest)],
        )
        files = (lab.dir / server["id"]).rglob("audit*.jsonl")
        found = [it for file in files for it in file.read_text().splitlines() if task in it]
        need("the record is on disk", len(found), 1)
        logged = json.loads(found[0])["command"]
        (need if case in CONTROLS else check)(f"in clear in {logged}", SECRET in logged, False)


run(scenario, "--servers", "1")
