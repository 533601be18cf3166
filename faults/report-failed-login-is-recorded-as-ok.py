#!/usr/bin/env python3
"""The shard's reply to a login is lost, so the device is told ERROR and opens no shell. The audit log then gains a `redeem` with the outcome `ok` for that token,
and the record of the failure names no token, so nothing ties the two together (AUD-1, OPS-13; known as A31)."""

import contextlib
import time

from audit_tools import check, need, run
from traffic import Tac, p_login, ready
from trail import search, stores


def trial(L, job, lose_reply):
    server, device = L.server(0), L.device(0)
    minted = L.mint(server, job, device)
    with contextlib.closing(Tac(server, device)) as tac:
        if lose_reply:
            L.do("isolate", *stores(), "--from", "servers", "--one-way")
        answer = tac.ask(p_login(minted["user"], minted["token"]))[0]
    if lose_reply:
        L.do("mend", *stores())
        ready(L, server)
    time.sleep(6)
    return answer, [
        r for r in search(L, event="redeem", user=job["name"])[0] if r.get("token") == minted["id"]
    ]


def scenario(L):
    jobs = L.jobs()
    answer, records = trial(L, next(jobs), False)
    need(
        "control: a login that passes is recorded as ok",
        (answer, [r["outcome"] for r in records]) == ("PASS", ["ok"]),
    )
    for _ in range(
        3
    ):  # the lease may lapse before the login is sent, and the shard then refuses it
        answer, records = trial(L, next(jobs), True)
        outcomes = [r["outcome"] for r in records]
        print("      the device heard", answer, "and the token's records are", records)
        if answer != "PASS" and outcomes == ["ok"]:
            break
    check(
        f"the device heard {answer}, and the token's only outcomes are {outcomes}",
        answer == "PASS" or outcomes != ["ok"],
    )


run(scenario, "--servers", "1")
