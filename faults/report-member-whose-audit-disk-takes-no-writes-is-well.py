#!/usr/bin/env python3
"""A store member's audit disk can still be read, but takes no more writes, as when an error has made a file
system read-only. `status` calls the member well and its copies whole, `status --wait` passes, and no alert's
metric moves (OPS-12, OPS-13). With `--control` the disk is full instead, which does show. Needs root.
Found by a model tester."""

import subprocess
import sys

from audit_tools import check, cli, copies, need, run, settled, write
from traffic import own_disk
from trail import metric, stores


BAD = stores()[0]
SIGNS = ("member_unwell", "audit_low", "audit_own_disk_bad", "audit_unrecorded")


def scenario(L):
    with own_disk(L, BAD, L.dir / BAD / "audit", 64, ext4=True) as disk:
        need("the cluster is well", settled(L))
        write(L, "before")
        try:
            if "--control" in sys.argv:
                subprocess.run(
                    ["fallocate", "-l", "64M", disk / "filler"], stderr=subprocess.DEVNULL
                )
            else:
                subprocess.run(["chattr", "-R", "+i", disk], check=True)
            acked = write(L, "after", 15)
            held = copies(L, acked, stores())
            need(f"the bad disk took none of the new records {held}", acked and not held[BAD])
            waited = cli(L, "status", "--wait", 10)
            print(waited.stdout.split("central:")[0], waited.stderr)
            signs = {k: v for it in SIGNS for k, v in metric(L, "latchkey_" + it).items() if v}
        finally:
            subprocess.run(["chattr", "-R", "-i", disk], stderr=subprocess.DEVNULL)
    check(f"status --wait fails, or an alert's metric moves {signs}", waited.returncode or signs)


run(scenario, "--servers", "1")
