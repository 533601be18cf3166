#!/usr/bin/env python3
"""A server is retired with SIGTERM, and its region later grows by a shard. No disk and no record is
lost. From then on every search exits 4, and `status --wait` fails, until a server with the retired
id is started (AUD-3, OPS-12, OPS-5). With --control the server is stopped after the growth."""

import os
import re
import signal
import sys
import time

from audit_tools import check, cli, faults, need, run, settled, until, write
from traffic import alive, now, pid, ready
from trail import restart, stores


RETIRED = "west-server-1"


def retire(L):
    os.kill(pid(L, RETIRED), signal.SIGTERM)
    need("the server has stopped", until(lambda: not alive(L, RETIRED), 20))
    time.sleep(8)


def whole(L):
    start = now()
    done = cli(L, "audit", "--event", "account")
    print(f"      audit exits {done.returncode} in {now() - start:.1f} s: {done.stderr.strip()}")
    return done.returncode == 0


def scenario(L):
    control = "--control" in sys.argv
    write(L, "before", 2, server=L.server(0, 1))
    if not control:
        retire(L)
    need("before the growth, a search is whole", whole(L))
    need("before the growth, status --wait passes", settled(L, 60))
    L.do("grow", "west", "--shards", "2")
    if control:
        retire(L)
    time.sleep(15)
    check("after the growth, status --wait passes", settled(L, 20))
    check("after the growth, a search is whole", whole(L))
    print(cli(L, "status").stdout)
    print(
        *re.findall(".*may have lost.*", (L.dir / "logs/west-store-0-0.log").read_text()), sep="\n"
    )
    if faults:
        restart(L, *stores())
        ready(L, L.server(0))
        time.sleep(15)
        check("a restart of the old members clears it", whole(L))


run(scenario, "--servers", "2,1,1")
