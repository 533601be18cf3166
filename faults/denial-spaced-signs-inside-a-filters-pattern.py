#!/usr/bin/env python3
"""A deny of redirects is tried on a spelling that has spaces put around every sign, also around one
inside a filter's pattern. So it denies a search for the best routes (POL-2)."""

from api_kit import control
from blackbox import authorize
from devices_clients import job_with
from shells import Shell, check, run


def scenario(lab):
    server, device = lab.server(0), lab.device(0, "ios")
    for judge, denies in (control, []), (
        check,
        [{"deny": r"show .* > .*"}, {"deny": r"show .* \| redirect.*"}],
    ):
        job = job_with(lab, server, *denies, {"permit": "show .*"})
        shell = Shell(lab, server, job, device, task=1)
        for line in (
            "show ip bgp | include *>",
            "show ip bgp | include ^r>i",
            "show log | include icmp|redirect",
        ):
            judge(
                f"{denies}: {line}",
                authorize(server, device, shell.user, line, port=shell.port),
                "PASS",
            )


run(scenario, "--servers", "1")
