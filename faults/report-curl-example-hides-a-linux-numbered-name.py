#!/usr/bin/env python3
"""examples/curl/token.sh promises to tell a numbered name, but misses a Linux switch's (SHELL-2).
And a NetBox platform that names a Catalyst 2960-XR is silently taken for IOS XR."""

import subprocess

from api_kit import command, command_env, control, mark
from shells import Shell, check, run


def tells_the_name(lab, job, platform):
    server, device = lab.server(0), lab.device(0, platform)
    mark(lab, server, "revoke", wait=2, token=Shell(lab, server, job, device, task=1).id)
    name = lab.mint(server, job, device)["user"]
    control("the name has a number", name != job["name"], True)
    env = command_env(lab, [server], job["key"])
    done = subprocess.run(
        ["examples/curl/token.sh", device["name"]], env=env, capture_output=True, text=True
    )
    return name in done.stderr


def taken_for_xr(lab, platform):
    table, secret = lab.dir / "netbox.csv", lab.dir / "secret"
    secret.write_text("s" * 20)
    table.write_text(
        f"Name,Status,Site,Platform,IP Address\nsw,Active,West,{platform},127.8.0.1/24\n"
    )
    args = "apply", "--dry-run", "--device-secret-file", secret, table
    return "iosxr" in command(lab, [lab.server(0)], *args, key=lab.facts["admin_key"])[1]


def scenario(lab):
    job = next(lab.jobs())
    control("it tells the name on NX-OS", tells_the_name(lab, job, "nxos"), True)
    check("it tells the name on Linux", tells_the_name(lab, job, "linux"), True)
    control(
        "a Catalyst 2960-X is IOS XR", taken_for_xr(lab, "Cisco IOS 15.2 (Catalyst 2960-X)"), False
    )
    check(
        "a Catalyst 2960-XR is IOS XR",
        taken_for_xr(lab, "Cisco IOS 15.2 (Catalyst 2960-XR)"),
        False,
    )


run(scenario, "--servers", "1")
