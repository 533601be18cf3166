#!/usr/bin/env python3
"""Shows whether any process keeps something for each command, user or device that it has seen.

    faults/soak-every-heap-ends-level.py [--minutes 30] [--remove]

Each second brings jobs and devices that have never asked before, under a new role and a new grant.
A process may keep something for each of those, so in the second half they come round again.
No command comes twice. Lifetimes are short, so that logins are dropped within the run. Every answer
is checked. The jobs and devices are all applied first. With --remove they are added and removed as
the run goes, which shows what a removed name costs for good, and so fails.

It prints each process's live heap as it goes, and then the classes that grew in the second half.
It exits 1 if an answer was wrong, or if a heap grew by over 2 MB in that half.
"""

import argparse
import collections
import contextlib
import hashlib
import itertools
import os
import random
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import blackbox as bb
from clients import radius, tacacs
from traffic import Api, Tac, change, p_account, p_author, p_login, pid, ready

SETTINGS = {
    "staleness_ceiling": "60s",
    "sign_in_lifetime": "60s",
    "token_lifetime": "30s",
    "login_lifetime": "60s",
    "remembered_shells": "1000",
}
PLATFORMS = ("ios", "nxos", "eos", "ios")
JOBS, DEVICES, SHELLS, COMMANDS, WAVES_KEPT = 10, 12, 36, 40, 20
LEVEL_MB, AUDIT_FILE_MIB = 2, 4
tally = collections.Counter()


def judge(what, got, wanted):
    tally[what if got == wanted else f"WRONG {what}: {got}"] += 1
    return got == wanted


class Wave:
    """What comes in one second, and later leaves together."""

    def __init__(self, lab, number):
        self.lab, self.name = lab, f"wave-{number}"
        self.keys = {}
        for name in (f"{self.name}-job-{n}" for n in range(JOBS)):
            self.keys[name] = f"lk_{random.getrandbits(64) | 1:016x}_{os.urandom(20).hex()}_{name}"
        self.devices = [self.device(number * DEVICES + n) for n in range(DEVICES)]

    def device(self, n):
        return {
            "name": f"box-{n}",
            "address": f"127.{64 + n // 62500}.{n // 250 % 250}.{n % 250 + 1}",
            "platform": PLATFORMS[n % len(PLATFORMS)],
            "region": self.lab.regions[n % 3]["name"],
            "groups": [self.name],
            "secret": os.urandom(12).hex(),
        }

    def estate(self):
        jobs = [
            {"name": name, "kind": "job", "groups": [self.name], "keys": [stored(key)]}
            for name, key in self.keys.items()
        ]
        return {"principals": jobs, "devices": self.devices}

    def records(self, with_estate):
        rules = [{"deny": "reload .*"}, {"deny": f"clear {self.name} .*"}, {"permit": ".*"}]
        mine = [self.name]
        return {
            **(self.estate() if with_estate else {}),
            "roles": [{"name": self.name, "privilege": 15, "rules": rules}],
            "grants": [
                {
                    "name": self.name,
                    "role": self.name,
                    "principal_groups": mine,
                    "device_groups": mine,
                }
            ],
        }

    def names(self, with_estate):
        return {
            kind: [r["name"] for r in records]
            for kind, records in self.records(with_estate).items()
        }

    def work(self, apis):
        credentials = {
            name: apis[0].ask("/v1/sign-ins", {"key": key})[1].get("credential")
            for name, key in self.keys.items()
        }
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(lambda region: self.work_in(region, apis, credentials), range(3)))

    def work_in(self, region, apis, credentials):
        for n in range(region, SHELLS, 3):
            job, device = random.choice(list(credentials)), self.devices[n % DEVICES]
            status, minted = apis[region].ask(
                "/v1/tokens", {"device": device["name"]}, credentials[job]
            )
            if judge("mint", minted.get("code", status), 200):
                session = over_radius if n % DEVICES == 3 else over_tacacs
                session(self.lab.server(region), device, minted, str(n))


def stored(key):
    _, serial, _, name = key.split("_", 3)
    return {"id": f"key:{serial}:{name}", "hash": hashlib.sha256(key.encode()).hexdigest()}


def over_tacacs(server, device, minted, port):
    user, task = minted["user"], [f"task_id={random.getrandbits(30)}", "service=shell"]
    with contextlib.closing(Tac(server, device)) as tac:
        if not judge("login", tac.ask(p_login(user, minted["token"], port))[0], "PASS"):
            return
        judge("record", tac.ask(p_account(user, task, tacacs.START, port))[0], "SUCCESS")
        lines = [f"show ip route vrf {os.urandom(8).hex()}" for _ in range(COMMANDS - 1)]
        lines = [bb.words(line) for line in (*lines, f"reload in {random.getrandbits(30)}")]
        *permits, denial = tac.ask(*(p_author(user, line, port) for line in lines))
        judge("denial", denial, "FAIL")
        for got in permits:
            judge("command", got, "PASS")
        for got in tac.ask(*(p_account(user, line, port=port) for line in lines)):
            judge("record", got, "SUCCESS")
        if random.random() < 0.8:  # the other stop records are lost
            judge("record", tac.ask(p_account(user, task, port=port))[0], "SUCCESS")


