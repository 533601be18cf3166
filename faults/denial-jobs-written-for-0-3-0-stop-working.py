#!/usr/bin/env python3
"""Three things that a job could do by 0.3.0's documents are now refused: closing a line that it has listed, revoking from
cron's locale with a reason that has an umlaut, and unlocking a list of names during a cut when one is not locked."""

import subprocess
import time

from api_kit import command, command_env, control, key_status, mark, run
from shells import check, need


def scenario(lab):
    server, key, jobs = lab.server(0), lab.facts["admin_key"], lab.jobs()

    def exit_of(*args):
        code, out, error = command(lab, [server], *args, key=key)
        if code:
            print("     ", (out + error).strip())
        return code

    for listing, judge in ((["logins", "close", "--dry-run"], control), (["logins"], check)):
        job = next(jobs)
        lab.log_in(server, job, lab.device(0))
        mark(lab, server, "revoke", principal=job["name"])
        need("a listing", exit_of(*listing, "--user", job["name"]), 0)
        judge(
            f"a close after `{' '.join(listing)}`",
            exit_of("logins", "close", "--user", job["name"]),
            0,
        )

    for reason, judge in (("Stoerung", control), ("St\u00f6rung", check)):
        env = {
            k: v
            for k, v in command_env(lab, [server], key).items()
            if not k.startswith(("LC_", "LANG"))
        }
        args = ["./latchkey", "revoke", next(jobs)["name"], "--reason", reason.encode()]
        judge(
            f"a revocation with no locale, for {reason!a}",
            subprocess.run(args, env=env, capture_output=True).returncode,
            0,
        )

    for cut, judge in ((False, control), (True, check)):
        locked, clear = next(jobs), next(jobs)
        mark(lab, server, "lock", principal=locked["name"])
        if cut:
            lab.do("cut", "east")
            time.sleep(5)
        exit_of("unlock", locked["name"], clear["name"])
        time.sleep(1)
        judge(
            f"a sign-in after an unlock of two names (cut: {cut})",
            key_status(lab, server, locked["key"]),
            200,
        )


run(scenario, "--servers", "1")
