#!/usr/bin/env python3
"""A deny that names a sign stops working when an earlier deny matches the same line, after `do`,
or after another command on the line. Some that name a sign or `do` never match (POL-2, POL-4)."""

from api_kit import control
from blackbox import authorize
from devices_clients import job_with
from shells import Shell, check, run


REDIRECT, FILTER = r"show .* \| redirect .*", r"show running-config \| .*"
# The platform, the denies before a permit of everything, a control and a trigger.
CASES = [
    (
        "ios",
        ["show .*tftp:.*", REDIRECT],
        "show running-config | redirect flash:x",
        "show running-config | redirect tftp://h/x",
    ),
    (
        "iosxr",
        [".*password.*", FILTER],
        "show running-config | include hostname",
        "show running-config | include password",
    ),
    ("iosxr", [FILTER], "show running-config | include x", "do show running-config | include x"),
    ("nxos", ["show .* > .*"], "show run > bootflash:x", "do show run > bootflash:x"),
    (
        "nxos",
        ["show .* > .*"],
        "show run > bootflash:x",
        "terminal length 0 ; show run > bootflash:x",
    ),
    ("eos", [REDIRECT], "show run | redirect flash:x", "enable ; show run | redirect flash:x"),
    ("eos", [r".*;.*", r".*\$\(.*"], "bash echo a;id", "bash echo $(id)"),
    ("eos", [r".*;.*", ".*`.*"], "bash echo a;id", "bash echo `id`"),
    ("eos", ["bash .*>.*", "bash .*<.*"], "bash cat > /tmp/x", "bash cat < /tmp/x"),
    ("eos", ["reload", ".*[|<].*"], "reload", "show run | include x"),
    ("ios", ["reload", "do( .*)?"], "reload", "do show version"),
    ("ios", ["do .*"], "do show version", "do-exec show version"),
    ("ios", ["write (erase | core)"], "write erase", "write core"),
]


def scenario(lab):
    server = lab.server(0)
    for platform, denies, plain, trigger in CASES:
        try:
            job = job_with(lab, server, *({"deny": it} for it in denies), {"permit": ".*"})
        except RuntimeError as refusal:
            if "got 400" not in str(refusal):
                raise
            continue
        device = lab.device(0, platform)
        shell = Shell(lab, server, job, device, task=1)
        for judge, line in (control, plain), (check, trigger):
            got = authorize(server, device, shell.user, line, port=shell.port)
            judge(f"{platform}, denies {denies}: {line}", got, "FAIL")


run(scenario, "--servers", "1")
