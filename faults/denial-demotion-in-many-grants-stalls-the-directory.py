#!/usr/bin/env python3
"""A change gives 500 sites' grants a lesser role, and a help desk has enrolled one of their engineers. For each
grant the server, and then each directory member, looks through all 45,000 devices for a Junos one.
Locks wait behind it for seconds. Found by a model tester."""

import time
from concurrent.futures import ThreadPoolExecutor

from api_kit import (
    PASSWORD,
    api,
    apply,
    control,
    enrolment,
    invite,
    marks,
    new_code_secret,
    new_id,
    new_job,
    run,
    sign_in,
)
from shells import check, need


DEVICES, SITES = 45_000, 500


def device(n):
    return {
        "name": f"d{n}",
        "address": f"127.100.{n // 250}.{n % 250 + 1}",
        "platform": "ios",
        "region": "west",
        "secret": f"a-made-up-secret-{n}",
        "groups": [f"site-{n % SITES}", "role-access", "managed"],
    }


def grants(role, *groups):
    return [
        {"name": f"s{n}", "principal_groups": groups, "device_groups": [f"site-{n}"], "role": role}
        for n in range(SITES)
    ]


def scenario(lab):
    server, other, victim = lab.server(0), lab.server(1), next(lab.jobs())["name"]
    desk, key = new_job("help-desk", admin_rights=["invite"], invite_groups=["noc"])
    apply(
        lab,
        server,
        principals=[desk, {"name": "erin", "kind": "engineer", "groups": ["backbone"]}],
        roles=[
            {"name": "all", "privilege": 15, "rules": [{"permit": ".*"}]},
            {"name": "view", "privilege": 1, "rules": [{"permit": "show .*"}]},
        ],
        grants=grants("all", "noc", "backbone"),
    )
    for first in range(0, DEVICES, 1500):
        apply(lab, server, wait=0, devices=[device(n) for n in range(first, first + 1500)])
    invitation = invite(lab, server, "erin", sign_in(lab, server, key))
    chosen = enrolment(PASSWORD, new_code_secret())
    need("the help desk enrols", api(lab, server, "/v1/enrolments", chosen, invitation)[0], 200)
    time.sleep(3)

    for judge, role in ((control, "all"), (check, "view")):
        body = {"request_id": new_id(), "grants": grants(role, "backbone")}
        admin, slowest, statuses = sign_in(lab, other), 0.0, set()
        with ThreadPoolExecutor() as pool:
            change = pool.submit(api, lab, server, "/v1/changes", body, sign_in(lab, server))
            start = time.monotonic()
            while not change.done() or not statuses:
                began = time.monotonic()
                lock = marks({"kind": "lock", "principal": victim})
                statuses.add(api(lab, other, "/v1/marks", lock, admin)[0])
                slowest = max(slowest, time.monotonic() - began)
                time.sleep(0.1)
        print(
            f"      the change: {time.monotonic() - start:.1f} s; the slowest lock: {slowest:.1f} s"
        )
        got = change.result()[0], statuses, slowest < 1.5
        judge(f"the change to {role}, the locks, and their promptness", got, (200, {200}, True))


run(scenario, "--servers", "1")
