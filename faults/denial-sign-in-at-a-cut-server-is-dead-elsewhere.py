#!/usr/bin/env python3
"""During a cut, a command whose first server is in the cut region takes that server's old view as
final, though a connected server is next in its list and the device is in a connected region.
A job that was revoked (not locked) is told "Access was revoked. Sign in again." at every run, a
responder that was revoked cannot lock anybody, and a new key or device is refused. API-6, CORE-2."""

from typing import Any

from api_kit import apply, command, control, mark, new_job, run
from blackbox import Lab
from shells import check


def scenario(lab: Lab) -> None:
    west, east, jobs = lab.server(0), lab.server(2), lab.jobs()
    device, revoked, untouched, victim = lab.device(2), next(jobs), next(jobs), next(jobs)
    responder, responders_key = new_job("soc", admin_rights=["revoke"])
    apply(lab, east, principals=[responder])
    lab.do("cut", lab.regions[0]["name"])
    mark(lab, east, "revoke", principal=revoked["name"], wait=0)
    mark(lab, east, "revoke", principal="soc", wait=0)
    fresh, fresh_key = new_job("fresh", groups=["operator"])
    box = {"name": "new-box", "address": "127.8.0.1", "platform": "ios", "secret": "s" * 20}
    apply(lab, east, principals=[fresh], devices=[{**box, "region": device["region"]}], wait=3)

    def outcome(servers: list[Any], key: str, *args: str) -> tuple[int, str]:
        code, _, err = command(lab, servers, *args, key=key)
        return code, err.strip()[:90] if code else ""

    got = outcome([west, east], untouched["key"], "token", device["name"])
    control("a job with no mark fails over from west to east", got, (0, ""))
    for what, key, args in (
        ("a revoked job's next run", revoked["key"], ("token", device["name"])),
        ("a revoked responder's lock", responders_key, ("lock", "--no-report", victim["name"])),
        ("a key that is newer than the cut", fresh_key, ("token", device["name"])),
        ("a device that is newer than the cut", untouched["key"], ("token", "new-box")),
    ):
        check(f"{what}, west first", outcome([west, east], key, *args), (0, ""))
        control(f"{what}, east first", outcome([east, west], key, *args), (0, ""))


run(scenario, "--servers", "1")
