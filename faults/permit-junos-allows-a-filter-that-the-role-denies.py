#!/usr/bin/env python3
"""A deny that names a bar does not count as touching a later permit of the bare command. So Junos is
sent that command as an allow with every filter, and an allow beats a deny there (DEV-7, CLI-5).
`policy explain` says that the line is denied. Found by a model tester."""

import re

from api_kit import api, control, sign_in
from devices_clients import granted, job_with, logged_in
from shells import check, run


def runs_on_junos(lab, deny, permit, line):
    server, device = lab.server(0), lab.device(0, "junos")
    job = job_with(lab, server, {"deny": deny}, {"permit": permit}, privilege=15)
    question = {"user": job["name"], "device": device["name"], "command": line}
    told = api(lab, server, "/v1/explanations", question, sign_in(lab, server))[1]
    control("policy explain: permitted, by rule", (told["permit"], told["rule"]), (False, 1))
    logged_in(lab, server, job, device)
    pairs = [
        it.split("=", 1) for it in granted(server, device, job["name"], ["service=junos-exec"])[1]
    ]

    def found(name):
        return any(re.search(value, line) for key, value in pairs if key.startswith(name))

    return found("allow-commands") or not found("deny-commands")


def scenario(lab):
    dump, search = "show configuration | display set", "show log messages | match secret"
    for judge, deny, permit, line in (
        (control, r"show configuration \| display .*", "show .*", dump),
        (check, r"show configuration \| display .*", "show configuration( .*)?", dump),
        (check, r"show configuration \|.*", "show (version|configuration)", dump),
        (check, r"show log .* \| match .*", "show log messages", search),
        (check, r"show log messages \| match .*", "show log messages", search),
    ):
        runs = runs_on_junos(lab, deny, permit, line)
        judge(f"deny '{deny}', permit '{permit}': '{line}' runs", runs, False)


run(scenario, "--servers", "1")
