#!/usr/bin/env python3
"""Linux looks a name up before it asks for a password, so anybody who reaches a switch's sshd causes an
exec request with no credential. Each denial is recorded, outside the limit on strangers' records, which
holds for the failed logins of the same callers (AUD-7). Found by a model tester."""

import time

from api_kit import api, control, sign_in
from blackbox import authorize, redeem
from shells import check, need, run


TRIES = 3000


def recorded(lab, device, event, attempt):
    """How many records the attempts leave, and the most that the limit allows in their time."""
    server, began = lab.server(0), time.monotonic()
    need("all are refused", {attempt(f"guess{n}") for n in range(TRIES)}, {"FAIL"})
    periods = int(time.monotonic() - began) // 10 + 2
    time.sleep(3)
    query = f"/v1/audit?limit=10000&event={event}&device={device['name']}"
    return len(api(lab, server, query, None, sign_in(lab, server))[1]["records"]), 200 * periods


def scenario(lab):
    server, device = lab.server(0), lab.device(0, "linux")
    got, most = recorded(
        lab, device, "redeem", lambda name: redeem(server, device, name, "letmein", pap=True)
    )
    control(f"{TRIES} failed logins leave {got} records, of at most {most}", got <= most, True)
    got, most = recorded(
        lab,
        device,
        "authorize",
        lambda name: authorize(server, device, name, ["service=shell", "protocol=ssh"], port="ssh"),
    )
    check(
        f"{TRIES} look-ups of unknown names leave {got} records, of at most {most}",
        got <= most,
        True,
    )


run(scenario, "--servers", "1")
