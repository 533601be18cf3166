#!/usr/bin/env python3
"""A deny loses a space that a repeated group needs. And a sign inside a filter's pattern cuts a
chained command in two, so that a deny which names a sign misses it (POL-2)."""

from api_kit import control
from blackbox import authorize
from devices_clients import job_with
from shells import Shell, check, run


REDIRECT = r"show .* \| redirect .*"
# The platform, the deny before a permit of everything, a control and a trigger.
CASES = [
    (
        "ios",
        r"username (\w| )+ secret .*",
        "username x secret y",
        "username x privilege 15 secret y",
    ),
    ("ios", r"copy (\S| )*tftp:.*", "copy tftp://h/x", "copy running-config tftp://h/x"),
    ("ios", r"clear (ip| bgp| \*)+", "clear ip", "clear ip bgp *"),
    (
        "eos",
        REDIRECT,
        'show run | exclude "a&b" | redirect flash:x',
        'enable ; show run | exclude "a&b" | redirect flash:x',
    ),
]


def scenario(lab):
    server = lab.server(0)
    for platform, deny, plain, trigger in CASES:
        job = job_with(lab, server, {"deny": deny}, {"permit": ".*"})
        device = lab.device(0, platform)
        shell = Shell(lab, server, job, device, task=1)
        for judge, line in (control, plain), (check, trigger):
            got = authorize(server, device, shell.user, line, port=shell.port)
            judge(f"{platform}, deny {deny}: {line}", got, "FAIL")


run(scenario, "--servers", "1")
