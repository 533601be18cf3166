#!/usr/bin/env python3
"""Junos judges a statement by allow-configuration and deny-configuration. A role gets those only if it
may run one of five spellings of `configure`. One that gets there by `edit private`, `edit exclusive`,
`configure dynamic` or NETCONF gets neither, so its denied statements are open (DEV-7).
Found by a model tester."""

import re

from api_kit import api, control, sign_in
from devices_clients import granted, logged_in, new_job
from shells import change, check, run


PATH = "system login user eve class super-user"
NARROW = [{"permit": "(set|delete) interfaces .*"}, {"permit": "commit"}]
WIDE = [{"deny": "(set|delete) system login( .*)?"}, {"permit": "(set|delete|commit)( .*)?"}]


def can_change(lab, way_in, *roles):
    server, device = lab.server(0), lab.device(0, "junos")
    job, record = new_job()
    names = [f"{job['name']}-{n}" for n in range(len(roles))]
    change(
        lab,
        server,
        principals=[record],
        roles=[
            {"name": name, "privilege": 9 - n, "rules": rules}
            for n, (name, rules) in enumerate(zip(names, roles))
        ],
        grants=[
            {"name": it, "principal_groups": [job["name"]], "device_groups": ["*"], "role": it}
            for it in names
        ],
    )
    question = {"user": job["name"], "device": device["name"], "command": "set " + PATH}
    told = api(lab, server, "/v1/explanations", question, sign_in(lab, server))[1]
    control("policy explain permits the statement", told["permit"], False)
    logged_in(lab, server, job, device)
    pairs = [
        it.split("=", 1) for it in granted(server, device, job["name"], ["service=junos-exec"])[1]
    ]

    def lets(kind, text):
        def found(name):
            return any(re.search(value, text) for key, value in pairs if key.startswith(name))

        return found("allow-" + kind) or not found("deny-" + kind)

    return lets("commands", way_in) and lets("configuration", PATH)


def scenario(lab):
    for judge, way_in in (
        (control, "configure private"),
        (check, "edit private"),
        (check, "edit exclusive"),
        (check, "configure dynamic"),
        (check, "netconf"),
    ):
        for kind, rules in (("only interfaces", NARROW), ("all but system login", WIDE)):
            got = can_change(lab, way_in, [{"permit": way_in}, *rules])
            judge(f"'{way_in}' and {kind}: system login can be changed", got, False)
    for judge, way_in in ((control, "configure private"), (check, "edit private")):
        got = can_change(lab, way_in, [{"permit": "show .*"}], [{"permit": way_in}, *NARROW])
        judge(f"'{way_in}' in a second role: system login can be changed", got, False)
    netconf, no_show = {"permit": "netconf"}, {"deny": "show configuration( .*)?"}
    for roles in (
        [[netconf]],
        [[netconf, no_show, {"permit": "show .*"}]],
        [[{"permit": "exit"}], [netconf]],
    ):
        check(f"{roles}: system login can be changed", can_change(lab, "netconf", *roles), False)


run(scenario, "--servers", "1")
