#!/usr/bin/env python3
"""A command whose output cannot be written exits 1, unless it has saved a change. `apply --dry-run`
saves nothing, and its diff is its whole result, but it exits 0. Found by a model tester."""

import subprocess

from api_kit import command_env, control, run
from shells import check


def scenario(lab):
    def exit_of(*args):
        env = command_env(lab, [lab.server(0)], lab.facts["admin_key"])
        with open("/dev/full", "w") as full:
            return subprocess.run(["./latchkey", *args], env=env, stdout=full).returncode

    control("`get roles` onto a full disk exits", exit_of("get", "roles"), 1)
    dry_run = exit_of("apply", "--dry-run", "examples/estate.yaml")
    check("`apply --dry-run` onto a full disk exits", dry_run, 1)


run(scenario, "--servers", "1")
