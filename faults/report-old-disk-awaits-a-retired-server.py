#!/usr/bin/env python3
"""A server is retired as the runbook says, with SIGTERM. Later one member's machine is replaced, and later
still another member is restored from a backup that is older than the retirement. `status --wait` passes
between the steps, and no record is lost. From then on every search exits 4 and `status --wait` fails,
for good, since that member waits for the retired server (AUD-3, OPS-7, OPS-12). With --control the
backup is taken after the retirement. Found by a model tester."""

import os
import re
import shutil
import signal
import sys
import time

from audit_tools import check, need, run, searched, settled, until, write
from traffic import alive, pid
from trail import destroy, stores


SERVER = "west-server-1"


def scenario(L):
    restored, replaced, _ = stores()

    def back_up():
        L.do("pause", restored)
        shutil.copytree(L.dir / restored, L.dir / "backup")
        L.do("resume", restored)

    acked = write(L, "before", 2, server=L.server(0, 1))
    time.sleep(3)
    if "--control" not in sys.argv:
        back_up()
    os.kill(pid(L, SERVER), signal.SIGTERM)
    need("the server stops", until(lambda: not alive(L, SERVER), 20))
    time.sleep(5)
    if "--control" in sys.argv:
        back_up()
    destroy(L, replaced)
    L.do("start", replaced)
    need("status --wait passes after the replacement", settled(L))
    need("a search is whole", searched(L, acked) == (0, []))

    L.do("kill", restored, "--reboot")
    shutil.rmtree(L.dir / restored)
    shutil.copytree(L.dir / "backup", L.dir / restored)
    L.do("start", restored)
    time.sleep(10)
    check("status --wait passes after the restore of one disk", settled(L, 30))
    lacking, named = searched(L, acked)
    check(f"a search lacks {lacking} records, and names {named}", not named)
    print(*re.findall(".*may have lost.*", (L.dir / "logs" / f"{restored}.log").read_text()))


run(scenario, "--servers", "2,1,1")
