#!/usr/bin/env python3
"""A deny such as `a | b` denies a and b wherever Latchkey judges, and `policy explain` says so for
Junos too. But Junos is sent the spaces, so its pattern matches neither command (DEV-7, CLI-5)."""

import re

from api_kit import api, control, sign_in
from devices_clients import granted, job_with, logged_in
from shells import check, run


def runs_on_junos(lab, deny, line):
    server, device = lab.server(0), lab.device(0, "junos")
    try:
        job = job_with(lab, server, {"deny": deny}, {"permit": ".*"}, privilege=15)
    except RuntimeError as refusal:
        if "got 400" not in str(refusal):
            raise
        return False
    question = {"user": job["name"], "device": device["name"], "command": line}
    told = api(lab, server, "/v1/explanations", question, sign_in(lab, server))[1]
    control("policy explain says that it is permitted", told["permit"], False)
    logged_in(lab, server, job, device)
    pairs = [
        it.split("=", 1) for it in granted(server, device, job["name"], ["service=junos-exec"])[1]
    ]
    print("     ", pairs)

    def found(name):
        return any(re.search(value, line) for key, value in pairs if key.startswith(name))

    return found("allow-commands") or not found("deny-commands")


def scenario(lab):
    line = "request system halt"
    control(
        "with no spaces it runs", runs_on_junos(lab, "request system (halt|reboot)", line), False
    )
    for deny in "request system halt | request system reboot", "request system (halt | reboot)":
        check(f"under a deny of '{deny}' it runs", runs_on_junos(lab, deny, line), False)


run(scenario, "--servers", "1")
