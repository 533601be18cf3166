#!/usr/bin/env python3
"""One server has missed a rotation of the sealing key, as one does that was down, or came back from a disk backup.
It drops every device, yet is `current` and ready, and `status --wait` passes through it. A secret that is applied
through it is sealed with the dropped key, so the good servers drop that device. That breaks OPS-12, OPS-13 and OPS-6.
With `--control` it gets the new keyring too."""


import shutil
import sys
import time
import urllib.request
from typing import Any

from blackbox import Lab
from operator_tools import await_state, cli, must
from shells import Shell, admin, check, need, run, spec


def scenario(lab: Lab) -> None:
    west, east, job = lab.server(0), lab.server(2), next(lab.jobs())
    ids = [lab.server(n)["id"] for n in range(3 if "--control" in sys.argv else 2)]

    def rotate(step: str) -> None:
        must("rotate", "keyring", step, "--dir", lab.dir)
        must(
            "issue", lab.dir / "topology.yaml", *ids, "--dir", lab.dir, "--out", lab.dir / "issued"
        )
        for each in ids:
            keys = lab.dir / each / "keys"
            shutil.copytree(lab.dir / "issued" / each / "keys", keys, dirs_exist_ok=True)
        lab.do("kill", *ids)
        lab.do("start", *ids)
        await_state(lab, "current", [0, 1])

    def logs_in(server: dict[str, Any], device: dict[str, Any]) -> bool:
        try:
            return bool(Shell(lab, server, job, device, must=False).login == "PASS")
        except (OSError, KeyError):
            return False

    lab.do("kill", east["id"])
    rotate("add")
    rotate("use")
    must("reseal", "--lab", lab.dir)
    rotate("drop")
    lab.do("start", east["id"])
    need("the others serve", logs_in(west, lab.device(0)), True)
    through = ["--server", east["api"], "--ca", lab.dir / "ca.pem"]
    waited = cli("status", "--wait", 20, *through, "--key-file", lab.dir / "admin.key")[0] == 0
    try:
        ready = urllib.request.urlopen(east["api"] + "/readyz", context=lab.tls).status == 200
    except OSError:
        ready = False
    serves = logs_in(east, lab.device(2))
    check(
        "status --wait passes and /readyz is 200 at a server that drops devices",
        (waited or ready) and not serves,
        False,
    )

    device = {**lab.device(0), "secret": "a-new-secret-for-this-box"}
    try:
        body = {"request_id": "new-secret", "devices": [spec(device)]}
        saved = lab.post(east, "/v1/changes", body, admin(lab, east))[0] == 200
    except (OSError, KeyError):
        saved = False
    if saved:
        time.sleep(2.5)
        check("a good server takes the secret that was saved", logs_in(west, device), True)


run(scenario, "--servers", "1")
