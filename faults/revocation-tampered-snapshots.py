#!/usr/bin/env python3
"""A shell is revoked between two floods of marks, which reach servers as patches. West's servers
are then killed, and their snapshots deleted, replayed, cut short, spliced or mixed. From its first
answer each must deny every revoked shell and permit a good one (P9). That is done while west is
connected, while it is cut off, and after the directory has been restored. Takes a seed."""

import random
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from blackbox import authorize, check, latchkey, need, run, seconds_until
from shells import Shell, flood, mark

SERVERS = 4
SEED = int(sys.argv[1]) if sys.argv[1:] else random.randrange(1 << 30)
chance = random.Random(SEED)


def read(server):
    while True:
        try:
            return {
                it.name: it.read_bytes() for it in Path(server["snapshot_dir"]).glob("*.snapshot")
            }
        except FileNotFoundError:
            continue  # The server has just deleted an old one.


def write(server, files):
    for file in Path(server["snapshot_dir"]).glob("*.snapshot"):
        file.unlink()
    for name, content in files.items():
        Path(server["snapshot_dir"], name).write_bytes(content)


def tamperings(files, old, neighbours):
    """By name. The neighbour's files have the same names and lengths, and other pages."""
    name = chance.choice([max(files, key=lambda it: len(files[it])), chance.choice(list(files))])
    own, other = files[name], neighbours.get(name) or chance.choice(list(old.values()))
    at = chance.randrange(len(own))
    return {
        "deleted": {},
        "one deleted": {it: files[it] for it in files if it != name},
        "replayed": old,
        "old and new": {**old, **{it: files[it] for it in files if it != name}},
        "cut short": {**files, name: own[:at]},
        "spliced": {**files, name: own[:at] + other[at:]},
        "turned round": {**files, name: own[at:] + own[:at]},
        "old under a new name": {**files, name: chance.choice(list(old.values()))},
    }


def first_answers(server, shells):
    end = time.monotonic() + 60
    while time.monotonic() < end:
        try:
            return [authorize(server, it.device, it.user, "show clock", it.port) for it in shells]
        except ConnectionRefusedError:
            time.sleep(0.02)
    raise RuntimeError(f"set-up: {server['id']} has not opened")


def restart(lab, phase, ways, history, good, revoked):
    servers = lab.regions[0]["servers"]
    lab.do("kill", *(it["id"] for it in servers))
    now = [read(it) for it in servers]
    for n, (server, way) in enumerate(zip(servers, ways)):
        write(server, tamperings(now[n], chance.choice(history), now[n - 1])[way])
    with ThreadPoolExecutor(SERVERS) as pool:
        answers = [pool.submit(first_answers, it, [*revoked, good]) for it in servers]
        lab.do("start", *(it["id"] for it in servers))
    for way, answer in zip(ways, answers):
        check(f"{phase}, {way}", answer.result(), ["FAIL"] * len(revoked) + ["PASS"])
    await_snapshots(lab)


def await_snapshots(lab):
    time.sleep(2.5)
    saved = seconds_until(lambda: all(map(read, lab.regions[0]["servers"])), 30)
    need("every server has a snapshot", saved is None, False)


def restore(lab):
    members = [it["directory"]["id"] for it in lab.regions]
    before = lab.request(lab.server(0), "/v1/status")[1]["mark_index"]
    lab.do("kill", *members)
    config = lab.dir / lab.server(1)["id"] / "config.yaml"
    latchkey("restore", "--config", config, "--out", lab.dir / "restored")
    for member in members:
        shutil.rmtree(lab.dir / member / "data")
        shutil.copytree(lab.dir / "restored" / member / "data", lab.dir / member / "data")
    lab.do("start", *members)

    def is_restored():
        servers = [it for region in lab.regions for it in region["servers"]]
        states = [lab.request(it, "/v1/status")[1] for it in servers]
        return all(it["state"] == "current" and it["mark_index"] > 2 * before for it in states)

    need("the restore has reached every server", seconds_until(is_restored, 90) is None, False)


def scenario(lab):
    print("seed", SEED)
    west, east, jobs = lab.server(0), lab.server(1), lab.jobs()
    flooder, ports = next(jobs), (f"tty{n}" for n in range(100))
    history, revoked = [], []
    good = Shell(lab, west, next(jobs), lab.device(0), port=next(ports))
    await_snapshots(lab)
    for phase in ("connected", "cut", "restored"):
        history.append(read(west))
        if phase == "restored":
            restore(lab)
            revoked.append(good)
            good = Shell(lab, west, next(jobs), lab.device(0), port=next(ports))
        revoked.append(Shell(lab, west, next(jobs), lab.device(0), port=next(ports)))
        need("the shell works", revoked[-1].run(), "PASS")
        flood(lab, east, flooder)
        history.append(read(west))
        mark(lab, east, "revoke", wait=0, token=revoked[-1].id)
        flood(lab, east, flooder)
        await_snapshots(lab)
        check(f"{phase}, before any restart", revoked[-1].run(), "FAIL")
        if phase == "cut":
            lab.do("cut", "west")
            time.sleep(8)
        ways = list(tamperings(read(west), history[0], {}))
        chance.shuffle(ways)
        for first in range(0, len(ways), SERVERS):
            restart(lab, phase, ways[first : first + SERVERS], history, good, revoked)
        lab.do("heal", "west")


run(scenario, "--servers", f"{SERVERS},1,1", "--devices", "3000", "--set", "snapshot_interval=1s")
