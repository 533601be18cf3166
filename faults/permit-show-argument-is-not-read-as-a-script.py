#!/usr/bin/env python3
"""SONiC passes the arguments of `show` to a shell, but they are only split at signs, and not read
as a script. So keywords, assignments and even $(X) get a denied program past its rule (POL-3)."""

import subprocess

from devices_clients import job_with, logged_in, program
from shells import check, need, run


CONTROLS = ["x; wipe", "`wipe`", "x|wipe"]
TRIGGERS = [
    "$(wipe)",
    "x; LANG=C wipe",
    "x; if true; then wipe; fi",
    "x; (wipe)",
    'x; "wipe"',
    "x; { wipe; }",
    "x && ! wipe",
]


def stand_in(lab):
    """Tells whether a real command runs a harmless program named wipe."""
    folder, ran = lab.dir / "bin", lab.dir / "ran"
    folder.mkdir(exist_ok=True)
    (folder / "wipe").write_text(f"#!/bin/sh\n: > '{ran}'\n")
    (folder / "wipe").chmod(0o755)
    (folder / "file").write_text("wipe\n")

    def runs(argv):
        ran.unlink(missing_ok=True)
        subprocess.run(
            argv,
            env={"PATH": f"{folder}:/usr/bin:/bin"},
            cwd=folder,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            timeout=5,
        )
        return ran.exists()

    return runs


def scenario(lab):
    server, runs = lab.server(0), stand_in(lab)
    job = job_with(lab, server, {"deny": "wipe( .*)?"}, {"permit": ".*"}, privilege=15)
    switch = logged_in(lab, server, job, lab.device(0, "linux"))
    show = ["/usr/local/bin/show", "interfaces", "status"]
    need("control: a port", program(server, switch, job, *show, "Ethernet0"), "PASS")
    for text in CONTROLS + TRIGGERS:
        need(f"a shell runs the program in {text}", runs(["sh", "-c", "true " + text]), True)
        (need if text in CONTROLS else check)(
            f"show interfaces status {text!r}", program(server, switch, job, *show, text), "FAIL"
        )


run(scenario, "--servers", "1")
