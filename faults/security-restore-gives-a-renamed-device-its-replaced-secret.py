#!/usr/bin/env python3
"""After the backup, a box gets a new secret and a new name, in one change or in two. A restore that
has this from the audit log alone gives the new name the old secret, and does not lock it. So the
replaced secret logs in again (OPS-2). With `--control` the boxes keep their names, and are locked."""

import sys

from operator_tools import must, restore_everything, say
from shells import Shell, change, check, need, run, spec


def scenario(lab):
    west, backup, job = lab.server(0), lab.dir / "daily.backup", next(lab.jobs())
    must("backup", backup, "--lab", lab.dir)
    boxes = {}
    for number, what in enumerate(("in one change", "the secret, and then the name")):
        old = lab.device(number)
        name = old["name"] if "--control" in sys.argv else f"core-{number}"
        new = spec(old, name=name, secret="the-old-secret-has-leaked")
        if number == 1:
            change(lab, west, devices=[{**new, "name": old["name"]}])
            del new["secret"]
        removed = {} if name == old["name"] else {"remove": {"devices": [old["name"]]}}
        change(lab, west, devices=[new], **removed)
        boxes[what] = {**old, "name": name}

    def old_secret_logs_in(box):
        minted = lab.mint(west, job, box)
        try:
            return (
                "token" in minted
                and Shell(lab, west, job, box, must=False, minted=minted).login == "PASS"
            )
        except (OSError, IndexError):
            return False

    need("old secrets, before the restore", [*map(old_secret_logs_in, boxes.values())], [False] * 2)
    say(restore_everything(lab, backup))
    say(must("get", "locks", "--lab", lab.dir))
    for what, box in boxes.items():
        check(f"{what}: the old secret logs in after the restore", old_secret_logs_in(box), False)


run(scenario, "--servers", "1")
