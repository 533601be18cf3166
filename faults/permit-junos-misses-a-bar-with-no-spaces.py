#!/usr/bin/env python3
"""A deny with `\\s+` beside its bar is sent to Junos as needing those spaces, so a line without them
runs. And a deny of one command's filters drops a permit of a longer command (DEV-7).
From a model tester's leads."""

import re

from api_kit import control
from devices_clients import granted, job_with, logged_in
from shells import check, run


def runs_on_junos(lab, deny, permit, line):
    server, device = lab.server(0), lab.device(0, "junos")
    job = job_with(lab, server, {"deny": deny}, {"permit": permit}, privilege=15)
    logged_in(lab, server, job, device)
    pairs = [
        it.split("=", 1) for it in granted(server, device, job["name"], ["service=junos-exec"])[1]
    ]

    def found(name):
        return any(re.search(value, line) for key, value in pairs if key.startswith(name))

    return found("allow-commands") or not found("deny-commands")


def scenario(lab):
    for judge, deny, permit, line, right in (
        (control, r"show log \| match .*", "show .*", "show log|match a", False),
        (check, r"show log\s+\|\s+match .*", "show .*", "show log|match a", False),
        (check, r"show log [|>] .*", "show .*", "show log|count", False),
        (control, r"show bgp \|.*", "show ospf3 [a-z]+", "show ospf3 route", True),
        (check, r"show ospf \|.*", "show ospf3 [a-z]+", "show ospf3 route", True),
    ):
        runs = runs_on_junos(lab, deny, permit, line)
        judge(f"deny '{deny}', permit '{permit}': '{line}' runs", runs, right)


run(scenario, "--servers", "1")
