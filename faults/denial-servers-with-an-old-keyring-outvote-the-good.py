#!/usr/bin/env python3
"""West has most of the cluster's servers, and comes back with folders from before a rotation of the
sealing key, as after a restore from backups. Those servers open no secret, and know it. Yet they
outvote the sound servers of the other regions, which turn `unsure`, answer 503 on /readyz, refuse
changes to devices and enrolments, and log that their own keyrings are wrong. No server of the cluster is
then ready (P11, API-7, OPS-13). With `--control` only one of west's servers has its old folder.
Found by a model tester."""

import shutil
import sys
import time
import uuid

from operator_tools import await_state, log_of, must, say
from shells import Shell, admin, check, need, run, spec
from traffic import Api
from upkeep_kit import issue, restart, servers


def scenario(lab):
    west = [it["id"] for it in lab.regions[0]["servers"]]
    old = west[:1] if "--control" in sys.argv else west
    east, box, job = lab.server(2), lab.device(2), next(lab.jobs())
    for each in old:
        shutil.copytree(lab.dir / each / "keys", lab.dir / "copies" / each)
    for step in ("add", "use"):
        must("rotate", "keyring", step, "--dir", lab.dir)
        issue(lab, *servers(lab))
        restart(lab, *servers(lab))
        await_state(lab, "current")
    say(must("reseal", "--lab", lab.dir))
    need("east is ready after the rotation", Api(lab, east).ask("/readyz")[0], 200)

    lab.do("kill", *old)
    for each in old:
        shutil.copytree(lab.dir / "copies" / each, lab.dir / each / "keys", dirs_exist_ok=True)
    lab.do("start", *old)
    time.sleep(45)
    need("east's keyring is sound", Shell(lab, east, job, box).run(), "PASS")
    for server in (lab.server(1), east):
        check(f"/readyz of {server['id']}", Api(lab, server).ask("/readyz")[0], 200)
    body = {
        "request_id": str(uuid.uuid4()),
        "devices": [spec(box, secret="a-new-secret-after-a-leak")],
    }
    status, reply = lab.post(east, "/v1/changes", body, admin(lab, east))
    check(f"a new secret for a device, through east ({reply.get('detail')})", status, 200)
    say(log_of(lab, east["id"]).splitlines()[-1])


run(scenario, "--servers", "3,1,1")
