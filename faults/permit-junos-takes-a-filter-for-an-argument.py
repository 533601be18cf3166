#!/usr/bin/env python3
"""A permit such as `clear bgp neighbor .*` needs an argument. In the allow that Junos is sent, the
space before a filter's bar does for one. So the bare command runs once `| no-more` is added, even
where an earlier rule denies it by name (DEV-7, CLI-5). Found by a model tester."""

import re

from api_kit import api, control, sign_in
from devices_clients import granted, job_with, logged_in
from shells import check, run


def runs_on_junos(lab, rules, line):
    server, device = lab.server(0), lab.device(0, "junos")
    job = job_with(lab, server, *rules, privilege=15)
    question = {"user": job["name"], "device": device["name"], "command": line}
    told = api(lab, server, "/v1/explanations", question, sign_in(lab, server))[1]
    control("policy explain says that it is permitted", told["permit"], False)
    logged_in(lab, server, job, device)
    pairs = [
        it.split("=", 1) for it in granted(server, device, job["name"], ["service=junos-exec"])[1]
    ]

    def found(name):
        return any(re.search(value, line) for key, value in pairs if key.startswith(name))

    return found("allow-commands") or not found("deny-commands")


def scenario(lab):
    clear, show = "clear bgp neighbor", "show configuration"
    for bare, rules in (
        (clear, [{"deny": clear}, {"permit": clear + " .*"}]),
        (clear, [{"permit": clear + " .*"}]),
        (show, [{"deny": show}, {"permit": show + "( .*)?"}]),
        (show, [{"deny": show}, {"deny": show + " system.*"}, {"permit": show + " .*"}]),
    ):
        for judge, line in (control, bare), (check, bare + " | no-more"):
            judge(f"under {rules}, '{line}' runs", runs_on_junos(lab, rules, line), False)


run(scenario, "--servers", "1")
