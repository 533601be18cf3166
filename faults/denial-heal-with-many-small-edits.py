#!/usr/bin/env python3
"""Default settings. Each of 8,200 principals has a grant of their own, and 600 grants are edited
one at a time while west is cut off. At the heal west replays them all in one step, building the
whole policy anew for each, and denies good commands meanwhile (P10, B11). The control queues as
many marks instead. A shell that was revoked last of all must be denied by 10 s after the heal."""

import time
import uuid

import blackbox as bb
import traffic
from core_kit import Typist, now, run, spans, status, wait
from shells import Shell, admin, check, need


GRANTS, EDITS = 8200, 600


def grant(n: int, groups: str) -> dict:
    return {
        "name": f"grant-{n}",
        "role": "read-only",
        "principal_groups": [f"team-{n}"],
        "device_groups": [groups],
    }


def scenario(lab: bb.Lab) -> None:
    west, east, jobs = lab.server(0), lab.server(2), lab.jobs()
    code, reply = traffic.change(lab, east, grants=[grant(n, "site") for n in range(GRANTS)])
    need(f"the grants are saved ({reply})", code, 200)
    time.sleep(5)
    shell = Shell(lab, west, next(jobs), lab.device(0), task=1, port="tty1")
    for what in ("control, marks", "edits of grants"):
        stolen = Shell(lab, west, next(jobs), lab.device(0), task=2, port="tty2")
        lab.do("cut", "west")
        time.sleep(5)
        credential, api, began = admin(lab, east), traffic.Api(lab, east), now()
        for n in range(EDITS):
            token = f"token:{uuid.uuid4().hex[:16]}:nobody:nothing"
            path, body = (
                ("/v1/marks", {"marks": [{"kind": "revoke", "token": token}]})
                if what.startswith("control")
                else ("/v1/changes", {"grants": [grant(n, "other-site")]})
            )
            body["request_id"] = str(uuid.uuid4())
            wait("a change", lambda: api.ask(path, body, credential)[0] == 200)
        print(f"      {EDITS} changes took {now() - began:.0f} s")
        need("a revocation", lab.revoke(east, token=stolen.id), "saved")
        time.sleep(3)
        thief = Typist(west, stolen)
        index, typist = status(lab, east)["mark_index"], Typist(west, shell)
        time.sleep(2)
        lab.do("heal", "west")
        healed = now()
        took = wait("west catches up", lambda: status(lab, west).get("mark_index", 0) >= index, 180)
        time.sleep(5)
        rows, stolens = typist.stop(), thief.stop()
        print(f"      caught up in {took:.1f} s: {spans(rows, healed)}")
        need("commands pass in the cut", {a for t, a, _ in rows if t < healed - 0.5}, {"PASS"})
        bad = sum(answer != "PASS" or late > 2 for _, answer, late in rows)
        check(f"{what}: good commands that were denied, late or unanswered", bad, 0)
        bad = sum(answer != "FAIL" for began, answer, _ in stolens if began > healed + 10)
        print(f"      the revoked shell: {spans(stolens, healed)}")
        check(f"{what}: the revoked shell's commands that were not denied after 10 s", bad, 0)


run(scenario, "--servers", "1")
