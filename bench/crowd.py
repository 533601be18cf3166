#!/usr/bin/env python3
"""Measures what one of many lightly loaded servers costs, and what it costs its store members.

One region has all the servers but two, with 45,000 devices and a million marks. A drill gives each
server a few logins a second, with their commands and records, and checks every answer. The servers
are then measured idle. The members' share leaves out what they use with no server at all.
"""

import argparse
import json
import random
import re
import socket
import subprocess
import sys
import tempfile
import time
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

import logins

ROOT = Path(__file__).resolve().parent.parent
START_LIMIT_S = 180
SIGN_IN_S = 25
WARM_UP_S = 20
SETTLE_S = 5


@dataclass
class Use:
    """CPU nanoseconds and wake-ups, by the name of a thread."""

    cpu_ns: Counter[str] = field(default_factory=Counter)
    wake_ups: Counter[str] = field(default_factory=Counter)

    def __sub__(self, earlier: "Use") -> "Use":
        return Use(self.cpu_ns - earlier.cpu_ns, self.wake_ups - earlier.wake_ups)


def figure(pattern: str, file: Path) -> int:
    return int(re.findall(rf"^{pattern}:\s+(\d+)", file.read_text(), re.M)[0])


def use_of(processes: list[Path]) -> Use:
    use = Use()
    for thread in (thread for process in processes for thread in process.glob("task/*")):
        try:
            name = re.sub(r"[-#\d]+$", "", (thread / "comm").read_text().strip())
            use.cpu_ns[name] += int((thread / "schedstat").read_text().split()[0])
            use.wake_ups[name] += figure("voluntary_ctxt_switches", thread / "status")
        except (FileNotFoundError, ProcessLookupError):
            pass  # The thread has just ended.
    return use


def is_open(address: str) -> bool:
    host, port = address.split(":")
    with socket.socket() as probe:
        return probe.connect_ex((host, int(port))) == 0


