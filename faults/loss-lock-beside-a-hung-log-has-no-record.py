#!/usr/bin/env python3
"""A server that cannot reach its region's store members saves a lock, and is then lost with its disk.
The lock is enforced everywhere, but the audit log has no trace of it (P13, AUD-1)."""

import uuid

from audit_tools import check, need, run, until
from traffic import Api, ready
from trail import admin, destroy, search, stores


def trial(L, job, spare, cut):
    server, elsewhere = L.server(0), L.server(1)
    credential = admin(L, server)
    if cut:
        L.do("isolate", *stores(), "--from", "servers")
    token = L.mint(elsewhere, spare, L.device(1))["token"]
    mark = {"kind": "lock", "principal": job["name"], "reason": "leaked " + token}
    Api(L, server).send("/v1/marks", {"request_id": str(uuid.uuid4()), "marks": [mark]}, credential)
    need(
        "the lock is enforced",
        until(lambda: L.post(elsewhere, "/v1/sign-ins", {"key": job["key"]})[0] == 401, 10),
    )
    destroy(L, server["id"])
    if cut:
        L.do("mend", *stores())
    L.do("start", server["id"])
    ready(L, server)
    logs = [
        each for each in L.dir.glob("*-store-*/**/*.log") if token.encode() in each.read_bytes()
    ]
    check(f"the token in its reason is in clear in {logs}", not logs)
    return until(lambda: search(L, event="mark", user=job["name"])[0], 20)


def scenario(L):
    jobs = L.jobs()
    spare = next(jobs)
    need(
        "control: with the members in reach, the lock has its record",
        trial(L, next(jobs), spare, False),
    )
    check("a lock beside a hung log has its record", trial(L, next(jobs), spare, True))


run(scenario, "--servers", "1")
