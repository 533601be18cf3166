#!/usr/bin/env python3
"""Found by a model tester. A region grows. The sender's leader logs a step's fence just after its followers have died,
and dies too. They come back while the region hears no directory, and spend tokens of that step's devices. Then their disks
are lost, and the old leader is overridden. It commits its fence with those tokens unspent, and the new shard keeps them,
since the sender seems to have lost only later entries. They log in again (P1; members.md: "Every unspent token is dead").
With `--control` the leader dies with its followers, and so has no such entry."""

import json
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from blackbox import redeem
from core_kit import leader, wait
from operator_tools import directories, lose, must, say, start_with, state, stores
from shells import change, check, need, run
from shells_kit import box, subnet


def scenario(lab):
    west, job, members = lab.server(0), next(lab.jobs()), stores(lab, 0)
    boxes = [
        box(lab, "ios", f"{net}.{n}", name=f"box-{net}.{n}".replace(".", "-"))
        for net in [subnet() for _ in range(10)]
        for n in range(1, 251)
    ]
    change(lab, west, devices=boxes)
    credential = lab.sign_in(west, job["key"])

    def mint(device):
        return lab.post(west, "/v1/tokens", {"device": device["name"]}, credential)[1]

    def logins(tokens, port):
        def one(pair):
            return redeem(west, pair[0], pair[1]["user"], pair[1]["token"], port=port)

        with ThreadPoolExecutor(16) as pool:
            return [pair for pair, answer in zip(tokens, pool.map(one, tokens)) if answer == "PASS"]

    def send(number, *ids):
        for each in ids:
            os.kill(
                json.loads((lab.dir / "control" / f"{each}.pid.json").read_text())["number"], number
            )

    def log(member):
        return max((lab.dir / member / "data").glob("*.log")).read_bytes().rstrip(b"\0")

    def next_step():
        index, deadline = state(lab, west)["mark_index"], time.monotonic() + 90
        while state(lab, west)["mark_index"] == index:
            need("a step begins", time.monotonic() < deadline, True)
        return time.monotonic()

    def stop_before_a_step():
        """Gives the leader, once it alone has logged a step. Only this timing looks into the logs."""
        for early in (0.1, 0.2, 0.05, 0.3, 0.15) * 2:
            chief = leader(lab, west, "west-store-0")
            rest = [each for each in members if each != chief]
            times = [next_step() for _ in range(2)]
            time.sleep(max(0, times[1] - times[0] - early))
            send(signal.SIGSTOP, *(members if "--control" in sys.argv else rest))
            time.sleep(0.8)
            tail = log(chief)[max(len(log(each)) for each in rest) :]
            if b"west" in tail or "--control" in sys.argv:
                return chief, rest
            send(signal.SIGCONT, *rest)
            time.sleep(1.5)
        raise RuntimeError("set-up: the moment was missed")

    with ThreadPoolExecutor(8) as pool:
        tokens = [pair for pair in zip(boxes, pool.map(mint, boxes)) if "token" in pair[1]]
    need("every device has a token", len(tokens), len(boxes))
    with ThreadPoolExecutor() as pool:
        pool.submit(lab.do, "grow", "west", "--shards", "2", check=False)
        next_step(), next_step()
        lab.do("kill", directories(lab)[0])
        survivor, others = stop_before_a_step()
        lab.do("kill", *members)
        lab.do("cut", "west")
        lab.do("start", *others)
        wait("the followers serve", lambda: sum("token" in mint(it) for it in boxes[:20]) > 5)
        spent = logins(tokens, "tty1")
        say(f"{len(spent)} of {len(tokens)} tokens log in")
        need("most tokens log in", 2 * len(spent) > len(tokens), True)

        lose(lab, *others)
        lab.do("heal", "west")
        lab.do("start", directories(lab)[0], *others)
        start_with(lab, survivor, "--override-floor", "two disks are lost")
        must("status", "--wait", 150, "--lab", lab.dir)
    time.sleep(3)
    again = logins(spent, "tty2")
    check("tokens that log in a second time", len(again), 0)
    need("fresh tokens log in", len(logins([(it, mint(it)) for it in boxes[:20]], "tty3")), 20)


run(scenario, "--servers", "1", "--wan-rtt", "300ms", "--set", "token_lifetime=300s")
