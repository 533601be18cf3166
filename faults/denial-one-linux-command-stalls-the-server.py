#!/usr/bin/env python3
"""One Linux command within the 8,192 characters takes up to a second to judge. Many at
once, from one login of a role that permits only `show`, make other devices' commands late (DEV-1, P6)."""

import time
from concurrent.futures import ThreadPoolExecutor

from blackbox import authorize
from devices_clients import job_with, logged_in, own_server, program
from shells import check, need, run


AT_ONCE = 64


def scenario(lab):
    server = lab.server(0)
    job = job_with(lab, server, {"permit": "show .*"})
    switch = logged_in(lab, server, job, lab.device(0, "linux"))
    other = job_with(lab, server, {"permit": ".*"})
    router = logged_in(lab, server, other, lab.device(0, "ios"))

    def timed(ask, *args):
        start = time.monotonic()
        try:
            answer = ask(*args)
        except OSError:
            answer = "silence"
        return round(time.monotonic() - start, 2), answer

    def beside(word):
        """The other device's slowest answer, and all of its answers that are no permit."""
        arguments = [(word + " -z ") * 7 + "x;"] * 120
        with ThreadPoolExecutor(AT_ONCE) as pool:
            heavy = [
                pool.submit(
                    timed, program, server, switch, job, "/usr/local/bin/show", f"x{n};", *arguments
                )
                for n in range(AT_ONCE)
            ]
            seen = []
            while len(seen) < 10 or not all(it.done() for it in heavy):
                seen.append(timed(authorize, server, router, other["name"], "show clock"))
                time.sleep(0.05)
        print(
            f"      {word}: the long commands' slowest: {max(it.result() for it in heavy)}; the other device's: {max(seen)}"
        )
        return [it for it in seen if it[0] > 2 or it[1] != "PASS"]

    lab.do("kill", server["id"])
    serves = lambda: authorize(server, router, other["name"], "show clock") == "PASS"
    with own_server(lab, server, "", serves):
        need("control: as long, with no wrapper", beside("match"), [])
        for turn in ("cold", "warm"):
            check(f"late or wrong answers to another device, {turn}", beside("watch"), [])


run(scenario, "--servers", "1")
