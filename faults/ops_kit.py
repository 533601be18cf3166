"""Helpers for the scripts about diverged marks, members' disks and moves."""


import shutil
import time
import uuid
from typing import Any

from blackbox import Lab, seconds_until
from operator_tools import await_state, cli, stores
from shells import admin, need


def processes(lab: Lab, region: int) -> list[str]:
    it = lab.regions[region]
    return [it["directory"]["id"], *stores(lab, region), *(s["id"] for s in it["servers"])]


def save(lab: Lab, server: dict[str, Any], marks: list[dict[str, str]]) -> int:
    """Tries until the marks are saved, and gives their index."""
    body = {"request_id": str(uuid.uuid4()), "marks": marks}
    for _ in range(20):
        try:
            status, reply = lab.post(server, "/v1/marks", body, admin(lab, server))
        except (KeyError, OSError):
            status = 0
        if status == 200:
            return int(reply["index"])
        time.sleep(1)
    raise RuntimeError("set-up: the marks were not saved")


def copy_region(lab: Lab, region: int) -> None:
    """A backup of every disk of the region."""
    ids = processes(lab, region)
    lab.do("pause", *ids)
    for each in ids:
        shutil.copytree(lab.dir / each, lab.dir / "copies" / each)
    lab.do("resume", *ids)
    await_state(lab, "current")


def restore_west_and_vouch(lab: Lab) -> None:
    """East was cut off, and now central is. West goes back to its backup, and is vouched for."""
    ids = processes(lab, 0)
    lab.do("cut", "central")
    lab.do("kill", *ids, "--reboot")
    for each in ids:
        shutil.rmtree(lab.dir / each)
        shutil.copytree(lab.dir / "copies" / each, lab.dir / each)
    lab.do("kill", "east-directory")  # Or the lab's relay would hand it the entries that it holds.
    lab.do("heal", "east")
    lab.do("start", "east-directory", *ids)
    config = lab.dir / "west-directory" / "config.yaml"
    taken = seconds_until(lambda: cli("vouch", "--config", config, "--reason", "power")[0] == 0, 60)
    need("the member takes the word", taken is not None, True)
    await_state(lab, "current", [0, 2])
