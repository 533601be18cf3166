#!/usr/bin/env python3
"""The masking of `<(echo PASSWORD)` runs past the closing bracket, so the command that sudo runs is gone from
the audit log (AUD-5). And a Linux program in the root folder is taken for a device's command, so its
arguments are hidden, or its password is left in clear. Found by a model tester."""

import shlex
import time

from api_kit import api, control, sign_in
from devices_clients import added
from shells import STOP, account, check, need, run


CASES = [
    (control, "/bin/sh -c '(echo Xyzzy) | sudo -S rm -rf /data'", "rm -rf /data"),
    (check, "/bin/sh -c 'sudo -S < <(echo Xyzzy) rm -rf /data'", "rm -rf /data"),
    (check, "/bin/sh -c '< <(printf Xyzzy) sudo -S rm -rf /data'", "rm -rf /data"),
    (check, "/bin/sh -c 'sudo -s diff <(echo a) /etc/shadow'", "/etc/shadow"),
    (control, "/opt/entrypoint --API-KEY Xyzzy", "entrypoint"),
    (check, "/entrypoint --API-KEY Xyzzy", "entrypoint"),
    (check, "/entrypoint --Password Xyzzy", "entrypoint"),
    (control, "/opt/backup token Xyzzy --wipe prod", "--wipe prod"),
    (check, "/backup token Xyzzy --wipe prod", "--wipe prod"),
]


def scenario(lab):
    server = lab.server(0)
    device = added(lab, server, "linux", "127.77.0.1")
    for number, (_, line, _) in enumerate(CASES):
        first, *rest = shlex.split(line)
        args = [f"task_id=77{number:03}", "service=shell", "cmd=" + first]
        account(server, device, "job-0", STOP, args + ["cmd-arg=" + it for it in rest])
    time.sleep(1)
    records = api(lab, server, "/v1/audit?event=account", None, sign_in(lab, server))[1]["records"]
    for number, (judge, _, meaning) in enumerate(CASES):
        found = [it["command"] for it in records if f"task_id=77{number:03}" in it["details"]]
        need("the record is found", len(found), 1)
        got = meaning in found[0], "Xyzzy" in found[0]
        judge(f"the meaning and the secret show in {found[0]}", got, (True, False))


run(scenario, "--servers", "1")
