#!/usr/bin/env python3
"""The steps of machines.py, for a west of hundreds of servers that share machines.

The load has machines of its own. Machine 0 fills the cluster, imports and checks. The kit's
layout.json gives the others' numbers, so that a machine which fails "weigh" can be left out:

    {"prefix": "host", "directories": [1, 2, 3], "stores": [[4, 5, 6], [7, 8, 9], [10, 11, 12]],
     "servers": [[13, 14], [15], [16]], "west_servers": 32, "load": [17, 18]}

"play" causes a workload's restart storms, kills of a directory member and imports. Cut regions off
yourself, and give "collect" the times.
"""

import argparse
import contextlib
import json
import math
import os
import random
import re
import secrets
import shutil
import subprocess
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from datetime import datetime
from pathlib import Path
from typing import Any

import logins
import machines
from machines import REGIONS

FIRST_PORTS = {"api": 9000, "tacacs": 10000, "radius": 11000}
TIMES = ("user", "nice", "system", "idle", "disk", "irq", "softirq", "withheld")
STEPS = ("borrowed", "snapshots reach mark index 0", "snapshots reach", "started")
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
CLOCKS_DIFFER_S = 0.15
SAMPLE_S = 0.5
WEIGH_S = 5

Json = dict[str, Any]


class CrowdLayout:
    """Which machine runs each process, and each part of the load."""

    def __init__(self, file: Path) -> None:
        facts = json.loads(file.read_text())
        self.prefix, self.load = facts["prefix"], facts["load"]
        self.machine: dict[str, int] = {}
        self.servers: dict[str, list[Json]] = defaultdict(list)
        for at, region in enumerate(REGIONS):
            self.machine[f"{region}-directory"] = facts["directories"][at]
            for n, number in enumerate(facts["stores"][at]):
                self.machine[f"{region}-store-0-{n}"] = number
            hosts = facts["servers"][at]
            for n in range(facts["west_servers"] if region == "west" else len(hosts)):
                self.machine[f"{region}-server-{n}"] = hosts[n % len(hosts)]
                ports = {kind: first + n // len(hosts) for kind, first in FIRST_PORTS.items()}
                self.servers[region].append(self.place(f"{region}-server-{n}") | ports)

    def place(self, name: str) -> Json:
        return {"host": f"{self.prefix}{self.machine[name]}"}

    def topology(self, west_servers: int | None = None) -> str:
        regions = [
            {
                "name": name,
                "directory": self.place(f"{name}-directory"),
                "shards": [[self.place(f"{name}-store-0-{n}") for n in range(3)]],
                "servers": self.servers[name][: west_servers if name == "west" else None],
            }
            for name in REGIONS
        ]
        return json.dumps({"server_options": {"proxy_senders": ["0.0.0.0/0"]}, "regions": regions})


class CrowdMachine(machines.Machine):
    layout: Any

    def __init__(self, options: argparse.Namespace) -> None:
        self.kit, self.number = options.kit.resolve(), options.number
        self.data, self.work = options.data / "run", options.work
        self.launcher = self.work / "release/latchkey"
        self.layout = CrowdLayout(self.kit / "layout.json")
        self.names = [name for name, at in self.layout.machine.items() if at == self.number]

    def weigh(self) -> None:
        """Keeps every CPU busy, and prints their speed and what the machine's host withholds."""
        before, cpus = cpu_times(), len(os.sched_getaffinity(0))
        with ProcessPoolExecutor(cpus) as pool:
            turns = sum(pool.map(spin, [WEIGH_S] * cpus))
        used = [now - then for now, then in zip(cpu_times(), before)]
        print(f"speed {turns / cpus / WEIGH_S / 1e6:.1f} withheld {used[-1] / sum(used):.0%}")

    def pack(self) -> None:
        """Beforehand, with a rehearsed release in WORK/release: makes the kit's two archives."""
        shutil.rmtree(self.work / "cluster", ignore_errors=True)
        (self.work / "topology.json").write_text(self.layout.topology())
        self.latchkey("init", "topology.json", "--dir", "cluster")
        for names in (["release"], ["cluster", "topology.json"]):
            archive = self.kit / f"{names[0]}.tar.zst"
            subprocess.run(["tar", "-caf", archive, *names], cwd=self.work, check=True)

    def fill(self, workload: str) -> None:
        """On machine 0: adds the fleet. Of the west's servers it needs only the first."""
        facts = json.loads((self.kit / workload).read_text())
        sizes = [f"--{kind}={facts['fleet'][kind]}" for kind in ("devices", "engineers", "jobs")]
        sizes.append("--region-share=" + ",".join(map(str, facts["region_share"])))
        (self.work / "first.json").write_text(self.layout.topology(west_servers=1))
        self.latchkey("lab", "fill", "first.json", "--dir=cluster", *sizes)
        lab = json.loads((self.work / "cluster/lab.json").read_text())
        first = json.dumps(lab["regions"][0]["servers"][0])
        lab["regions"][0]["servers"] = [
            json.loads(first.replace("west-server-0", f"west-server-{n}"))
            | {kind: f"{it['host']}:{it[kind]}" for kind in ("tacacs", "radius")}
            | {"api": f"https://{it['host']}:{it['api']}"}
            for n, it in enumerate(self.layout.servers["west"])
        ]
        (self.work / "cluster/lab.json").write_text(json.dumps(lab))
        shutil.copy(self.work / "cluster/lab.json", self.work / "files")

    def prepare(self, workload: str, seed: str) -> None:
        """Prepares this machine's part of the load. Returns when that is ready."""
        if self.number not in self.layout.load:
            return
        self.copy(0, "lab.json", "lab.json")
        part = f"{self.layout.load.index(self.number) + 1}/{len(self.layout.load)}"
        (self.work / "start").write_text("")
        (self.work / "load.log").write_text("")
        drill = f"{self.launcher} drill {self.kit / workload} --seed {seed} --cluster lab.json"
        drill += f" --part {part} --history files/history"
        self.launch("load", "bash", "-c", f"exec {drill} < <(timeout 1200 tail -f start)")
        while self.pid_of("load") and "ready" not in (self.work / "load.log").read_text():
            time.sleep(0.5)
        print((self.work / "load.log").read_text()[-400:], end="")

    def play(self, unix_time: str, workload: str) -> None:
        """Starts the load at a Unix time, causes its faults, and samples until it ends."""
        facts, start = json.loads((self.kit / workload).read_text()), float(unix_time)
        with open(self.work / "start", "a") as out:
            print(start, file=out)
        (self.work / "files/faults").write_text("")
        threading.Thread(target=self.sample, args=(start, facts["duration_s"])).start()
        crowd = [name for name in self.names if name.startswith("west-server")]
        # A lab copies the snapshots that it replays at this moment too.
        sleep_until(start + 0.8 * min(facts["warmup_s"], facts["faults"][0]["at_s"]))
        for name in crowd:
            link_all(self.data / name / "snapshots", self.data / name / "replayed")
        for number, fault in enumerate(facts["faults"]):
            directory = f"{REGIONS[fault['region']]}-directory"
            if fault["do"] == "restart_storm" and crowd:
                self.hit(number, fault, start, crowd)
            elif fault["do"] == "kill" and fault["role"] == "directory" and directory in self.names:
                self.hit(number, fault, start, [directory])
            elif fault["do"] == "import" and self.number == 0:
                self.import_devices(number, fault, start)

    def flood(self, count: str) -> None:
        """On machine 0: revokes so many tokens that were never issued, through three servers.

        A drill's own flood also hits live logins, and then probes each of them on every server.
        """
        lab = json.loads((self.work / "cluster/lab.json").read_text())
        owners, devices = lab["engineers"] + lab["jobs"], lab["devices"]
        batches = iter(range(int(count) // logins.MARKS_PER_REQUEST))

        def mark() -> Json:
            names = (random.choice(owners)["name"], random.choice(devices)["name"])
            return {"kind": "revoke", "token": ":".join(("token", secrets.token_hex(8), *names))}

        def write(server: Json) -> int:
            api, retries = logins.Api(lab, server), 0
            admin = api.sign_in(lab["admin_key"])
            for _ in batches:
                marks = [mark() for _ in range(logins.MARKS_PER_REQUEST)]
                body = {"request_id": secrets.token_hex(16), "marks": marks}
                while True:
                    try:
                        api.post("/v1/marks", body, admin)
                        break
                    except RuntimeError as refusal:
                        if not re.search("overloaded|unknown_outcome", str(refusal)):
                            raise
                        retries += 1
            return retries

        began = time.time()
        with ThreadPoolExecutor() as pool:
            retries = sum(pool.map(write, lab["regions"][1]["servers"][:3]))
        print(f"{count} marks from {began:.1f} took {time.time() - began:.1f} s, {retries} retries")

    def collect(self, folder: str, *cut: str) -> None:
        """On machine 0: collects the histories and faults. Give a cut of the west's four times."""
        (self.work / folder).mkdir(exist_ok=True)
        with ThreadPoolExecutor(4) as pool:
            jobs = [(at, "history", f"{folder}/{at}.history") for at in self.layout.load]
            list(pool.map(lambda job: self.copy(*job), jobs))
        parts = defaultdict(list)
        for machine in {0, *self.layout.machine.values()}:
            for fault in json_lines(self.copy(machine, "faults", "faults")):
                parts[fault.pop("number")].append(fault)
        faults = [machines.span(it, CLOCKS_DIFFER_S) for it in parts.values()]
        for fault in faults:
            fault["undo"] = max(fault["undo"], fault["applied"])
            fault["undone"] = max(fault["undone"], fault["undo"])
            if not fault["processes"]:
                del fault["processes"]
        if cut:
            times = dict(zip(("begin", "applied", "undo", "undone"), map(float, cut)))
            faults.append({"do": "cut_region", "region": 0, **times})
        (self.work / folder / "faults.json").write_text(json.dumps(faults))

    def table(self, folder: str) -> None:
        """Prints where each storm's time went, from FOLDER/NUMBER, a copy of each WORK."""
        crowd = {at for name, at in self.layout.machine.items() if name.startswith("west-server")}
        works = {at: Path(folder, str(at)) for at in crowd}
        storms: dict[int, list[tuple[int, str, Json]]] = defaultdict(list)
        for at in crowd:
            for fault in json_lines(works[at] / "files/faults"):
                storms[fault["number"]] += [(at, name, fault) for name in fault["processes"]]
        for starts in storms.values():
            killed = min(fault["begin"] for _, _, fault in starts)
            steps = {
                (at, name): steps_of(works[at] / f"{name}.log", fault["undo"], killed)
                for at, name, fault in starts
            }
            print(f"Seconds from the kill at {killed:.1f}: first, half, 90%, last")
            for step in STEPS:
                times = sorted(it[step] for it in steps.values() if step in it)
                print(f"  {step:29}{len(times):5} ", *(f"{it:5.2f}" for it in spread(times)))
            opened = sorted((it.get("started", math.inf), at) for (at, _), it in steps.items())
            last = Counter(at for _, at in opened[len(opened) * 9 // 10 :])
            print("  the last tenth, by machine:", last.most_common())
            self.usage(folder, killed, killed + spread([seconds for seconds, _ in opened])[2])

    def usage(self, folder: str, begin: str | float, end: str | float) -> None:
        """Prints what each kind of machine did between two Unix times. FOLDER is as for table."""
        groups = defaultdict(set, load=set(self.layout.load))
        for name, at in self.layout.machine.items():
            groups[name if name.startswith("west-store") else name.rstrip("-0123456789")].add(at)
        for group, numbers in sorted(groups.items()):
            works = [Path(folder, str(number)) for number in numbers]
            print(f"  {group:18}", usage_of(works, float(begin), float(end)))

    def hit(self, number: int, fault: Json, start: float, names: list[str]) -> None:
        sleep_until(start + fault["at_s"])
        times = {"begin": time.time()}
        self.kill(names)
        times["applied"] = time.time()
        for name in names:
            draw, snapshots = random.random(), self.data / name / "snapshots"
            if draw < fault.get("delete_share", 0):
                shutil.rmtree(snapshots)
                snapshots.mkdir()
            elif draw < fault.get("delete_share", 0) + fault.get("replay_share", 0):
                link_all(self.data / name / "replayed", snapshots)
        sleep_until(times["begin"] + fault.get("for_s", 0))
        times["undo"] = time.time()
        for name in names:
            config = self.data / name / "config.yaml"
            self.launch(name, self.launcher, name.split("-")[1], "--config", config)
        self.note_fault(number, fault, names, times | {"undone": time.time()})

    def import_devices(self, number: int, fault: Json, start: float) -> None:
        region = REGIONS[fault["region"]]
        rows = [
            f"imported-{n},127.{128 + n // 65000}.{n % 65000 // 254}.{n % 254 + 1},ios,{region},"
            f"{secrets.token_urlsafe(24)}\n"
            for n in range(fault["count"])
        ]
        (self.work / "import.csv").write_text(
            "name,address,platform,region,secret\n" + "".join(rows)
        )
        sleep_until(start + fault["at_s"])
        begin = time.time()
        apply = [str(self.launcher), "apply", "import.csv", "--lab=cluster", f"--region={region}"]
        subprocess.run(apply, cwd=self.work, check=True, stdout=subprocess.DEVNULL)
        ends = dict.fromkeys(("applied", "undo", "undone"), time.time())
        self.note_fault(number, fault, [], {"begin": begin, **ends})

    def note_fault(self, number: int, fault: Json, names: list[str], times: Json) -> None:
        self.note(number=number, do=fault["do"], region=fault["region"], processes=names, **times)

    def sample(self, start: float, seconds: float) -> None:
        with (
            open(self.work / "usage", "w", buffering=1) as out,
            open(self.work / "drops", "w", buffering=1) as drops,
        ):
            while time.time() < start + seconds:
                print(json.dumps([time.time(), *dropped()]), file=drops)
                cpu_s = 0.0
                for name in [*self.names, "load"]:
                    with contextlib.suppress(OSError, ValueError):  # It is being restarted.
                        cpu_s += (
                            sum(map(int, machines.stat(self.pid_of(name) or 0)[11:13]))
                            / TICKS_PER_S
                        )
                print(json.dumps([time.time(), cpu_s, *traffic(), *cpu_times()]), file=out)
                time.sleep(SAMPLE_S)


def spin(seconds: float) -> int:
    turns, end = 0, time.monotonic() + seconds
    while time.monotonic() < end:
        turns += 1
    return turns


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def link_all(folder: Path, copy: Path) -> None:
    shutil.rmtree(copy, ignore_errors=True)
    copy.mkdir()
    for file in folder.iterdir():
        if file.name != "draft":
            with contextlib.suppress(FileNotFoundError):
                os.link(file, copy / file.name)


def json_lines(file: Path) -> list[Any]:
    return [json.loads(line) for line in file.read_text().splitlines()]


def cpu_times() -> list[int]:
    return [int(it) for it in Path("/proc/stat").read_text().split()[1 : 1 + len(TIMES)]]


def interfaces() -> list[list[int]]:
    rows = [line.split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    return [list(map(int, numbers.split())) for name, numbers in rows if name.strip() != "lo"]


def traffic() -> list[int]:
    """The bytes that the busiest interface has received, and sent."""
    return [max((it[column] for it in interfaces()), default=0) for column in (0, 8)]


def dropped() -> list[int]:
    """Packets that interfaces dropped, in and out; full UDP buffers, in and out; TCP's resends."""
    rows = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines()]
    counts = {
        names[0] + name: number
        for names, numbers in zip(rows[::2], rows[1::2])
        for name, number in zip(names, numbers)
    }
    wanted = ("Udp:RcvbufErrors", "Udp:SndbufErrors", "Tcp:RetransSegs")
    by_interfaces = [sum(it[column] for it in interfaces()) for column in (3, 11)]
    return by_interfaces + [int(counts[name]) for name in wanted]


def steps_of(log: Path, launched: float, zero: float) -> dict[str, float]:
    """When the process that was launched at that time first logged each step of its start."""
    steps: dict[str, float] = {}
    for line in log.read_text().splitlines():
        if line[:2] == "20" and (moment := time_of(line)) > launched:
            for step in STEPS:
                if step in line:
                    steps.setdefault(step, moment - zero)
            if "started" in steps:
                break
    return steps


def time_of(line: str) -> float:
    return datetime.fromisoformat(line.split()[0].replace("Z", "+00:00")).timestamp()


def spread(times: list[float]) -> list[float]:
    return [times[round(share * (len(times) - 1))] for share in (0, 0.5, 0.9, 1)] if times else []


def usage_of(works: list[Path], begin: float, end: float) -> str:
    """Latchkey's own cores are right only if no process ended in between."""
    sums = [0.0] * (4 + len(TIMES))
    for work in works:
        rows = json_lines(work / "usage")
        first, last = (min((abs(row[0] - at), row) for row in rows)[1] for at in (begin, end))
        sums = [total + now - then for total, now, then in zip(sums, last, first)]
    shares = {kind: ticks / max(1, sum(sums[4:])) for kind, ticks in zip(TIMES, sums[4:])}
    shares["user"] += shares.pop("nice")
    shares["system"] += shares.pop("irq") + shares.pop("softirq")
    times = " ".join(f"{kind} {share:3.0%}" for kind, share in shares.items())
    own = f", Latchkey {sums[1] * len(works) / sums[0]:.1f} cores" if sums[1] > 0 else ""
    return f"{times}, received {sums[2] / 1e6:.0f} MB, sent {sums[3] / 1e6:.0f}{own}"


if __name__ == "__main__":
    machines.main(
        CrowdMachine, "weigh pack install fill prepare play flood collect table usage stop", __doc__
    )
