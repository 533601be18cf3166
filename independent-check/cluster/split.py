"""Divides a lab.json in two, so that another load can run beside this one and share no subject."""

import json
import os
from pathlib import Path

ENGINEERS, JOBS, DEVICES_OF_A_KIND = 90, 40, 3


def split(lab_file, ours_file, rest_file):
    """Takes from the end of each list, so what is left keeps its numbers."""
    lab = json.loads(Path(lab_file).read_text(encoding="utf-8"))
    lab["ca"] = str(Path(lab_file).resolve().parent / lab["ca"])
    kinds = {}
    for device in lab["devices"]:
        kinds.setdefault((device["region"], device["platform"]), []).append(device)
    ours = {
        "engineers": lab["engineers"][-ENGINEERS:],
        "jobs": lab["jobs"][-JOBS:],
        "devices": [device for kind in kinds.values() for device in kind[-DEVICES_OF_A_KIND:]],
    }
    rest = {key: [each for each in lab[key] if each not in taken] for key, taken in ours.items()}
    for path, part in ((ours_file, ours), (rest_file, rest)):
        with open(path, "w", encoding="utf-8", opener=_private) as file:
            json.dump({**lab, **part}, file)


def _private(path, flags):
    return os.open(path, flags, 0o600)
