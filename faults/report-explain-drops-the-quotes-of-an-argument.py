#!/usr/bin/env python3
"""policy.md says to give `policy explain` a Linux argument with spaces in quotes. The command joins
its arguments with spaces, so the shell's quotes are lost, and it says "Permitted" of what the
servers deny (CLI-5). Found by a model tester."""

from api_kit import command, control, run
from devices_clients import job_with, logged_in, program
from shells import check


def scenario(lab):
    server, device = lab.server(0), lab.device(0, "linux")
    job = job_with(lab, server, {"deny": "reboot( .*)?"}, {"permit": ".*"}, privilege=15)
    logged_in(lab, server, job, device)
    for judge, argv in (
        (control, ["/usr/bin/sudo", "-p", "password", "/sbin/reboot"]),
        (check, ["/usr/bin/sudo", "-p", "your password", "/sbin/reboot"]),
        (check, ["/usr/bin/sudo", "-p", "", "/sbin/reboot"]),
        (check, ["/usr/bin/env", "NOTE=planned work", "reboot"]),
    ):
        control("the server's answer", program(server, device, job, *argv), "FAIL")
        asked = ["policy", "explain", job["name"], device["name"], "--", *argv]
        code = command(lab, [server], *asked, key=lab.facts["admin_key"])[0]
        judge(f"explain of {argv} exits", code, 3)


run(scenario, "--servers", "1")
