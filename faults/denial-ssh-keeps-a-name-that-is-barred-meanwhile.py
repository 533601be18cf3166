#!/usr/bin/env python3
"""`latchkey ssh` mints again if the password prompt comes late, but keeps the first token's login name.
If a mark has barred that name meanwhile, the good login is refused. If the new token is refused, ssh
is left to send an empty password. The `ssh` on the PATH is a stub that waits to be let on, and then
prints its name and password. From a model tester's lead."""

import os
import subprocess
import time

from api_kit import command_env, control, mark, run
from blackbox import redeem, seconds_until
from shells import Shell, check, need


STUB = """#!/bin/sh
touch "$0.started"
until [ -e "$0.go" ]; do sleep 0.1; done
"$SSH_ASKPASS" "$2@box's password: " >"$0.password"
echo "$2 $(cat "$0.password")"
"""


def scenario(lab):
    server, device, jobs = lab.server(0), lab.device(0, "eos"), lab.jobs()

    def sent(job, meanwhile):
        stub = lab.dir / job["name"] / "ssh"
        stub.parent.mkdir()
        stub.write_text(STUB)
        stub.chmod(0o755)
        env = command_env(lab, [server], job["key"])
        env["PATH"] = f"{stub.parent}:{os.environ['PATH']}"
        words = ["./latchkey", "ssh", device["name"]]
        with subprocess.Popen(words, env=env, text=True, stdout=subprocess.PIPE) as ssh:
            try:
                waited = seconds_until(stub.with_suffix(".started").exists, 60)
                need("ssh starts", waited is not None, True)
                meanwhile()
                time.sleep(5.5)
            finally:
                stub.with_suffix(".go").touch()
            return ssh.communicate(timeout=60)[0].split()

    for judge, revoked in ((control, False), (check, True)):
        job = next(jobs)
        old = Shell(lab, server, job, device, task=1)
        user, token = sent(job, lambda: revoked and mark(lab, server, "revoke", token=old.id))
        answer = redeem(server, device, user, token, port="ssh")
        judge(f"a late login as {user}, older shell revoked: {revoked}", answer, "PASS")

    job = next(jobs)
    got = sent(job, lambda: mark(lab, server, "lock", principal=job["name"]))
    check("what ssh sends once its user is locked", got, [])


run(scenario, "--servers", "1")
