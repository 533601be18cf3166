#!/usr/bin/env python3
"""Two members of a witness return from a loss of power, and wait for the third. A server that starts then
keeps its ports closed for 30 s, in which a device falls back. Beside a witness that is down it takes 5 s."""

import time

from core_kit import now, run, status, wait
from operator_tools import say, stores
from shells import check


def seconds_to_open(lab, server):
    lab.do("kill", server["id"])
    began = now()
    lab.do("start", server["id"])
    wait("the server opens", lambda: bool(status(lab, server)))
    return now() - began


def scenario(lab):
    east, members = lab.server(2), stores(lab, 2)
    lab.do("kill", *members, "--reboot")
    down = seconds_to_open(lab, east)
    lab.do("start", *members[:2])
    time.sleep(8)
    waiting = seconds_to_open(lab, east)
    say(f"it opened after {down:.1f} s, and then after {waiting:.1f} s")
    check("it opens as soon as beside a witness that is down", waiting < down + 10, True)


run(scenario, "--servers", "1")