class Crowd:
    def __init__(self, folder: Path, options: argparse.Namespace):
        self.folder, self.options = folder, options
        self.launcher = options.checkout / "latchkey"
        self.servers = [f"west-server-{number}" for number in range(options.servers)]
        self.members = [f"west-store-{it}-{n}" for it in range(options.shards) for n in range(3)]

    def lab(self, *words: str) -> None:
        command = [self.launcher, "lab", *words, "--dir", self.folder]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def processes(self, ids: list[str]) -> list[Path]:
        files = [self.folder / "control" / f"{name}.pid.json" for name in ids]
        return [Path("/proc", str(json.loads(file.read_text())["number"])) for file in files]

    def start(self) -> None:
        """The servers get a crowd's flags, however few they are."""
        fleet = "--devices 45000 --engineers 7000 --jobs 1200 --shards".split()
        self.lab("up", "--servers", f"{len(self.servers)},1,1", *fleet, str(self.options.shards))
        files = self.options.checkout / "src/main/resources/jvm"
        usual, crowded = (
            re.findall(r"^-.*", (files / f"{role}.options").read_text(), re.M)
            for role in ("server", "crowded")
        )
        file = self.folder / "control" / "plan.json"
        plan = json.loads(file.read_text())
        for launch in (plan["processes"][server] for server in self.servers):
            words = [word for word in launch["command"] if word not in usual + crowded]
            at = words.index("-cp")
            launch["command"] = words[:at] + crowded + self.options.flags.split() + words[at:]
        file.write_text(json.dumps(plan))
        self.lab("kill", *self.servers)
        self.write_marks()
        self.lab("start", *self.servers)
        self.await_servers()

    def write_marks(self) -> None:
        lab = json.loads((self.folder / "lab.json").read_text())
        api = logins.Api(lab, lab["regions"][1]["servers"][0])
        admin = api.sign_in(lab["admin_key"])
        count = self.options.marks
        logins.revoke_unused(api, admin, count, lab["jobs"], lab["devices"], random.Random())

    def await_servers(self) -> None:
        """Returns once their ports are open, and they have had time to write their snapshots."""
        deadline = time.monotonic() + START_LIMIT_S
        for server in json.loads((self.folder / "lab.json").read_text())["regions"][0]["servers"]:
            while not is_open(server["tacacs"]):
                if time.monotonic() > deadline:
                    sys.exit(f"{server['id']} did not open")
                time.sleep(0.2)
        time.sleep(self.options.rest)

    def window(self, *groups: list[str]) -> list[Use]:
        processes = [self.processes(ids) for ids in groups]
        before = [use_of(each) for each in processes]
        time.sleep(self.options.seconds)
        return [use_of(each) - earlier for each, earlier in zip(processes, before)]

    def under_load(self) -> list[Use]:
        workload = json.loads((ROOT / "bench" / "peak.json").read_text())
        workload["fleet"]["standing_marks"] = 0
        workload |= {
            "duration_s": WARM_UP_S + self.options.seconds + 2,
            "warmup_s": WARM_UP_S,
            "region_share": [0.98, 0.01, 0.01],
            "sessions_per_s": self.options.logins * len(self.servers) / 0.98,
            "code_sign_ins_per_s": 0,
            "device_skew": 0,
        }
        file, history = self.folder / "workload.json", self.folder / "load.history"
        file.write_text(json.dumps(workload))
        start_at = int(time.time()) + SIGN_IN_S
        load = [self.launcher, "drill", file, "--cluster", self.folder / "lab.json"]
        load += ["--part", "1/1", "--start-at", str(start_at), "--history", history]
        with subprocess.Popen(load, stdout=sys.stderr) as drill:
            time.sleep(start_at + WARM_UP_S - time.time())
            use = self.window(self.servers, self.members)
        if drill.returncode != 0:
            sys.exit("the load failed")
        check = ["drill", "--check", str(history), "--report", str(self.folder / "report.json")]
        subprocess.run([self.launcher, *check], check=True, stdout=sys.stderr)
        return use

    def report(self, what: str, use: Use, less_ns: int = 0) -> None:
        shares = len(self.servers) * self.options.seconds
        cpu_ms, wake_ups = (use.cpu_ns.total() - less_ns) / 1e6, use.wake_ups.total()
        print(f"{what}: {cpu_ms / shares:.1f} CPU ms and {wake_ups / shares:.0f} wake-ups a second")
        for name, cpu_ns in use.cpu_ns.most_common(self.options.threads):
            print(f"  {name:16}{cpu_ns / 1e6 / shares:6.2f}{use.wake_ups[name] / shares:7.1f}")

    def measure(self) -> None:
        loaded, members_loaded = self.under_load()
        time.sleep(SETTLE_S)
        idle, members_idle = self.window(self.servers, self.members)
        sizes_kb = [figure("Pss", each / "smaps_rollup") for each in self.processes(self.servers)]
        self.lab("kill", *self.servers)
        alone_ns = self.window(self.members)[0].cpu_ns.total()
        self.report("an idle server", idle)
        self.report("its members", members_idle, alone_ns)
        self.report("a loaded server", loaded)
        self.report("its members", members_loaded, alone_ns)
        print(f"a server's memory: {sum(sizes_kb) // len(sizes_kb) >> 10} MB")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=20)
    parser.add_argument("--shards", type=int, default=1)
    parser.add_argument("--marks", type=int, default=1_000_000)
    parser.add_argument("--logins", type=float, default=4.5, help="a second, for each server")
    parser.add_argument("--seconds", type=int, default=10, help="of each window")
    parser.add_argument("--rest", type=int, default=15, help="seconds between start and load")
    parser.add_argument("--threads", type=int, default=0, help="list so many of the busiest")
    parser.add_argument("--flags", default="", help="more JVM flags for the servers")
    parser.add_argument("--checkout", type=Path, default=ROOT, help="the build to measure")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="latchkey-bench-") as name:
        crowd = Crowd(Path(name).resolve(), options)
        try:
            crowd.start()
            crowd.measure()
        finally:
            crowd.lab("down")


if __name__ == "__main__":
    main()
