#!/usr/bin/env python3
"""At 0.3.0 a region grows, and later its first shard is overridden. That costs the second shard nothing. But at the
commit of level 4, however much later, the second shard takes that loss for its own: its unspent tokens die, and
good shells are denied (OPS-4). With `--control` there is no override. Found by a model tester."""

import json
import sys
import time
from pathlib import Path

from blackbox import redeem
from operator_tools import await_state, lose, must, run_earlier, say, start_with, stores
from shells import Shell, check, mark, need
from upkeep_kit import everything, move_link, restart, settle


def scenario(lab):
    west, first, jobs = lab.server(0), stores(lab, 0), lab.jobs()
    job, other, third = next(jobs), next(jobs), next(jobs)
    lab.do("grow", "west", "--shards", "2")
    lab.facts = json.loads((lab.dir / "lab.json").read_text())
    lab.regions = lab.facts["regions"]
    if "--control" not in sys.argv:
        lose(lab, *first)
        start_with(lab, first[0], "--override-floor", "its disks are lost", program=lab.program)
        lab.do("start", *first[1:])
        time.sleep(10)
        await_state(lab, "current", limit=25)
    move_link(lab.dir, everything(lab), Path(lab.program).parent, ".")
    restart(lab, *everything(lab))
    say(settle(lab, 30))
    await_state(lab, "current")
    boxes = [
        it
        for it in lab.facts["devices"]
        if it["region"] == "west" and it["platform"] in ("ios", "iosxr", "nxos", "eos")
    ]
    mark(lab, west, "revoke", principal=third["name"])
    shells = [Shell(lab, west, job, box, task=1) for box in boxes]
    marked = [Shell(lab, west, third, box, task=2, port="tty5") for box in boxes]
    need("the shells work", {it.run() for it in shells + marked}, {"PASS"})
    tokens = [(box, lab.mint(west, other, box)) for box in boxes]
    say([(it["token"][1], it["user"]) for _, it in tokens])
    say(must("upgrade", "--lab", lab.dir))
    time.sleep(8)
    for box, it in tokens:
        answer = redeem(
            west, box, it["user"], it["token"], port="tty3", pap=box["platform"] == "nxos"
        )
        check(f"an unspent token of shard {it['token'][1]} for {box['name']}", answer, "PASS")
    check("good shells that are denied", sum(it.run() != "PASS" for it in shells + marked), 0)
    say([(it["token"][1], it["user"]) for it in (lab.mint(west, job, box) for box in boxes)])


run_earlier(scenario, "7e2e881", "--servers", "1", "--set", "token_lifetime=120s")
