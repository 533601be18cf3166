#!/usr/bin/env python3
"""All run the new release at level 3, but for one server of 0.3.0 that is down. `upgrade` names it. The
witness's members are then restarted in turn, by the runbook. A member that leads within 5 s of its
start has no list, and its followers never give it theirs. So `upgrade` commits (OPS-4).
With `--control` each restart is followed by 8 s more."""

import sys
import time
from pathlib import Path

from core_kit import leader
from operator_tools import cli, run_earlier, say, stores
from shells import check, need
from upkeep_kit import everything, move_link, restart, settle


def scenario(lab):
    west, down = lab.server(0), lab.server(2, 1)["id"]
    others = [each for each in everything(lab) if each != down]
    move_link(lab.dir, others, Path(lab.program).parent, ".")
    restart(lab, *others)
    need("the new release runs", settle(lab, 120)[0], 0)
    time.sleep(8)
    lab.do("kill", down)
    time.sleep(8)
    dry_run = lambda: cli("upgrade", "--dry-run", "--lab", lab.dir)
    need("upgrade names the server that is down", down in dry_run()[1], True)
    for _ in range(4):
        leading = leader(lab, west, "east-store-0")
        for each in sorted(stores(lab, 2), key=lambda it: it == leading):
            began = time.monotonic()
            restart(lab, each)
            need("status --wait", settle(lab, 120)[0], 0)
            say(
                f"{each} was restarted, and status --wait returned after {time.monotonic() - began:.1f} s"
            )
            time.sleep(8 if "--control" in sys.argv else 0)
        time.sleep(6)
        if dry_run()[0] == 0 or "--control" in sys.argv:
            break
    status, said = cli("upgrade", "--lab", lab.dir)
    say(said)
    check("upgrade names the server that is down", down in said, True)


run_earlier(scenario, "7e2e881", "--servers", "1,1,2")
