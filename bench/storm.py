#!/usr/bin/env python3
"""Runs a drill, and shows where the machine's CPU went: by role over time, and by a server's age.

    storm.py run DIR WORKLOAD [the drill's options]
    storm.py show DIR

The drill's lab, report and samples stay in DIR. Threads are sampled on a few servers only.
"""

import json
import os
import re
import subprocess
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

LATCHKEY = os.environ.get("LATCHKEY", str(Path(__file__).resolve().parent.parent / "latchkey"))
TICK_S = 1 / os.sysconf("SC_CLK_TCK")
PAGE_MB = os.sysconf("SC_PAGE_SIZE") / 2**20
CROWD = "west-server"
ROW_S = 5
AGES_S = (0, 5, 15, 30, 60, 1000)
MACHINE = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")

Json = dict[str, Any]


def stat(pid: int) -> list[str]:
    return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()


def name_of(pid: int) -> str | None:
    """None until it has become a JVM."""
    words = Path(f"/proc/{pid}/cmdline").read_text()
    if not words.split("\0")[0].endswith("/java"):
        return None
    if named := re.search(r"latchkey\.lab\.process=([\w-]+)", words):
        return named[1]
    return "keeper" if "lab.Keeper" in words else "load" if "--part" in words else "drill"


def threads_of(pid: int) -> dict[str, float]:
    cpu_s: dict[str, float] = defaultdict(float)
    for thread in Path(f"/proc/{pid}/task").iterdir():
        name = re.sub(r"[-#\d]+$", "", (thread / "comm").read_text().strip())
        cpu_s[name] += int((thread / "schedstat").read_text().split()[0]) / 1e9
    return cpu_s


class Sampler:
    def __init__(self, lab: Path, drill: int):
        self.lab, self.drill = lab, drill
        self.names: dict[int, str | None] = {}
        self.log_sizes: dict[int, int] = {}
        self.strangers: set[int] = set()
        self.open: set[int] = set()

    def pids(self) -> list[int]:
        alive = [int(name) for name in os.listdir("/proc") if name.isdigit()]
        self.strangers &= set(alive)
        return [pid for pid in alive if pid not in self.strangers]

    def is_open(self, pid: int, name: str) -> bool:
        if pid not in self.open and name.startswith(CROWD):
            log = (self.lab / "logs" / f"{name}.log").read_bytes()
            if b" has started" in log[self.log_sizes.setdefault(pid, len(log)) :]:
                self.open.add(pid)
        return pid in self.open

    def process(self, pid: int) -> Json | None:
        fields = stat(pid)
        if self.drill not in (pid, int(fields[1])):
            self.strangers.add(pid)
            return None
        name = self.names[pid] = self.names.get(pid) or name_of(pid)
        if name is None:
            return None
        watched = not name.startswith(CROWD) or re.search(r"-(\d|\d*[02468]0)$", name)
        return {
            "name": name,
            "open": self.is_open(pid, name),
            "cpu_s": (int(fields[11]) + int(fields[12])) * TICK_S,
            "kernel_s": int(fields[12]) * TICK_S,
            "mb": int(fields[21]) * PAGE_MB,
            "threads": threads_of(pid) if watched else {},
        }

    def sample(self) -> Json:
        processes = {}
        for pid in self.pids():
            try:
                if process := self.process(pid):
                    processes[pid] = process
            except (OSError, IndexError):
                pass  # It, or one of its threads, has just ended.
        own = {f"cpu{cpu}" for cpu in os.sched_getaffinity(0)}
        rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
        ticks = zip(*(map(int, row[1:]) for row in rows if row[0] in own))
        machine = {what: sum(column) * TICK_S for what, column in zip(MACHINE, ticks)}
        return {"at": time.time(), "machine": machine, "processes": processes}


