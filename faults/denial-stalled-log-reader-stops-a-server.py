#!/usr/bin/env python3
"""Whatever reads a server's output stalls, as journald or a container's log driver may. The next line,
here about a dead member in another region, blocks the server's main loop. It then answers FAIL to every
good command until the pipe is read. With `--control` the pipe has room."""


import contextlib
import os
import sys
import time

from blackbox import Lab
from core_kit import Typist, members, spans
from operator_tools import await_state, say, start_with
from shells import Shell, check, run


def scenario(lab: Lab) -> None:
    west = lab.server(0)
    shell = Shell(lab, west, next(lab.jobs()), lab.device(0), task=1, port="tty1")
    lab.do("kill", west["id"])
    log = lab.dir / "logs" / f"{west['id']}.log"
    log.unlink()
    os.mkfifo(log)
    pipe = os.open(log, os.O_RDWR | os.O_NONBLOCK)
    start_with(lab, west["id"])
    await_state(lab, "current")
    members(lab, west)
    time.sleep(3)
    with contextlib.suppress(BlockingIOError):
        while "--control" not in sys.argv:
            os.write(pipe, b"x")
    typist, zero = Typist(west, shell), time.monotonic()
    lab.do("kill", "central-store-0-1")
    with contextlib.suppress(OSError, KeyError):
        members(lab, west)  # As `latchkey status` does.
    time.sleep(8)
    rows = typist.stop()
    os.read(pipe, 1 << 20)
    say(spans(rows, zero))
    check("good commands that were not permitted", sum(row[1] != "PASS" for row in rows), 0)


run(scenario, "--servers", "1")
