#!/usr/bin/env python3
"""Under an open-file limit of 12,000, devices hold 10,000 connections to a server whose API is idle.
Release 0.3.0 takes them all. A command on a further one must be answered (DEV-1), and so must the API.
From a model tester's lead."""

import resource
from collections import Counter

from api_kit import control, run
from blackbox import seconds_until
from shells import check
from traffic import Tac, p_author, words

resource.setrlimit(resource.RLIMIT_NOFILE, (12_000, 12_000))


def scenario(lab):
    server, job = lab.server(0), next(lab.jobs())
    devices = [lab.device(0, platform) for platform in ("ios", "iosxr", "nxos", "eos")]
    held = []

    def answers(count):
        seen = Counter()
        for n in range(count):
            held.append(Tac(server, devices[n % 4]))
            try:
                seen[held[-1].ask(p_author("nobody", words("show version")))[0]] += 1
            except OSError:
                seen["silence"] += 1
        return dict(seen)

    control("the first 4,000", answers(4000), {"FAIL": 4000})
    check("the next 6,000", answers(6000), {"FAIL": 6000})
    minted = seconds_until(lambda: "token" in lab.mint(server, job, devices[0]), 10)
    check("a mint beside them", minted is not None, True)


run(scenario, "--servers", "1")
