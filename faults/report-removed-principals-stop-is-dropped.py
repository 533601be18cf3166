#!/usr/bin/env python3
"""A principal is removed with a shell open. Its stop record is acknowledged and dropped if its name
is abbreviated, or its device awaits a hand-over. The shell stays listed for good (SHELL-3)."""

import hashlib
import secrets
import time

from api_kit import control
from blackbox import Lab
from shells import change, check, mark, run
from shells_kit import box, ended, listing, opened, subnet


def long_named_job(lab: Lab, server: dict) -> dict:
    name = "a-job-whose-name-fills-its-box"
    serial = secrets.token_hex(8)
    key = f"lk_{serial}_{secrets.token_hex(20)}_{name}"
    keys = [{"id": f"key:{serial}:{name}", "hash": hashlib.sha256(key.encode()).hexdigest()}]
    grant = {"name": name, "principal_groups": [name], "device_groups": ["*"], "role": "operator"}
    job = {"name": name, "kind": "job", "groups": [name], "keys": keys}
    change(lab, server, principals=[job], grants=[grant])
    return {"name": name, "key": key}


def scenario(lab: Lab) -> None:
    west, east, jobs = lab.server(0), lab.server(2), lab.jobs()

    def states(device):
        return [row["state"] for row in listing(lab, west, "device=" + device["name"])[0]]

    for judge, job in (control, next(jobs)), (check, long_named_job(lab, west)):
        device = box(lab, "nxos", subnet() + ".1")
        change(lab, west, devices=[device])
        first = opened(lab, west, job, device)
        mark(lab, west, "revoke", token=first.id)
        numbered = opened(lab, west, job, device)
        ended(first)
        change(lab, west, remove={"principals": [job["name"]]})
        ended(numbered)
        judge(f"{numbered.user}: rows after the last stop", states(device), [])

    cases = []
    for judge in control, check:
        job, device = next(jobs), box(lab, "eos", subnet() + ".1", "east")
        change(lab, west, devices=[device])
        cases.append((judge, job, device, opened(lab, east, job, device)))
    lab.do("cut", "east")
    time.sleep(8)
    for judge, job, device, shell in cases:
        change(lab, west, devices=[{**device, "region": "west"}])
        if judge is check:
            change(lab, west, remove={"principals": [job["name"]]})
        shell.server = west
        ended(shell)
    lab.do("heal", "east")
    time.sleep(20)
    for judge, _, device, _ in cases:
        judge(f"removed={judge is check}: rows after the hand-over", states(device), [])


run(scenario, "--servers", "1")
