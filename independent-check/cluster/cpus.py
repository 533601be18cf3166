"""Samples the CPUs that this process may use, so that a late answer can be set beside them."""

import contextlib
import json
import os
import threading
import time
from collections.abc import Iterator
from pathlib import Path

FILE = "cpus.jsonl"
GAP_S = 0.5


@contextlib.contextmanager
def sampled(folder: Path) -> Iterator[None]:
    over = threading.Event()
    sampler = threading.Thread(target=_sample, args=(folder / FILE, over))
    sampler.start()
    try:
        yield
    finally:
        over.set()
        sampler.join()


def _sample(path: Path, over: threading.Event) -> None:
    with path.open("w", encoding="utf-8") as samples:
        began, before = time.time(), _ticks()
        while not over.wait(GAP_S):
            now, after = time.time(), _ticks()
            *_, idle, io, _, _, stolen = spent = [b - a for a, b in zip(before, after)]
            total = max(1, sum(spent))
            shares = {"busy": (total - idle - io - stolen) / total, "stolen": stolen / total}
            print(json.dumps({"at": now, "late": now - began - GAP_S, **shares}), file=samples)
            began, before = now, after


def _ticks() -> list[int]:
    """User, nice, system, idle, waiting for a disk, interrupts hard and soft, and stolen."""
    rows = {row[0]: row[1:9] for row in map(str.split, Path("/proc/stat").read_text().splitlines())}
    ours = (rows[f"cpu{cpu}"] for cpu in os.sched_getaffinity(0))
    return [sum(map(int, column)) for column in zip(*ours)]
