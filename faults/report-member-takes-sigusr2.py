#!/usr/bin/env python3
"""A member's Raft library takes over SIGUSR2, which the JVM uses itself. A stray one must neither
end the member nor leave files behind."""

import json
import os
import signal
import time

from core_kit import members, run
from shells import check


def scenario(lab):
    name = "west-store-0-0"
    process = json.loads((lab.dir / "control" / f"{name}.pid.json").read_text())["number"]
    home = f"/proc/{process}/cwd"
    folder, before = os.readlink(home), set(os.listdir(home))
    os.kill(process, signal.SIGUSR2)
    time.sleep(5)
    left = set(os.listdir(folder)) - before
    for file in left:
        if file.startswith(("node_", "rheakv", "thread_pool")):
            os.remove(os.path.join(folder, file))
    check(
        "the member goes on",
        members(lab, lab.server(0))[name].get("state") in ("leader", "follower"),
        True,
    )
    check("files that it left in its working folder", sorted(left), [])


run(scenario, "--servers", "1")
