#!/usr/bin/env python3
"""The space in `show (ospf | bgp).*` becomes (?: |$), and the translation for Junos writes that anchor
as a wildcard. So Junos denies `show ospf3 neighbor`, which the role permits (DEV-7)."""

import re

from api_kit import control
from devices_clients import granted, job_with, logged_in
from shells import check, run


def runs_on_junos(lab, deny, line):
    server, device = lab.server(0), lab.device(0, "junos")
    job = job_with(lab, server, {"deny": deny}, {"permit": ".*"}, privilege=15)
    logged_in(lab, server, job, device)
    pairs = [
        it.split("=", 1) for it in granted(server, device, job["name"], ["service=junos-exec"])[1]
    ]

    def found(name):
        return any(re.search(value, line) for key, value in pairs if key.startswith(name))

    return found("allow-commands") or not found("deny-commands")


def scenario(lab):
    line = "show ospf3 neighbor"
    for judge, deny in (control, "show (ospf |bgp).*"), (check, "show (ospf | bgp).*"):
        judge(f"under a deny of '{deny}', '{line}' runs", runs_on_junos(lab, deny, line), True)


run(scenario, "--servers", "1")
