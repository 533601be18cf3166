"""Samples what servers' threads do, to say afterwards why one of them lost its lease."""

import re
import threading
import time
from collections import defaultdict
from datetime import datetime
from pathlib import Path

PERIOD_S = 0.25
BEFORE_S = 2.5
THREADS = ("loop", "VM Thread", "views", "C1 Compiler", "link-background")

# With these flags, each process lists its safepoints in a file beside the lab.
FLAGS = "-Xlog:safepoint:file={folder}/safepoints-%p.log:utctime"


def seconds(stamp: str) -> float:
    return datetime.fromisoformat(re.sub(r"(Z|\+0000)$", "+00:00", stamp)).timestamp()


class Lapses:
    def __init__(self, lab: Path, servers: dict[str, Path]):
        self.lab, self.servers = lab, servers
        self.threads = {
            name: {
                kind: thread / "schedstat"
                for thread in process.glob("task/*")
                for kind in THREADS
                if (thread / "comm").read_text().startswith(kind)
            }
            for name, process in servers.items()
        }
        self.samples: dict[str, list[tuple[float, str, dict]]] = defaultdict(list)
        self.ended = threading.Event()
        threading.Thread(target=self.sample, daemon=True).start()

    def sample(self) -> None:
        while not self.ended.wait(PERIOD_S):
            for name, files in self.threads.items():
                nice = (self.servers[name] / "autogroup").read_text().split()[-1]
                ns = {kind: file.read_text().split()[:2] for kind, file in files.items()}
                self.samples[name].append((time.time(), nice, ns))

    def explain(self, name: str, line: str) -> str:
        """How long each thread ran and waited for a CPU, in ms, around the time of this line."""
        at = seconds(line.split()[0])
        near = [it for it in self.samples[name] if abs(it[0] - at + 1) < BEFORE_S]
        if not near:
            return f"{name}: no samples"
        first, last = near[0][2], near[-1][2]
        threads = (
            "{} {}/{}".format(
                kind[:4], *((int(b) - int(a)) // 10**6 for a, b in zip(ns, last[kind]))
            )
            for kind, ns in first.items()
        )
        return (
            f"{name} at {at - self.samples[name][0][0]:.1f} s, nice {near[0][1]} to {near[-1][1]}:"
            f" {', '.join(threads)}; {self.safepoint(name, at)}; {line.split('refuses. ')[-1][:22]}"
        )

    def safepoint(self, name: str, at: float) -> str:
        log = (self.lab.parent / f"safepoints-{self.servers[name].name}.log").read_text()
        found = re.findall(
            r'\[(\S+)\] Safepoint "(\w+)".*Reaching safepoint: (\d+).*Total: (\d+)', log
        )
        total, reach, kind = max(
            (
                (int(total), int(reach), kind)
                for stamp, kind, reach, total in found
                if abs(seconds(stamp) - at + 1) < BEFORE_S
            ),
            default=(0, 0, "no safepoint"),
        )
        return f"{kind} {total // 10**6} ms, {reach // 10**6} to reach"
