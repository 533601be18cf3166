#!/usr/bin/env python3
"""Only the link between west and east is down. Both reach central, say `current` and save changes. Yet east mints nothing
for a device of west, and answers a final FAIL to a good shell that fails over to it (P11). P7's limit is for a cut region,
and none is cut. With `--control` the link between west and central is cut instead. Found by a model tester."""

import sys
import time

from blackbox import authorize
from shells import Shell, call, check, need, run


def scenario(lab):
    west, east, box, jobs = lab.server(0), lab.server(2), lab.device(0, "nxos"), lab.jobs()
    shell = Shell(lab, west, next(jobs), box, task=1)
    bearer = lab.sign_in(east, next(jobs)["key"])
    mint = lambda: lab.post(east, "/v1/tokens", {"device": box["name"]}, bearer)[0]
    command = lambda: authorize(east, box, shell.user, "configure terminal", port=shell.port)
    need("east serves west's device", (mint(), command()), (200, "PASS"))
    lab.do("cut", "west", "--peer", "central" if "--control" in sys.argv else "east")
    time.sleep(12)
    for server in (west, east):
        need("no region is cut", call(lab, server, "GET", "/v1/status")[1]["state"], "current")
        need("a change is saved", lab.revoke(server, principal=next(jobs)["name"]), "saved")
    check("a mint in east", mint(), 200)
    check("a good command in east", command(), "PASS")


run(scenario, "--servers", "1", "--wan-rtt", "60ms")
