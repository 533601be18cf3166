#!/usr/bin/env python3
"""When a late token is refused, `latchkey ssh` sends ssh SIGTERM and waits. If the caller ignores that signal, so
does ssh, and each waits for the other for good. The `ssh` on the PATH is a stub with a late prompt; OpenSSH
does the same. Found by a model tester."""

import os
import signal
import subprocess

from api_kit import command_env, control, mark, run
from blackbox import seconds_until
from shells import check, need


STUB = """#!/bin/sh
touch "$0.started"
until [ -e "$0.go" ]; do sleep 0.1; done
"$SSH_ASKPASS" "$2@box's password: " >/dev/null
"""


def scenario(lab):
    server, device, jobs = lab.server(0), lab.device(0), lab.jobs()
    for judge, first in ((control, "true"), (check, "trap '' TERM")):
        job = next(jobs)
        stub = lab.dir / job["name"] / "ssh"
        stub.parent.mkdir()
        stub.write_text(STUB)
        stub.chmod(0o755)
        env = command_env(lab, [server], job["key"])
        env["PATH"] = f"{stub.parent}:{os.environ['PATH']}"
        words = ["sh", "-c", f"{first}; exec ./latchkey ssh {device['name']}"]
        ssh = subprocess.Popen(words, env=env, start_new_session=True)
        try:
            waited = seconds_until(stub.with_suffix(".started").exists, 60)
            need("ssh starts", waited is not None, True)
            mark(lab, server, "lock", principal=job["name"], wait=5.5)
            stub.with_suffix(".go").touch()
            ended = seconds_until(lambda: ssh.poll() is not None, 15) is not None
            judge(f"the command ends after `{first}`", ended, True)
        finally:
            if ssh.poll() is None:
                os.killpg(ssh.pid, signal.SIGKILL)
                ssh.wait()


run(scenario, "--servers", "1")
