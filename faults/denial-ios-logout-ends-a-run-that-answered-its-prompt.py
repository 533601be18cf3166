#!/usr/bin/env python3
"""Two logins share an IOS port with no accounting, and the first logs out. Its shell must end if the
second was a late copy, and the second shell must go on if it was not."""

import sys

sys.dont_write_bytecode = True

import time

import struct

from regions_kit import Exchange, authorize, check, need, redeem, run

EXEC = ["service=shell", "cmd="]


def scenario(lab):
    west, box = lab.at("west"), lab.boxes("west", "ios")[0]

    def two_runs():
        first = lab.signed_in()
        tokens = [lab.token(west, it, box)["token"] for it in (first, lab.signed_in(first["job"]))]
        return first, *tokens

    def command_after_the_logout_of(first):
        lab.mark("logout", credential=first["credential"], sign_in=first["id"])
        time.sleep(2.1)
        return authorize(west, box, first["name"], "show version")

    for at in (west, lab.at("east")):
        first, one, two = two_runs()
        need("a run hangs up before its exec", redeem(at, box, first["name"], one), "PASS")
        need("the next logs in", redeem(at, box, first["name"], two), "PASS")
        need("and opens its shell", authorize(at, box, first["name"], EXEC), "PASS")
        check("the next run's shell", command_after_the_logout_of(first), "PASS")

    first, one, two = two_runs()
    fields = [it.encode() for it in (first["name"], "tty2", "198.51.100.9", "")]
    late = Exchange(west, box, 1)
    with late.socket:
        late.ask(bytes([1, 1, 1, 1, *map(len, fields)]) + b"".join(fields))
        time.sleep(3)
        need("the shell logs in", redeem(west, box, first["name"], one), "PASS")
        need("its exec", authorize(west, box, first["name"], EXEC), "PASS")
        need("a held password", late.ask(struct.pack(">HHB", len(two), 0, 0) + two.encode())[0], 1)
    need("its exec, sent again", authorize(west, box, first["name"], EXEC), "PASS")
    check("the logged-out shell, behind a late login", command_after_the_logout_of(first), "FAIL")


run(scenario, "--servers", "1")
