#!/usr/bin/env python3
"""A server's audit disk fails outright while its collector is owed records: every call gives an error
at once. Those records and later ones must still be exported, and the disk reported (AUD-9, OPS-13).
It needs root, for an ext4 image of its own that it shuts down, and Debian's bindfs, which it kills."""

import fcntl
import os
import shutil
import struct
import subprocess
import time

from audit_tools import Collector, add_option, check, need, run, until, write
from traffic import ready
from trail import folder, metric


SERVER = "west-server-0"
EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


def ext4(L, audit):
    image = L.dir / "audit.img"
    subprocess.run(["mkfs.ext4", "-q", image, "64M"], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["mount", "-o", "loop", image, audit], check=True)

    def fail():
        need("the image is what is mounted", os.path.ismount(audit))
        root = os.open(audit, os.O_RDONLY)
        fcntl.ioctl(root, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(root)

    return fail


def bindfs(L, audit):
    (L.dir / "audit.real").mkdir()
    disk = subprocess.Popen(["bindfs", "-f", L.dir / "audit.real", audit])
    need("the disk is mounted", until(lambda: os.path.ismount(audit), 10))
    return lambda: (disk.kill(), disk.wait())


def trial(L, mount):
    sink, audit, tag = Collector(L), folder(L, SERVER), mount.__name__
    add_option(L, SERVER, sink.option)
    shutil.rmtree(audit)
    audit.mkdir()
    fail = mount(L, audit)
    try:
        L.do("start", SERVER)
        ready(L, L.server(0))
        time.sleep(6)
        acked = write(L, tag + "before")
        fail()
        later = write(L, tag + "after", 5)
        need(f"{len(acked)} and {len(later)} records are acknowledged", acked and len(later) > 400)
        sink.open()
        until(lambda: acked | later <= sink.marks(), 30)
        lacking = len(acked - sink.marks()), len(later - sink.marks())
        check(f"{tag}: the collector lacks {lacking} from before and after", lacking == (0, 0))
        bad = metric(L, "latchkey_audit_own_disk_bad")
        check(f"{tag}: the disk is reported: {bad}", all(bad.values()))
    finally:
        L.do("kill", SERVER, check=False)
        subprocess.run(["umount", "-l", audit])


def scenario(L):
    need("root and bindfs are there", os.geteuid() == 0 and shutil.which("bindfs"))
    L.do("kill", SERVER)
    config = L.dir / SERVER / "config.yaml"
    plain = config.read_text()
    for mount in ext4, bindfs:
        config.write_text(plain)
        trial(L, mount)


run(scenario, "--servers", "1")
