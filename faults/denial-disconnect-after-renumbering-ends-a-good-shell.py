#!/usr/bin/env python3
"""Default settings, and no mark at all. Two boxes get new addresses, and one takes the other's old
one. It is sent a Disconnect-Request for the other's good shell, refuses it, and is sent it again
without its Acct-Session-Id. That ends its own good shell of that user (SHELL-5)."""


from shells import change, check, run
from shells_kit import RadiusBox, box, subnet


def scenario(lab):
    west, jobs = lab.server(0), lab.jobs()
    for what in ("control, a fresh address", "the first box's old address"):
        job, first = next(jobs), RadiusBox(west, box(lab, "junos", subnet() + ".1"))
        port = first.port

        def at(device):
            return RadiusBox(west, {**device, "address": subnet() + ".1"}, port=port)

        def save(*boxes):
            change(lab, west, devices=[{**it.device, "disconnect_port": port} for it in boxes])

        second = at(box(lab, "junos", ""))
        save(first, second)
        first.log_in(lab.mint(west, job, first.device))
        (good,) = second.log_in(lab.mint(west, job, second.device))
        first_now = at(first.device)
        second_now = at(second.device) if "control" in what else first
        first_now.sessions = first.sessions
        second_now.sessions, second.sessions = second.sessions, {}
        second_now.device = {**second.device, "address": second_now.device["address"]}
        save(first_now, second_now)
        check(f"{what}: the second box's shell is ended", second_now.gone_within(good, 15), False)


run(scenario, "--servers", "1")
