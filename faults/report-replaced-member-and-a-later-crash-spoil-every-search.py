#!/usr/bin/env python3
"""A member's disk is lost. Well after that a server of its region crashes, with all its records on the
two other members. Once the member is replaced, every search exits 4 and `status --wait` fails until
that server is started, though nothing is missing (AUD-3, OPS-12). With --control the server is killed
after the member's return."""

import re
import sys
import time

from audit_tools import check, lines_on_disk, run, searched, settled, write
from trail import destroy, stores


SERVER = "west-server-1"


def scenario(L):
    control = "--control" in sys.argv
    acked = write(L, "before", 2, server=L.server(0, 1))
    time.sleep(3)
    sizes = {m: len(lines_on_disk(L, m)) for m in stores()}
    member = min(sizes, key=sizes.get)
    destroy(L, member)
    time.sleep(8)
    if not control:
        L.do("kill", SERVER)
    time.sleep(4)
    L.do("start", member)
    time.sleep(15)
    if control:
        L.do("kill", SERVER)
    time.sleep(5)
    check("status --wait passes", settled(L, 8))
    lacking, named = searched(L, acked)
    check(f"a search lacks {lacking} records, and names {named}", not named)
    for each in stores():
        print(*re.findall(".*may have lost.*", (L.dir / "logs" / f"{each}.log").read_text()))


run(scenario, "--servers", "2,1,1")
