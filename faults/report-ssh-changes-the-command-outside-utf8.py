#!/usr/bin/env python3
"""With no UTF-8 locale, as under cron, `latchkey ssh DEVICE -- COMMAND` silently turns each byte
outside ASCII into "?", and runs that other command. `--reason` is garbled in the audit log too.
The `ssh` on the PATH is a stub that prints its last argument."""

import json
import os
import subprocess

from api_kit import command, command_env, control, run
from blackbox import Lab
from shells import check


def scenario(lab: Lab) -> None:
    server, device, job = lab.server(0), lab.device(0), next(lab.jobs())
    stub = lab.dir / "bin" / "ssh"
    stub.parent.mkdir()
    stub.write_text('#!/bin/sh\nfor last; do :; done\nprintf %s "$last"\n')
    stub.chmod(0o755)

    def under(locale: dict[str, str], key: str, *args: str) -> tuple[int, str]:
        env = command_env(lab, [server], key)
        env = {name: text for name, text in env.items() if not name.startswith(("LANG", "LC_"))}
        env.update(locale, PATH=f"{stub.parent}:{os.environ['PATH']}")
        words = [word.encode() for word in ("./latchkey", *args)]
        done = subprocess.run(words, env=env, capture_output=True, stdin=subprocess.DEVNULL)
        return done.returncode, done.stdout.decode()

    typed, admin = "description Zürich", lab.facts["admin_key"]
    for judge, locale in ((control, {"LANG": "C.UTF-8"}), (check, {})):
        code, sent = under(locale, job["key"], "ssh", device["name"], "--", typed)
        judge(f"what ssh is given under {locale}", sent if code == 0 else "error", typed, "error")
        code, _ = under(locale, admin, "revoke", "--no-report", "job-1", "--reason", "Zürich")
        found = command(lab, [server], "audit", "--event", "mark", "--json", key=admin)[1]
        reason = json.loads(found.splitlines()[-1])["reason"] if code == 0 else "error"
        judge(f"the reason that is kept under {locale}", reason, "Zürich", "error")


run(scenario, "--servers", "1")
