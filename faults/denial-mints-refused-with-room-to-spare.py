#!/usr/bin/env python3
"""Mints come at a steady rate that the cluster carries with ease. None may be refused as
`overloaded` beside one bad member (P12), nor around another server's short stall, nor a second
after its long one (P11)."""

import contextlib
import os
import signal
import threading
import time

from core_kit import leader, now, run
from shells import Shell, check, need
from traffic import Api, pid


class Minter:
    """Mints for one device at a fixed rate, over enough connections that a slow reply holds up no other."""

    def __init__(self, lab, server, device, per_s):
        self.refused, self.going = [], True
        credentials = [lab.sign_in(server, job["key"]) for job in lab.jobs()]
        count = 2 * per_s
        links = [Api(lab, server) for _ in range(count)]
        self.threads = [
            threading.Thread(
                target=self.mint,
                args=(link, credentials[n % len(credentials)], device, now() + n / per_s),
                daemon=True,
            )
            for n, link in enumerate(links)
        ]
        for thread in self.threads:
            thread.start()

    def mint(self, link, credential, device, due):
        while self.going:
            time.sleep(max(0, due - now()))
            sent = now()
            status, reply = link.ask("/v1/tokens", {"device": device["name"]}, credential)
            if status == 503 and "overloaded" in str(reply):
                self.refused.append(sent)
            due += 2

    def refused_since(self, moment):
        return sum(sent >= moment for sent in self.refused)


def keep_typing(shell, going):
    while going:
        with contextlib.suppress(OSError):
            shell.run()
        time.sleep(0.05)


def stall(process, seconds, gap):
    """The process runs for a moment after each gap, so that its queues stand and it can say so."""
    until = now() + seconds
    while now() < until:
        os.kill(process, signal.SIGSTOP)
        try:
            time.sleep(gap)
        finally:
            os.kill(process, signal.SIGCONT)
        time.sleep(0.02)


def scenario(lab):
    busy, west, device = lab.server(0), lab.server(0, 1), lab.device(0)
    going = [True]
    for n in range(20):
        shell = Shell(lab, busy, next(lab.jobs()), device, port=f"tty{n}")
        threading.Thread(target=keep_typing, args=(shell, going), daemon=True).start()
    near, far = Minter(lab, west, device, 200), Minter(lab, lab.server(2), device, 100)
    minters = (("its own region", near), ("another", far))
    time.sleep(15)
    began = now()
    time.sleep(5)
    need("control: refusals with no fault", near.refused_since(began) + far.refused_since(began), 0)

    began = now()
    stall(pid(lab, busy["id"]), 2.5, 0.7)
    time.sleep(12)
    for name, minter in minters:
        check(f"a short stall: refused mints of {name}", minter.refused_since(began), 0)

    stall(pid(lab, busy["id"]), 8, 0.7)
    ended = now()
    time.sleep(12)
    for name, minter in minters:
        check(f"after a long one: refused mints of {name}", minter.refused_since(ended + 1), 0)

    for what, fault in (
        ("stalls", lambda bad: stall(pid(lab, bad), 4, 0.3)),
        ("has a slow disk", lambda bad: lab.do("slow-disk", bad, "--sync-ms", "450")),
    ):
        bad, began = leader(lab, west, "west-store-0"), now()
        fault(bad)
        time.sleep(6)
        for name, minter in minters:
            check(f"the leader {what}: refused mints of {name}", minter.refused_since(began), 0)

    going.clear()
    near.going = far.going = False
    for thread in near.threads + far.threads:
        thread.join()


run(scenario, "--servers", "2,1,1", "--wan-rtt", "80ms")
