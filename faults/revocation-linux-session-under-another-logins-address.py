#!/usr/bin/env python3
"""Default settings, no fault, no record lost or late. On Linux a user has two logins, from two
addresses. A further session of the first (tmux, su) is recorded under the second's address, as
pam_tacplus does with `unknown` for a console login and for any session with no remote host. When
the first login's own session ends, the login is forgotten. Its revocation then bars nothing, and
its remaining shell runs commands (P6, SHELL-1, DEV-8)."""

import time

from blackbox import Lab, authorize, redeem
from shells import START, STOP, account, change, check, mark, need, run
from shells_kit import box, listing, subnet


def log_in(lab: Lab, server: dict, job: dict, device: dict, remote: str) -> dict:
    minted = lab.mint(server, job, device)
    got = redeem(server, device, minted["user"], minted["token"], "ssh", remote, pap=True)
    need("a login", got, "PASS")
    return minted


def scenario(lab: Lab) -> None:
    west, jobs = lab.server(0), lab.jobs()
    for what, recorded in (
        ("control, recorded under its own login's address", "192.0.2.1"),
        ("control, recorded under a third address", "192.0.2.3"),
        ("recorded under the other login's address", "unknown"),
    ):
        job, device = next(jobs), box(lab, "linux", subnet() + ".1")
        user, began = job["name"], f"start_time={int(time.time())}"
        change(lab, west, devices=[device])

        def record(flag: int, task: int, remote: str) -> None:
            times = [began] + [f"stop_time={int(time.time())}"] * (flag == STOP)
            account(
                west, device, user, flag, [f"task_id={task}", "service=shell", *times], "0", remote
            )

        log_in(lab, west, job, device, "unknown")
        record(START, 1, "unknown")
        stolen = log_in(lab, west, job, device, "192.0.2.1")
        record(START, 2, "192.0.2.1")
        record(START, 3, recorded)
        record(STOP, 2, "192.0.2.1")
        rows, _ = listing(lab, west, "device=" + device["name"])
        print(
            "      listed:",
            [(row["line"].get("remote_address"), row.get("shells")) for row in rows],
        )
        mark(lab, west, "revoke", token=stolen["id"])
        got = authorize(west, device, user, "/usr/bin/id", port="0", remote=recorded)
        check(f"{what}: the revoked login's remaining shell", got, "FAIL")


run(scenario, "--servers", "1")
