"""The runbook's upgrades and rotations on a lab, for the scripts beside this file."""

import json
import shutil
import time
from pathlib import Path

from operator_tools import cli, directories, must, stores


def servers(lab):
    return [server["id"] for region in lab.regions for server in region["servers"]]


def all_stores(lab):
    return [each for n in range(3) for each in stores(lab, n)]


def everything(lab):
    return [*directories(lab), *all_stores(lab), *servers(lab)]


def move_link(folder, ids, old, new):
    """The next `lab start` of these runs the release in the checkout `new`, in place of `old`."""
    file = Path(folder) / "control" / "plan.json"
    plan = json.loads(file.read_text())
    old, new = (f"{Path(it).resolve()}/target/latchkey" for it in (old, new))
    for each in ids:
        launch = plan["processes"][each]
        launch["command"] = [word.replace(old, new) for word in launch["command"]]
    file.write_text(json.dumps(plan))


def issue(lab, *ids):
    out = lab.dir / "issued"
    shutil.rmtree(out, ignore_errors=True)
    must("issue", lab.dir / "topology.yaml", *ids, "--dir", lab.dir, "--out", out)
    for each in ids:
        shutil.copytree(out / each, lab.dir / each, dirs_exist_ok=True)


def restart(lab, *ids):
    lab.do("kill", *ids)
    lab.do("start", *ids)


def settle(lab, seconds=60, key=None):
    more = ("--key-file", key) if key else ()
    return cli("status", "--wait", seconds, "--lab", lab.dir, *more)


def stamp(*words):
    print(time.strftime("%T"), *words, flush=True)
