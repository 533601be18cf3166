#!/usr/bin/env python3
"""A region's last disk backups are from before `latchkey upgrade`. It is restored from them after the commit,
and the other two directory members have restarted meanwhile. The shards begin their new stretch at level 3,
so they have no doubt, and never get one when they reach level 4. A spent token logs in again, and a new login
revives a revoked shell (B1, P6, OPS-10). With `--control` the backups are from just after the commit.
Found by a model tester."""

import shutil
import sys
import time
from pathlib import Path

from blackbox import redeem
from operator_tools import await_state, directories, must, run_earlier, say
from ops_kit import copy_region, processes
from shells import Shell, check, mark, need
from upkeep_kit import everything, move_link, restart, settle


def scenario(lab):
    west, central, job = lab.server(0), lab.server(1), next(lab.jobs())
    ios, nxos, ids = lab.device(0), lab.device(0, "nxos"), processes(lab, 0)
    move_link(lab.dir, everything(lab), Path(lab.program).parent, ".")
    restart(lab, *everything(lab))
    need("the new release runs", settle(lab, 120)[0], 0)
    if "--control" in sys.argv:
        must("upgrade", "--lab", lab.dir)
    minted = lab.mint(west, job, ios)
    copy_region(lab, 0)
    say(must("upgrade", "--lab", lab.dir))
    time.sleep(3)
    need(
        "the token logs in", redeem(west, ios, minted["user"], minted["token"], port="tty1"), "PASS"
    )
    stolen = Shell(lab, west, job, nxos, task=1)
    mark(lab, central, "revoke", token=stolen.id)
    need("the revoked shell is denied at first", stolen.run(), "FAIL")

    lab.do("kill", *ids, "--reboot")
    restart(lab, *directories(lab)[1:])
    for each in ids:
        shutil.rmtree(lab.dir / each)
        shutil.copytree(lab.dir / "copies" / each, lab.dir / each)
    lab.do("start", *ids)
    await_state(lab, "current")
    time.sleep(4)
    again = redeem(west, ios, minted["user"], minted["token"], port="tty2")
    status, shown = settle(lab, 90)
    need(f"status --wait ({shown})", status, 0)
    say([line for line in shown.splitlines() if "level" in line])
    check("the spent token, in a new request", again, "FAIL")
    Shell(lab, west, job, nxos, task=2)
    check("the revoked shell, after a new login", stolen.run(), "FAIL")


run_earlier(scenario, "7e2e881", "--servers", "1", "--set", "token_lifetime=120s")
