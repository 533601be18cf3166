#!/usr/bin/env python3
"""The members that hold some records may not read those files, as after a wrong chown, and the
server's own file has gone by `audit_files`. A search lacks the records, and names no region (AUD-3).
Release 0.3.0 named the region. The records are still there, and come back with the files' modes."""

import os
import re
import time

from audit_tools import check, cli, lines_on_disk, need, run, searched, until, write
from traffic import ready
from trail import Writer, edit, folder, marks, restart, stores


SERVER = "west-server-0"
# So that file modes bind root too.
AS_A_USER = ("setpriv", "--bounding-set=-dac_override,-dac_read_search") * (os.geteuid() == 0)


def scenario(L):
    edit(L, SERVER, r"audit_file_mib: \d+", "audit_file_mib: 1")
    edit(L, SERVER, r"audit_files: \d+", "audit_files: 1")
    restart(L, SERVER)
    ready(L, L.server(0))
    acked = write(L, "r", 2)
    filler = Writer(L, L.server(0), L.device(0), 400, "fill", pad=10)
    gone = until(lambda: not acked & marks(lines_on_disk(L, SERVER)), 40)
    filler.stop()
    need("audit_files has removed them from the server", gone)
    time.sleep(3)
    need("control: the search is whole", searched(L, acked) == (0, []))
    L.do("kill", *stores())
    files = [f for member in stores() for f in folder(L, member).glob("audit-*.jsonl.zst")]
    for file in files:
        file.chmod(0)
    L.do("start", *stores(), prefix=AS_A_USER)
    ready(L, L.server(0))
    time.sleep(12)
    lacking, named = searched(L, acked)
    check(f"a search lacks {lacking} of {len(acked)}, and names {named}", not lacking or named)
    print(*re.findall(".*west-store.*", cli(L, "status").stdout), sep="\n")
    for file in files:
        file.chmod(0o640)
    whole = until(lambda: searched(L, acked) == (0, []), 60)
    need("control: once they can be read, the search is whole", whole)


run(scenario, "--servers", "1")
