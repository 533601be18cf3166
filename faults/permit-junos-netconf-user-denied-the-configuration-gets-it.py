#!/usr/bin/env python3
"""A NETCONF role whose deny takes away every `show configuration` still gets no limits on Junos, unless that
deny starts with plain words and ends in `.*`. It can read and change the whole configuration, though
devices.md says that Junos never denies less than the role. Found by a model tester."""

from api_kit import api, control, sign_in
from devices_clients import granted, job_with, logged_in
from shells import check, run


CASES = [
    (control, "show configuration.*"),
    (check, ".*configuration.*"),
    (check, r"show conf\S*( .*)?"),
]


def scenario(lab):
    server, device = lab.server(0), lab.device(0, "junos")
    admin = sign_in(lab, server)
    for judge, denied in CASES:
        job = job_with(lab, server, {"permit": "netconf"}, {"deny": denied}, {"permit": "show .*"})
        for command in ("show configuration", "show configuration system"):
            question = {"user": job["name"], "device": device["name"], "command": command}
            answer = api(lab, server, "/v1/explanations", question, admin)[1]
            control(command, answer["permit"], False)
        logged_in(lab, server, job, device)
        pairs = granted(server, device, job["name"], ["service=junos-exec"])[1]
        judge(f"{denied}: the configuration is hidden", "deny-configuration=.*" in pairs, True)


run(scenario, "--servers", "1")
