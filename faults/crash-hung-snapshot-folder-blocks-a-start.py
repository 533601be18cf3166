#!/usr/bin/env python3
"""A server's snapshot folder hangs. Snapshots only save time, but the server never opens its ports, and logs
nothing at all. That breaks P9's limit ("refuses until its witness answers") and OPS-13. The control lets the
folder answer. Needs root and bindfs."""


import signal
import subprocess
import time

from blackbox import Lab, seconds_until
from core_kit import status
from operator_tools import log_of, say
from shells import check, need, run


def scenario(lab: Lab) -> None:
    west = lab.server(0)
    folder, real = lab.dir / west["id"] / "snapshots", lab.dir / "real"
    lab.do("kill", west["id"])
    folder.rename(real)
    folder.mkdir()
    disk = subprocess.Popen(["bindfs", "-f", real, folder])
    try:
        need("it is mounted", seconds_until(folder.is_mount, 10) is not None, True)
        time.sleep(1)
        disk.send_signal(signal.SIGSTOP)
        logged = len(log_of(lab, west["id"]))
        lab.do("start", west["id"])
        took = seconds_until(lambda: status(lab, west).get("state") == "current", 30)
        say(f"its log: {log_of(lab, west['id'])[logged:]!r}")
        check("the server serves within 30 s", took is not None, True)
        disk.send_signal(signal.SIGCONT)
        took = seconds_until(lambda: status(lab, west).get("state") == "current", 30)
        need("control: it serves once the folder answers", took is not None, True)
    finally:
        disk.kill()
        subprocess.run(["umount", "-l", folder], check=False)


run(scenario, "--servers", "1")
