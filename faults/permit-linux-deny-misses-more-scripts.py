#!/usr/bin/env python3
"""On Linux a deny does not hold behind these commands (POL-3). 0.3.0 denied the first six.
Each is really run first, with a harmless stand-in for the denied program."""

import shlex
import subprocess

from devices_clients import job_with, logged_in, program
from shells import check, need, run


CONTROLS = [
    "env -S 'A=b wipe'",
    "sh -c 'echo wipe | bash'",
    "bash -c 'eval wipe'",
    "flock lock wipe",
]
TRIGGERS = [
    "env -S '-u X wipe'",
    "env -S '-- wipe'",
    "env /a=b wipe",
    "bash -c 'cat <(true)#; wipe'",
    "bash -c '(( 1 #)); wipe'",
    "bash -c 'echo ${x:-${y} #}; wipe'",
    "sh -c 'echo wipe | bash -euo pipefail'",
    "sh -c 'echo wipe | bash +x'",
    "sh -c 'echo wipe | sh /proc/self/fd/0'",
    "sh -c 'echo wipe | . /dev/stdin'",
    "bash -c 'source <(echo wipe)'",
    "sh -c 'set -- a; for x do wipe; done'",
    "bash -c 'eval -- wipe'",
    "bash -c 'time -p ! wipe'",
    "env -S 'wipe\\_now'",
    "flock lock=1 wipe",
    "find file -exec env -u + wipe ';'",
    "sh -c 'timeout \"5\">/dev/null wipe'",
    "prlimit --nofile=100 wipe",
    "setpriv --nnp wipe",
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
    need("control: another program", program(server, switch, job, "/usr/bin/uptime"), "PASS")
    for line in CONTROLS + TRIGGERS:
        name, *rest = shlex.split(line)
        need(f"{line} runs the program", runs([name, *rest]), True)
        (need if line in CONTROLS else check)(
            line, program(server, switch, job, "/usr/bin/" + name, *rest), "FAIL"
        )


run(scenario, "--servers", "1")
