#!/usr/bin/env python3
"""One server has missed `rotate keyring add` and `use`, and nobody has resealed yet. Devices that are
added from then on have secrets that it cannot open, so it drops them. It is yet `current` and ready,
and `status --wait` passes through it. That breaks OPS-12 and OPS-13. With `--control` it gets the
new keyring too."""


import shutil
import sys
import urllib.request
from typing import Any

from blackbox import Lab
from operator_tools import await_state, cli, must
from shells import Shell, change, check, need, run


def scenario(lab: Lab) -> None:
    west, east, job = lab.server(0), lab.server(2), next(lab.jobs())
    ids = [lab.server(n)["id"] for n in range(3 if "--control" in sys.argv else 2)]
    box = {"name": "zz-new", "address": "127.9.0.1", "platform": "ios", "region": "east"}
    box["secret"] = "the-secret-of-this-box"

    def logs_in(server: dict[str, Any]) -> bool:
        try:
            return bool(Shell(lab, server, job, box, must=False).login == "PASS")
        except (OSError, IndexError, KeyError):
            return False

    lab.do("kill", east["id"])
    for step in ("add", "use"):
        must("rotate", "keyring", step, "--dir", lab.dir)
        out = lab.dir / f"issued-{step}"
        must("issue", lab.dir / "topology.yaml", *ids, "--dir", lab.dir, "--out", out)
        for each in ids:
            shutil.copytree(out / each / "keys", lab.dir / each / "keys", dirs_exist_ok=True)
        lab.do("kill", *ids)
        lab.do("start", *ids)
        await_state(lab, "current", [0, 1])
    if east["id"] not in ids:
        lab.do("start", east["id"])
    change(lab, west, devices=[box])
    need("a good server serves the new device", logs_in(west), True)
    through = ["--server", east["api"], "--ca", lab.dir / "ca.pem"]
    waited = cli("status", "--wait", 15, *through, "--key-file", lab.dir / "admin.key")[0] == 0
    try:
        ready = urllib.request.urlopen(east["api"] + "/readyz", context=lab.tls).status == 200
    except OSError:
        ready = False
    serves = logs_in(east)
    what = f"passes for well (status --wait {waited}, /readyz {ready}) but drops the device"
    check(what, (waited or ready) and not serves, False)


run(scenario, "--servers", "1")
