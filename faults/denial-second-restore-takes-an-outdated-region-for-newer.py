#!/usr/bin/env python3
"""East is cut off, and knows nothing that the others do not. The directory is restored twice, and
nothing is lost. At the heal east's outdated state is taken for newer: an unlock is undone, a new job
and an edited device are locked, and a new grant is removed (OPS-2, OPS-3). With `--control` the
directory is restored once."""

import sys
import time

from api_kit import key_status, new_job
from operator_tools import (
    await_state,
    cli,
    cut_off_east,
    directories,
    install,
    lose,
    must,
    restore,
    say,
    state,
)
from shells import change, check, mark, need, run, spec


def scenario(lab):
    west, backup, jobs = lab.server(0), lab.dir / "daily.backup", lab.jobs()
    freed = next(jobs)
    mark(lab, west, "lock", principal=freed["name"])
    must("backup", backup, "--lab", lab.dir)
    cut_off_east(lab)
    mark(lab, west, "unlock", principal=freed["name"])
    record, key = new_job("hired", groups=["night"])
    device = spec(lab.device(0), secret="a-newer-secret-for-this-box")
    grant = {
        "name": "night",
        "role": "operator",
        "principal_groups": ["night"],
        "device_groups": ["*"],
    }
    change(lab, west, principals=[record], grants=[grant], devices=[device])
    for _ in range(1 if "--control" in sys.argv else 2):
        before = state(lab, west)["mark_index"]
        lose(lab, *directories(lab)[:2])
        lab.do("kill", "east-directory")
        status, report = restore(lab, backup)
        need(f"the restore ({report})", status, 0)
        install(lab, *directories(lab)[:2])
        await_state(lab, "current", [0, 1], above=before)
    newest = (lab.dir / "restored" / "admin.key").read_text().strip()
    keys = {"the unlocked job": freed["key"], "the new job": key, "the restore's admin": newest}
    for who, it in keys.items():
        need(f"{who} signs in before the heal", key_status(lab, west, it), 200)
    install(lab, "east-directory")
    lab.do("heal", "east")
    await_state(lab, "current", above=before)
    time.sleep(3)
    say(cli("audit", "--event", "restore", "--lab", lab.dir)[1])
    for who, it in keys.items():
        check(f"{who} signs in after the heal", key_status(lab, west, it), 200)
    check("the new grant is there", "night" in must("get", "grants", "--lab", lab.dir), True)
    check(
        "the edited device is locked",
        device["name"] in cli("get", "locks", "--lab", lab.dir)[1],
        False,
    )


run(scenario, "--servers", "1")
