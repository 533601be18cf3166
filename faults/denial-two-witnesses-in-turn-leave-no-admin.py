#!/usr/bin/env python3
"""The admin's key is replaced. Central is then cut off, and the only other admin, `ops`, is removed. East is lost, and
the directory is overridden on an older disk while west is cut off. Central's witness hands over first, and revokes the
old key. When west's follows, the directory takes that revocation for an operator's, and does not take the new key. No
admin is left (members.md: "takes the new one from a witness"). With `--control` central is not cut off, and so knows of
both changes. Found by a model tester."""

import shutil
import sys
import time

from api_kit import apply, key_status, new_job, sign_in
from operator_tools import await_state, directories, lose, say, start_with, state, stores
from shells import check, need, run


def scenario(lab):
    west, east = lab.server(0), lab.server(2)
    (ops, ops_key), (admin, new_key) = new_job("ops", admin=True), new_job("admin", admin=True)
    apply(lab, west, principals=[ops], wait=2)
    disk, members = lab.dir / "east-directory" / "data", directories(lab)
    lab.do("pause", members[2])
    shutil.copytree(disk, lab.dir / "copy")
    lab.do("resume", members[2])
    await_state(lab, "current")
    time.sleep(5)
    apply(lab, west, principals=[admin], wait=2)
    if "--control" not in sys.argv:
        lab.do("cut", "central")
        time.sleep(10)
    apply(lab, west, sign_in(lab, west, new_key), remove={"principals": ["ops"]}, wait=2)
    need("the new key signs in", key_status(lab, west, new_key), 200)
    before, lost = state(lab, west)["mark_index"], members
    lose(lab, *members, *stores(lab, 2))
    shutil.copytree(lab.dir / "copy", disk)
    lab.do("cut", "west")
    lab.do("kill", east["id"])
    for file in (lab.dir / east["id"] / "snapshots").iterdir():
        file.unlink()
    lab.do("heal", "central")
    lab.do("start", *stores(lab, 2)[1:], east["id"])
    for each in (stores(lab, 2)[0], *members[1:]):
        start_with(lab, each, "--override-floor", "only an old disk is left")
    await_state(lab, "current", [1, 2], 60, above=before + 10_000)

    lab.do("heal", "west")
    lab.do("start", lost[0])
    await_state(lab, "current", above=before + 10_000)
    time.sleep(3)
    say(
        f"the old key: {key_status(lab, east, lab.facts['admin_key'])}, ops: {key_status(lab, east, ops_key)}"
    )
    keys = [new_key, *(it.read_text().strip() for it in lab.dir.glob("*/data/rescue-*.key"))]
    working = [key for key in keys if key_status(lab, east, key) == 200]
    check("keys of admins that sign in", len(working), 1)
    for key in working:
        apply(lab, east, sign_in(lab, east, key), principals=[new_job("next", admin=True)[0]])


run(scenario, "--servers", "1")
