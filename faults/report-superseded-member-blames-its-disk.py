#!/usr/bin/env python3
"""A second process runs for a few seconds under a directory member's id, at an address that nobody dials,
as when a replaced machine is powered on. The real member is then silent until it restarts. Its log and
`status` speak only of an overdue write, as for a hung disk. That breaks OPS-13."""


import re
import shutil
import subprocess
import time

from blackbox import Lab
from operator_tools import cli, log_of, say
from shells import check, need, run


def scenario(lab: Lab) -> None:
    other = lab.dir / "other"
    shutil.copytree(lab.dir / "west-directory", other, ignore=shutil.ignore_patterns("data"))
    config = other / "config.yaml"
    config.write_text(config.read_text().replace("listen: 127.0.0.1", "listen: 127.0.0.77"))
    command = ["./latchkey", "directory", "--config", str(config)]
    child = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    time.sleep(10)
    child.kill()
    child.wait()
    status, said = cli("status", "--wait", 20, "--lab", lab.dir)
    if status == 0:
        return say("the member goes on")
    say(said)
    words = said + log_of(lab, "west-directory")
    named = re.search(r"(?i)(another|second) process|supersed", words) is not None
    check("the log or the status names the cause", named, True)
    lab.do("kill", "west-directory")
    lab.do("start", "west-directory")
    need("control: a restart cures it", cli("status", "--wait", 60, "--lab", lab.dir)[0], 0)


run(scenario, "--servers", "1")
