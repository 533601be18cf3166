#!/usr/bin/env python3
"""The last backup is from before `latchkey upgrade`, and no witness answers the restore. The restored
directory is then at level 3, while every other process stays at 4. `status` says "Feature level 4"
and passes, yet a group cannot be locked, and a device secret that every witness knows to be replaced
works again (OPS-3, OPS-12, OPS-13). With `--control` the backup is from just after the commit."""

import sys
import time
from pathlib import Path

from api_kit import new_job
from operator_tools import cli, directories, install, lose, must, run_earlier, say
from shells import Shell, change, check, need, spec
from upkeep_kit import all_stores, everything, move_link, restart, settle


def scenario(lab):
    west, backup, job, box = (
        lab.server(0),
        lab.dir / "daily.backup",
        next(lab.jobs()),
        lab.device(0),
    )
    change(lab, west, principals=[new_job("vendor-1", groups=["vendor"])[0]])
    must("backup", backup, "--lab", lab.dir)
    move_link(lab.dir, everything(lab), Path(lab.program).parent, ".")
    restart(lab, *everything(lab))
    need("the new release runs", settle(lab, 120)[0], 0)
    say(must("upgrade", "--lab", lab.dir))
    if "--control" in sys.argv:
        must("backup", backup, "--lab", lab.dir)
    change(lab, west, devices=[spec(box, secret="the-old-secret-has-leaked")])
    time.sleep(1)

    lose(lab, *directories(lab))
    lab.do("kill", *all_stores(lab))
    spare, out = lab.dir / "spare", lab.dir / "restored"
    must("issue", lab.dir / "topology.yaml", west["id"], "--dir", lab.dir, "--out", spare)
    report = must("restore", backup, "--config", spare / west["id"] / "config.yaml", "--out", out)
    lab.do("start", *all_stores(lab))
    install(lab, *directories(lab))
    status, shown = settle(lab, 90, out / "admin.key")
    need(f"status --wait ({shown})", status, 0)
    time.sleep(5)
    shown = must("status", "--lab", lab.dir)
    say([line for line in shown.splitlines() if "level" in line])
    if "upgrade" in report + shown:
        say(must("upgrade", "--lab", lab.dir))

    status, said = cli("lock", "group:vendor", "--lab", lab.dir)
    say(said)
    check("the exit status of `lock group:vendor`", status, 0)
    minted = lab.mint(west, job, box)
    login = "token" in minted and Shell(lab, west, job, box, must=False, minted=minted).login
    check("a login under the replaced device secret", login, False, "FAIL")
    if status:
        say(must("upgrade", "--lab", lab.dir))
        say(
            f"after another upgrade, the lock exits {cli('lock', 'group:vendor', '--lab', lab.dir)[0]}"
        )


run_earlier(scenario, "7e2e881", "--servers", "1")
