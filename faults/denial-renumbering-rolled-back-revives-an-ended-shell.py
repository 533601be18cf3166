#!/usr/bin/env python3
"""A device gets a new address, and later its old one again. A shell that was open at the first edit
has ended since, and its stop record was acknowledged. The second edit brings it back. If its login
was revoked, the user's good shell is then denied, or over RADIUS disconnected (SHELL-3, SHELL-5).
Found by a model tester."""

import time

from api_kit import control
from shells import change, check, mark, need, run
from shells_kit import RadiusBox, box, ended, opened, subnet


def good_shell_runs(lab, job, last):
    server, net = lab.server(0), subnet()
    device = box(lab, "eos", net + ".1")
    change(lab, server, devices=[device])
    first = opened(lab, server, job, device)
    device["address"] = net + ".2"
    change(lab, server, devices=[device])
    ended(first)
    mark(lab, server, "revoke", token=first.id)
    good = opened(lab, server, job, device)
    need("the plain name, and a command", (good.user, good.run()), (job["name"], "PASS"))
    device["address"] = net + last
    change(lab, server, devices=[device])
    time.sleep(6)
    return good.run()


def good_shell_is_ended(lab, job, last):
    server, net = lab.server(0), subnet()
    real = RadiusBox(server, box(lab, "junos", net + ".1"), repeats_class=False)

    def renumber(to):
        change(lab, server, devices=[{**real.device, "address": to, "disconnect_port": real.port}])
        real.device["address"] = to
        if to != net + ".1":
            twin = RadiusBox(server, real.device, port=real.port)
            twin.sessions, twin.device = real.sessions, real.device

    renumber(net + ".1")
    minted = lab.mint(server, job, real.device)
    (first,) = real.log_in(minted)
    renumber(net + ".2")
    real.end(first)
    mark(lab, server, "revoke", token=minted["id"])
    (good,) = real.log_in(lab.mint(server, job, real.device))
    renumber(net + last)
    return real.gone_within(good, 10)


def scenario(lab):
    jobs = lab.jobs()
    control("on to a third address, a good shell", good_shell_runs(lab, next(jobs), ".3"), "PASS")
    check("back to the first, a good shell", good_shell_runs(lab, next(jobs), ".1"), "PASS")
    control("RADIUS, on to a third: it is ended", good_shell_is_ended(lab, next(jobs), ".3"), False)
    check(
        "RADIUS, back to the first: it is ended", good_shell_is_ended(lab, next(jobs), ".1"), False
    )


run(scenario, "--servers", "1")