def run(folder: Path, arguments: list[str]) -> int:
    folder.mkdir(parents=True, exist_ok=True)
    command = [LATCHKEY, "drill", *arguments, f"--dir={folder}/lab"]
    command.append(f"--report={folder}/report.json")
    with subprocess.Popen(command) as drill, open(folder / "samples.jsonl", "w") as samples:
        sampler = Sampler(folder / "lab", drill.pid)
        while drill.poll() is None:
            print(json.dumps(sampler.sample()), file=samples, flush=True)
            time.sleep(1)
    return drill.returncode


def role_of(process: Json) -> str:
    name = process["name"]
    if name.startswith(CROWD):
        return "open" if process["open"] else "starting"
    if name.startswith("west-store"):
        return "witness"
    return "others" if "-" in name else name


def show_roles(samples: list[Json]) -> None:
    roles = ("starting", "open", "witness", "others", "load", "drill", "keeper")
    kinds = ("system", "idle", "iowait", "steal")
    print("Cores by role, then the machine's\n" + "       s  opened      GB", end="")
    print("".join(f"{it:>9}" for it in roles + kinds))
    seen: dict[str, float] = {}
    used: dict[str, float] = defaultdict(float)
    last = samples[0]
    for sample in samples:
        for pid, process in sample["processes"].items():
            used[role_of(process)] += process["cpu_s"] - seen.get(pid, 0)
            seen[pid] = process["cpu_s"]
        if (span_s := sample["at"] - last["at"]) >= ROW_S:
            now = sample["processes"].values()
            cells = [used[role] for role in roles]
            cells += [sample["machine"][kind] - last["machine"][kind] for kind in kinds]
            print(f"{sample['at'] - samples[0]['at']:8.0f}", end="")
            print(f"{sum(it['open'] for it in now):8}", end="")
            print(f"{sum(it['mb'] for it in now) / 1024:8.1f}", end="")
            print("".join(f"{cell / span_s:9.2f}" for cell in cells))
            used, last = defaultdict(float), sample


def show_ages(samples: list[Json]) -> None:
    """Of the servers that were restarted."""
    first_pids: dict[str, str] = {}
    before: dict[str, tuple[float, Json]] = {}
    opened: dict[str, tuple[float, Json]] = {}
    spans_s: dict[int, float] = defaultdict(float)
    used: dict[str, dict[int, float]] = defaultdict(lambda: defaultdict(float))
    for sample in samples:
        for pid, process in sample["processes"].items():
            if first_pids.setdefault(process["name"], pid) == pid or not process["open"]:
                continue
            opened_at = opened.setdefault(pid, (sample["at"], process))[0]
            if pid in before and process["threads"]:
                then, earlier = before[pid]
                age = max(it for it in AGES_S if it <= then - opened_at)
                spans_s[age] += sample["at"] - then
                for name, cpu_s in process["threads"].items():
                    for row in (name, "all"):
                        used[row][age] += max(0, cpu_s - earlier["threads"].get(name, 0))
            before[pid] = (sample["at"], process)
    for what in ("cpu_s", "kernel_s", "mb") if opened else ():
        mean = sum(it[what] for _, it in opened.values()) / len(opened)
        print(f"When first seen open: {mean:.2f} {what}")
    print("CPU ms a second, from this age" + "".join(f"{age:8}" for age in sorted(spans_s)))
    for name, _ in Counter({name: sum(it.values()) for name, it in used.items()}).most_common(16):
        cells = (1000 * used[name][age] / spans_s[age] for age in sorted(spans_s))
        print(f"  {name:28}" + "".join(f"{cell:8.1f}" for cell in cells))


def main() -> None:
    match sys.argv[1:]:
        case ["run", folder, *arguments] if arguments:
            sys.exit(run(Path(folder).resolve(), arguments))
        case ["show", folder]:
            lines = Path(folder, "samples.jsonl").read_text().splitlines()
            samples = [json.loads(line) for line in lines]
            show_roles(samples)
            show_ages(samples)
        case _:
            sys.exit(__doc__)


if __name__ == "__main__":
    main()
