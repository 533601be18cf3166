#!/usr/bin/env python3
"""A member deletes no audit file until it has read and rewritten its notes of what the exporters delivered. If one note is damaged, or the disk has no byte left to
write it, audit_retention never runs again, so the disk fills or stays full (AUD-6, AUD-8). The second case needs root, for a small disk of its own."""

import contextlib
import os
import time

from audit_tools import Collector, add_option, check, need, run, settled, until, write
from traffic import own_disk, ready
from trail import folder, line, restart, stores


SERVER = "west-server-0"


def plant(L, member, number):
    """A closed file that is long past the retention, from a server that has no exporter."""
    old = folder(L, member) / f"audit-{number:09d}.jsonl"
    old.write_text(
        "".join(
            line(int(time.time() * 1000) - 86_400_000, n, "west-server-9", f"r{number}", n + 1)
            for n in range(20_000)
        )
    )
    return lambda: not any(folder(L, member).glob(old.name + "*"))


def complaint(L, member):
    return [
        l
        for l in (L.dir / "logs" / f"{member}.log").read_text().splitlines()
        if "Cannot look after" in l
    ][-1:]


def scenario(L):
    sink = Collector(L)
    sink.open()
    add_option(L, SERVER, sink.option)
    restart(L, SERVER)
    ready(L, L.server(0))
    write(L, "r")
    a, b, _ = stores()
    note = folder(L, a) / f"{SERVER}.delivered"
    need("the member has its note", until(note.exists, 20))
    L.do("kill", a)
    gone = plant(L, a, 900)
    L.do("start", a)
    need("control: an expired file is deleted", until(gone, 20))
    settled(L)
    L.do("kill", a)
    gone = plant(L, a, 950)
    note.write_bytes(bytes(64))
    L.do("start", a)
    check("with a damaged note, an expired file is deleted", until(gone, 25))
    print("     ", complaint(L, a), "status --wait:", settled(L, 20))
    if os.geteuid() != 0:
        return
    with own_disk(L, b, L.dir / b / "audit", 32) as disk:
        time.sleep(5)
        L.do("kill", b)
        gone = plant(L, b, 990)
        with contextlib.suppress(OSError), open(disk / "filler", "wb", 0) as f:
            while True:
                f.write(bytes(4096))
        L.do("start", b)
        check("on a disk with no room at all, an expired file is deleted", until(gone, 25))
        print("     ", complaint(L, b))
        (disk / "filler").unlink()
        need("control: with room, it is deleted", until(gone, 20))


run(scenario, "--servers", "1", "--set", "audit_retention=1h")
