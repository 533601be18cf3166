#!/usr/bin/env python3
"""Commands under a name that no principal could have, such as CORP\\rancid, arrive all through a
server's pause. On waking it must answer them and go on running (P11)."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import traffic
from blackbox import authorize, check, need, run

COMMANDS, PAUSE_S = 300, 3.2


def scenario(lab):
    west, device = lab.server(0), lab.device(0)

    def answer():
        try:
            return authorize(west, device, "CORP\\rancid", "show version")
        except OSError:
            return "silence"

    need("control: it is denied", answer(), "FAIL")
    process = traffic.pid(lab, west["id"])
    with ThreadPoolExecutor(COMMANDS) as pool:
        os.kill(process, signal.SIGSTOP)
        try:
            for _ in range(COMMANDS):
                pool.submit(answer)
                time.sleep(PAUSE_S / COMMANDS)
        finally:
            os.kill(process, signal.SIGCONT)
    time.sleep(2)
    check("the answer after the pause", answer(), "FAIL")
    print(*(it for it in open(lab.dir / "logs" / f"{west['id']}.log") if "ERROR" in it))


run(scenario, "--servers", "1")
