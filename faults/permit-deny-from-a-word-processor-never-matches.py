#!/usr/bin/env python3
"""A rule that has passed through a word processor, a wiki or a chat has curly quotes, or a long dash for
a hyphen. `apply` refuses the no-break space that comes the same way, but takes these with no warning.
The deny can match no command, and the command is permitted (POL-4). A refusal, a warning or a denial
is right. Found by a model tester."""

import json
import time

from api_kit import control
from blackbox import authorize
from devices_clients import added, command, logged_in, new_job
from shells import check, need, run


CASES = [
    (control, '"write erase"', "write erase"),
    (control, "write\u00a0erase", "write erase"),
    (check, "\u201cwrite erase\u201d", "write erase"),
    (check, "\u2018reload( .*)?\u2019", "reload"),
    (check, "show running\u2011config.*", "show running-config"),
    (check, "erase startup\u2013config", "erase startup-config"),
]


def scenario(lab):
    server = lab.server(0)
    device = added(lab, server, "ios", "127.74.0.1", groups=["pasted"])
    for judge, typed, line in CASES:
        job, record = new_job()
        name, file = job["name"], lab.dir / "role.yaml"
        grant = {
            "name": name,
            "principal_groups": [name],
            "device_groups": ["pasted"],
            "role": name,
        }
        file.write_text(
            f"principals: [{json.dumps(record)}]\ngrants: [{json.dumps(grant)}]\n"
            f"roles:\n  - name: {name}\n    privilege: 1\n    rules:\n"
            f"      - deny: {typed}\n      - permit: .*\n",
            "utf-8",
        )
        status, said = command(lab, "apply", file)
        need(f"apply ({said})", status, 0, 1)
        got = "refused or warned of"
        if status == 0 and "Warning" not in said:
            time.sleep(0.7)
            logged_in(lab, server, job, device)
            need("another command", authorize(server, device, name, "show clock"), "PASS")
            got = authorize(server, device, name, line)
        judge(f"deny: {ascii(typed)}, then {line}", got, "FAIL", "refused or warned of")


run(scenario, "--servers", "1")
