#!/usr/bin/env python3
"""The ration on marks of one's own credentials is charged for each attempt, also for one that a cut
refuses and for the retry of one that is saved. So a job that has saved no mark at all cannot revoke its
live shell after the heal, and the retry of a saved request gets 429 (CORE-8, API-1). New in 0.4.0.
Found by a model tester."""

import time
from concurrent.futures import ThreadPoolExecutor

from api_kit import api, control, marks, run, sign_in
from blackbox import authorize, redeem, seconds_until
from shells import check, need


def told(answer):
    if answer[0] not in (200, 503, 429):
        print("     ", answer)
    return answer[0]


def scenario(lab):
    server, device, jobs = lab.server(0), lab.device(0), lab.jobs()

    def with_tokens(count, port):
        """A job's sign-in, a request that revokes so many real tokens, and the first one's shell."""
        job = next(jobs)
        credential = sign_in(lab, server, job["key"])
        minted = [
            api(lab, server, "/v1/tokens", {"device": device["name"]}, credential)[1]
            for _ in range(count)
        ]
        need("a login", redeem(server, device, job["name"], minted[0]["token"], port), "PASS")
        body = marks(*({"kind": "revoke", "token": it["id"]} for it in minted))
        return (
            lambda: told(api(lab, server, "/v1/marks", body, credential)),
            lambda: authorize(server, device, job["name"], "show version", port),
        )

    (once, once_runs), (often, often_runs) = with_tokens(50, "tty1"), with_tokens(50, "tty2")
    saved, _ = with_tokens(50, "tty3")
    need("a request is saved", saved(), 200)
    check("the answers to 120 retries of it", {saved() for _ in range(120)}, {200})

    lab.do("cut", "west")
    time.sleep(6)
    need("the cut refuses a revocation", once(), 503)
    with ThreadPoolExecutor(40) as pool:
        print("      120 tries in the cut:", set(pool.map(lambda _: often(), range(120))))
    lab.do("heal", "west")
    control("after one try, it is saved", seconds_until(lambda: once() == 200, 30) is None, False)
    check("after 120 tries, it is saved", often(), 200)
    time.sleep(2.5)
    control("the first job's shell", once_runs(), "FAIL")
    check("the second job's shell", often_runs(), "FAIL")


run(scenario, "--servers", "1")
