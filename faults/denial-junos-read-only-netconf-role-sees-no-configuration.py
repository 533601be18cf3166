#!/usr/bin/env python3
"""devices.md says that a role which may use NETCONF, but not `configure`, and permits no statement, can
read the configuration. Two such roles get `deny-configuration=.*`, which hides all of it: one that
denies the statements and permits the rest, and one with `set cli( .*)?`. So a backup job that worked
under 0.3.0 gets an empty configuration. Found by a model tester."""

from api_kit import api, control, sign_in
from devices_clients import granted, job_with, logged_in
from shells import check, run


NETCONF, SHOW = {"permit": "netconf"}, {"permit": "show .*"}
CASES = [
    (control, [NETCONF, SHOW]),
    (control, [NETCONF, SHOW, {"permit": "set cli .*"}]),
    (check, [NETCONF, SHOW, {"permit": "set cli( .*)?"}]),
    (check, [NETCONF, SHOW, {"permit": "set cli.*"}]),
    (check, [NETCONF, {"deny": "(configure|edit|set|delete)( .*)?"}, {"permit": ".*"}]),
]


def scenario(lab):
    server, device = lab.server(0), lab.device(0, "junos")
    admin = sign_in(lab, server)
    for judge, rules in CASES:
        job = job_with(lab, server, *rules)
        for command, wanted in (("show configuration", True), ("set system x", False)):
            question = {"user": job["name"], "device": device["name"], "command": command}
            control(
                command, api(lab, server, "/v1/explanations", question, admin)[1]["permit"], wanted
            )
        logged_in(lab, server, job, device)
        pairs = granted(server, device, job["name"], ["service=junos-exec"])[1]
        judge(f"{rules}: the configuration is hidden", "deny-configuration=.*" in pairs, False)


run(scenario, "--servers", "1")
