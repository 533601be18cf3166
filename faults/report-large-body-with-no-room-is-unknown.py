#!/usr/bin/env python3
"""A server has a heap of 512 MiB, and other callers' large bodies fill a path's room. A change that it
turns away unread gets a 503 with no `outcome`, so the command exits 4 and says that it may apply
(API-1, CLI-1). And uploads by a help desk, which may not revoke, keep out an admin's revocation of
1,500 tokens (CORE-8). With `--control` the other uploads are too small to fill the room."""

import json
import sys
import threading
import time
import uuid

from api_kit import api, apply, command, key_status, link_to, marks, new_id, new_job, run, sign_in
from blackbox import seconds_until
from operator_tools import say, start_with
from shells import check, need

MIB = 1 << 20


def upload(lab, server, path, credential, at_once, slowly, stop):
    """Sends some MiB at once, and then one more each 8 s, which the limits allow."""
    link = link_to(lab, server)
    link.putrequest("POST", path)
    link.putheader("Authorization", "Bearer " + credential)
    link.putheader("Content-Length", str((at_once + slowly) * MIB))
    link.endheaders()
    try:
        link.send(b" " * (at_once * MIB))
        while not stop.wait(8):
            link.send(b" " * MIB)
    except OSError:
        pass
    link.close()


def beside(count, *args):
    stop = threading.Event()
    for _ in range(count):
        threading.Thread(target=upload, args=(*args, stop), daemon=True).start()
    time.sleep(3)
    return stop


def scenario(lab):
    west, key, full = lab.server(0), lab.facts["admin_key"], "--control" not in sys.argv
    lab.do("kill", west["id"])
    start_with(lab, west["id"])
    serves = seconds_until(lambda: key_status(lab, west, key) == 200, 60)
    need("the server serves", serves is not None, True)
    desk, desk_key = new_job("desk", admin_rights=["unlock"])
    apply(lab, west, principals=[desk])
    admin = sign_in(lab, west)
    box = {"platform": "ios", "region": "west", "secret": "the-secret-of-these-boxes"}
    devices = [
        {"name": f"new-{n}", "address": f"10.1.{n // 250}.{n % 250 + 1}", **box}
        for n in range(1000)
    ]
    file = lab.dir / "devices.json"
    file.write_text(json.dumps({"devices": devices}))

    stop = beside(1, lab, west, "/v1/changes", admin, 70 if full else 7, 20)
    body = {"request_id": new_id(), "dry_run": True, "devices": devices}
    status, reply = api(lab, west, "/v1/changes", body, admin)
    say((status, reply.get("code"), reply.get("outcome")))
    check(
        "a 503 to a change names its outcome",
        status == 200 or reply.get("outcome"),
        True,
        "refused",
    )
    status, out, err = command(lab, [west], "apply", file, key=key)
    say((out + err)[-300:])
    check("the exit status of an apply that is saved, or that was never read", status, 0, 3)
    stop.set()

    stop = beside(16 if full else 2, lab, west, "/v1/marks", sign_in(lab, west, desk_key), 4, 4)
    tokens = [f"token:{uuid.uuid4().hex[:16]}:job-1:west-ios-0" for _ in range(1500)]
    body = marks(*({"kind": "revoke", "token": it} for it in tokens))
    status, reply = api(lab, west, "/v1/marks", body, admin)
    check("an admin's revocation", (status, reply.get("code")), (200, None))
    stop.set()


run(scenario, "--servers", "1")
