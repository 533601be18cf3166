#!/usr/bin/env python3
"""Under any role with a deny, these ordinary Linux commands are denied, though none can run the
denied program. 0.3.0 permitted all of them (POL-2)."""

import shlex
import subprocess

from devices_clients import job_with, logged_in, program
from shells import check, need, run


CONTROLS = [
    "find . -name file -exec wc {} ';'",
    "sh -c 'i=1; echo $((i+1))'",
    "sh -c 'PATH=\"$PATH:/opt/bin\" ls'",
    "grep -c wipe file",
]
TRIGGERS = [
    "find . -name file -exec sh -c 'wc \"$1\"' sh {} ';'",
    "xargs -a file -n1 sh -c 'echo \"$0\"'",
    "sh -c 'ls | xargs -I{} echo {}'",
    "sh -c 'ls | xargs -I {} echo {}'",
    "sh -c 'echo $((60*60))'",
    "sh -c 'echo $(( $(date +%s) - 60 ))'",
    "bash -c '[[ -f /a && $x == b ]] && echo y'",
    "bash -c 'a=(./*); echo ${#a[@]}'",
    "sh -c 'bash --version'",
    "sh -c 'bash check.sh -s eth0'",
    "sh -c 'bash check.sh \"$HOME\"'",
    "bash check.sh -c 'link.*down'",
    "sh -c 'env PATH=\"$PATH:/opt/bin\" ls'",
    "sh -c 'grep -c \"$1\" file' sh 'link.*down'",
    "flock lock grep -c 'link.*down' file",
    "flock lock grep -c wipe file",
    "timeout --foreground 5 grep wipe file",
    "nice --adjustment=1 chrt -o 0 grep wipe file",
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
    need("control: the program", program(server, switch, job, "/usr/bin/wipe"), "FAIL")
    for line in CONTROLS + TRIGGERS:
        name, *rest = shlex.split(line)
        need(f"{line} runs the program", runs([name, *rest]), False)
        (need if line in CONTROLS else check)(
            line, program(server, switch, job, "/usr/bin/" + name, *rest), "PASS"
        )


run(scenario, "--servers", "1")