def over_radius(server, device, minted, port):
    box = bb.hostport(server["radius"]), device["address"], device["secret"]
    who, session = tacacs.Who(minted["user"], port, bb.HOME), os.urandom(6).hex()
    code = radius.log_in(*box, who, minted["token"], os.urandom(16), False)[0]
    if judge("RADIUS login", code, radius.ACCEPT):
        times = {"start": time.time(), "stop": time.time()}
        for op in times:
            judge(
                "record",
                radius.account(*box, who, op, session, times, False),
                radius.ACCOUNTING_RESPONSE,
            )


def live_bytes(lab, process):
    """By class. It causes a full collection."""
    number = pid(lab, process)
    jcmd = Path(os.readlink(f"/proc/{number}/exe")).with_name("jcmd")
    text = subprocess.check_output([jcmd, str(number), "GC.class_histogram"], text=True)
    rows = re.findall(r"(?m)^ *\d+: +\d+ +(\d+) +(\S+)", text)
    return collections.Counter(
        {name: int(size) for size, name in rows if "FillerElement" not in name}
    )


def rotate_often(lab):
    """A server holds its live audit file in memory, compressed. A lab's would swing by 3 MB."""
    servers = [server["id"] for region in lab.regions for server in region["servers"]]
    lab.do("kill", *servers)
    for server in servers:
        config = lab.dir / server / "config.yaml"
        text, found = re.subn(r"(?<=audit_file_mib: )\d+", str(AUDIT_FILE_MIB), config.read_text())
        bb.need("the audit file's size is set once", found, 1)
        config.write_text(text)
    lab.do("start", *servers)
    await_servers(lab)


def await_servers(lab):
    """On few CPUs the set-up can cost them their leases."""
    for server in map(lab.server, range(3)):
        bb.need("a server is ready", ready(lab, server, 120) is not None, True)


def soak(lab, minutes, removes):
    processes = [
        p["id"] for r in lab.regions for p in (r["directory"], *r["stores"], *r["servers"])
    ]
    apis, waves, seen, heaps = [], collections.deque(), collections.deque(), []
    coming = [Wave(lab, number) for number in range(int(minutes * 60) + 60)]
    for at in range(0, 0 if removes else len(coming), 200):
        parts = [wave.estate() for wave in coming[at : at + 200]]
        estate = {kind: [record for part in parts for record in part[kind]] for kind in parts[0]}
        bb.need("the estate", change(lab, **estate)[0], 200)
        await_servers(lab)
    print("minute", *processes)
    began = time.monotonic()
    for number in itertools.count():
        if removes or len(heaps) < 5:
            seen.append(coming[number])
        else:
            seen.rotate(-1)
        waves.append(wave := seen[-1])
        leaving = waves.popleft().names(removes) if len(waves) > WAVES_KEPT else {}
        status, reply = change(lab, lab.server(number % 3), **wave.records(removes), remove=leaving)
        bb.need(f"a change: {reply}", status, 200)
        if len(waves) > 4:  # every server has had this one for 2 s
            try:
                apis = apis or [Api(lab, lab.server(r)) for r in range(3)]
                waves[-5].work(apis)
            except OSError as error:
                tally[f"WRONG {error!r}"] += 1
                apis = []
        time.sleep(max(0.5, began + number + 1 - time.monotonic()))
        if (minute := (time.monotonic() - began) / 60) >= minutes * (len(heaps) + 1) / 10:
            with ThreadPoolExecutor(2) as pool:
                heaps.append(list(pool.map(lambda process: live_bytes(lab, process), processes)))
            print(
                f"{minute:.0f}",
                *(f"{h.total() / 1e6:.1f}" for h in heaps[-1]),
                dict(tally),
                flush=True,
            )
            time.sleep(3)  # for leases and leaders that the collections cost
            if len(heaps) == 10:
                break
    print(f"{number + 1} changes, {len(seen) * JOBS} jobs, {len(seen) * DEVICES} devices")
    for process, half, end in zip(processes, heaps[4], heaps[9]):
        grown = [(name, size // 1000) for name, size in (end - half).most_common(12)]
        print(process, "grew, in KB:", grown)
        bb.expect(f"{process} is level", end.total() - half.total() <= LEVEL_MB * 1e6, True)
    bb.expect("wrong answers", [what for what in tally if what.startswith("WRONG")], [])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--minutes", type=float, default=30)
    parser.add_argument("--remove", action="store_true")
    options = parser.parse_args()
    with bb.Lab("--servers", 1, *(f"--set={k}={v}" for k, v in SETTINGS.items())) as running:
        rotate_often(running)
        soak(running, options.minutes, options.remove)
    bb.finish()
