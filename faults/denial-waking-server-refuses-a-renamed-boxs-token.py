#!/usr/bin/env python3
"""Default settings. While a server is paused a box is renamed, or gets a record of its own inside a
network. A good token for it then reaches the server as it wakes. The server names the box by the
old record, and the shard takes that for a misuse: the login gets a final FAIL, and so does its
resend at a healthy server (P11, P12; shells.md says that such a server asks again)."""

import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import traffic
from blackbox import Lab, redeem
from core_kit import status, wait
from shells import change, check, run
from shells_kit import box, subnet


def scenario(lab: Lab) -> None:
    paused, well, jobs = lab.server(0, 0), lab.server(0, 1), lab.jobs()
    for edit, pausing in (
        ("a rename", False),
        ("a new group", True),
        ("a rename", True),
        ("a record inside its network", True),
    ):
        net, job = subnet(), next(jobs)
        old = box(lab, "ios", net + (".0/24" if "network" in edit else ".1"))
        new = {**old, "groups": ["new"]} if "group" in edit else box(lab, "ios", net + ".1")
        change(lab, well, devices=[old])
        wait("the server is current", lambda: status(lab, paused).get("state") == "current")
        pid = traffic.pid(lab, paused["id"])
        try:
            os.kill(pid, signal.SIGSTOP if pausing else 0)
            time.sleep(4)
            gone = [old["name"]] if "rename" in edit else []
            change(lab, well, devices=[new], remove={"devices": gone})
            time.sleep(2)
            minted, session = lab.mint(well, job, new), random.getrandbits(31) + 1
            request = (new, minted["user"], minted["token"], "tty1", "192.0.2.1", session, True)
            with ThreadPoolExecutor() as pool:
                answer = pool.submit(redeem, paused, *request)
                time.sleep(0.3)
                os.kill(pid, signal.SIGCONT)
        finally:
            os.kill(pid, signal.SIGCONT)
        control = "" if pausing and "group" not in edit else "control, "
        what = f"{control}{edit}, {'a' if pausing else 'no'} pause"
        check(f"{what}: a good token at that server", answer.result(), "PASS", "ERROR")
        check(f"{what}: its resend at the other server", redeem(well, *request), "PASS")


run(scenario, "--servers", "2,1,1")
