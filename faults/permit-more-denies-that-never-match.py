#!/usr/bin/env python3
"""`apply` takes these denies with no warning, and the command that each names is permitted.
A refusal, a warning, or a denial is right."""

import json
import secrets
import time

from blackbox import authorize
from devices_clients import added, command, logged_in, new_job, program
from shells import check, need, run


CONTROLS = [
    ("ios", "reload|write erase", "write erase"),
    ("linux", "/sbin/reboot( .*)?", "/usr/bin/sudo /sbin/reboot"),
]
TRIGGERS = [
    ("ios", "reload | write erase", "write erase"),
    ("ios", "reload| write erase", "write erase"),
    ("ios", "show run | redirect .*", "show run | redirect flash:x"),
    ("ios", "reload (<cr>|in .*)", "reload"),
    ("ios", r"reload\s+<cr>", "reload"),
    ("ios", r"write erase\n", "write erase"),
    ("ios", "^ reload", "reload"),
    ("ios", "reload $", "reload"),
    ("ios", "reload|do write erase", "do write erase"),
    ("ios", "(?i)do reload", "do reload"),
    ("ios", r"show .* \| include .*secret.*", "show run | i secret"),
    ("nxos", "show .* > .*", "show run >bootflash:x"),
    ("linux", "/sbin/reboot( .*)?", "/usr/bin/sudo reboot"),
    ("linux", "/usr/bin/systemctl halt", "/usr/bin/sudo systemctl halt"),
]


def scenario(lab):
    server, group = lab.server(0), "g" + secrets.token_hex(4)
    devices = {
        it: added(lab, server, it, f"127.73.0.{n + 1}", groups=[group])
        for n, it in enumerate(("ios", "nxos", "linux"))
    }
    for case in CONTROLS + TRIGGERS:
        platform, pattern, line = case
        job, record = new_job()
        name, device = job["name"], devices[platform]
        body = {
            "principals": [record],
            "roles": [
                {"name": name, "privilege": 1, "rules": [{"deny": pattern}, {"permit": ".*"}]}
            ],
            "grants": [
                {"name": name, "principal_groups": [name], "device_groups": [group], "role": name}
            ],
        }
        (lab.dir / "role.json").write_text(json.dumps(body))
        status, said = command(lab, "apply", lab.dir / "role.json")
        need(f"apply ({said})", status, 0, 1)
        if status == 1 or "Warning" in said:
            got = "refused or warned of"
        else:
            time.sleep(0.5)
            logged_in(lab, server, job, device)
            ask = (
                lambda typed: program(server, device, job, *typed.split())
                if platform == "linux"
                else authorize(server, device, name, typed)
            )
            need("control: another command", ask("show clock"), "PASS")
            got = ask(line)
        if case in CONTROLS:
            need(f"control: {case}", got, "FAIL")
        else:
            check(f"deny {pattern!r}, then {line}", got, "FAIL", "refused or warned of")


run(scenario, "--servers", "1")
