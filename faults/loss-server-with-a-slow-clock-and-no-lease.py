#!/usr/bin/env python3
"""A server whose clock is behind by more than `audit_retention` starts while its first shard has no
leader, as after a power failure. It acknowledges accounting and dates it by its own clock. The
records count as expired at once, so no second member gets them. After one member's disk is lost, a
search lacks them and names no region (P13, AUD-1, AUD-3). It needs Debian's faketime."""

import glob
import time

from audit_tools import check, copies, need, run, searched, settled, until, write
from traffic import Tac, ready
from trail import destroy, folder, stores


SERVER = "west-server-0"


def clock(offset):
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
    more = ("FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_FORCE_MONOTONIC_FIX=0")
    return ("env", "LD_PRELOAD=" + library, "FAKETIME=" + offset, *more)


def trial(L, tag, offset, forget=False):
    L.do("kill", SERVER)
    for last_time in folder(L, SERVER).glob(".time-*") if forget else ():
        last_time.unlink()
    L.do("isolate", *stores(), "--from", "peers")
    time.sleep(3)
    L.do("start", SERVER, prefix=clock(offset))
    need("the server opens", until(lambda: not Tac(L.server(0), L.device(0)).close(), 60))
    time.sleep(2)
    acked = write(L, tag, 2)
    need(f"it acknowledges {len(acked)} records", acked)
    L.do("kill", SERVER)
    L.do("mend", *stores())
    L.do("start", SERVER)
    ready(L, L.server(0))
    need("with every clock right, the cluster settles", settled(L))
    time.sleep(5)
    print("      copies:", copies(L, acked, [SERVER, *stores()]), searched(L, acked))
    held = copies(L, acked, stores())
    up = max(held, key=held.get)
    destroy(L, up)
    L.do("start", up)
    time.sleep(8)
    need("it settles again", settled(L))
    time.sleep(5)
    print("      copies:", copies(L, acked, [SERVER, *stores()]))
    return len(acked), *searched(L, acked)


def scenario(L):
    need("it has a snapshot", until(lambda: any((L.dir / SERVER / "snapshots").iterdir()), 30))
    time.sleep(5)
    count, lacking, named = trial(L, "behind", "-20m")
    check(f"a search lacks {lacking} of {count} records, and names {named}", lacking == 0)
    count, lacking, named = trial(L, "blank", "-20m", forget=True)
    check(f"with no last group time it lacks {lacking} of {count}, and names {named}", lacking == 0)
    count, lacking, named = trial(L, "control", "+0")
    need(f"control: with a right clock it lacks {lacking} of {count}", lacking == 0)


run(scenario, "--servers", "1", "--set", "audit_retention=10m", "--set", "snapshot_interval=1s")
