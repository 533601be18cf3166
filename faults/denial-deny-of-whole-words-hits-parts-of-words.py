#!/usr/bin/env python3
"""In a deny such as `.*( all | any ).*` each space is meant, and a command can have it. Those beside
the bar are made optional, so the deny hits other words (POL-2)."""

from api_kit import control
from blackbox import authorize
from devices_clients import job_with
from shells import Shell, check, run


# The deny, the same with no bar, a command that both deny, and a good one.
CASES = [
    (
        ".*( all | any ).*",
        [".* all .*", ".* any .*"],
        "permit ip any any",
        "switchport trunk allowed vlan 10",
    ),
    (
        ".*( password | key ).*",
        [".* password .*", ".* key .*"],
        "username x password y",
        "service password-encryption",
    ),
    (
        ".*( secret | key ).*",
        [".* secret .*", ".* key .*"],
        "enable secret x",
        "description turkey uplink",
    ),
]


def scenario(lab):
    server, device = lab.server(0), lab.device(0, "ios")
    for joined, apart, bad, good in CASES:
        for judge, denies in (control, apart), (check, [joined]):
            job = job_with(lab, server, *({"deny": it} for it in denies), {"permit": ".*"})
            shell = Shell(lab, server, job, device, task=1)
            control(
                f"{denies}: {bad}",
                authorize(server, device, shell.user, bad, port=shell.port),
                "FAIL",
            )
            judge(
                f"{denies}: {good}",
                authorize(server, device, shell.user, good, port=shell.port),
                "PASS",
            )


run(scenario, "--servers", "1")
