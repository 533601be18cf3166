"""A request that gives access is judged as things stood for it, and an admin as they stand now."""

import json
import time

from checker.timeline import DENY_S
from clients.api import new_request_id
from clients.https import Https
from record import NO, YES
from scenarios.scene import Scene, expect


def unlock_that_waited_lifts_no_newer_lock(scene: Scene) -> str:
    """It names no lock, and lies unread at a paused server while the job is locked again."""
    job, paused = scene.fleet.jobs[6], scene.fleet.servers_in("east")[1]
    scene.mark("west", ("lock", "principal", job.name))
    body = {"request_id": new_request_id(), "marks": [{"kind": "unlock", "principal": job.name}]}
    headers = {"Authorization": f"Bearer {scene.admin.credential}"}
    connection = Https(scene.fleet.ca).connect(paused.api)
    connection.request("GET", "/v1/status")
    connection.getresponse().read()
    scene.lab.pause(paused)
    connection.request("POST", "/v1/marks", json.dumps(body), headers)
    scene.mark("west", ("unlock", "principal", job.name))
    scene.mark("west", ("lock", "principal", job.name))
    scene.lab.resume(paused)
    status = connection.getresponse().status
    connection.close()
    expect(status == 409, "the late unlock to conflict", status)
    time.sleep(DENY_S)
    calls = [scene.api.key_sign_in(server, job)[0] for server in scene.fleet.servers]
    expect(all(call.answer == NO for call in calls), "the newer lock to stand", *calls)
    return f"it got 409, and {len(calls)} servers kept the job out"


def locked_admin_reads_nothing(scene: Scene) -> str:
    job = scene.fleet.jobs[8]
    promotion = {"principals": [{"name": job.name, "kind": "job", "admin": True}]}
    call = scene.api.apply(scene.server("west"), scene.admin, promotion)
    expect(call.answer == YES, "the promotion to be saved", call)
    time.sleep(DENY_S)
    credential = scene.sign_in("west", job).credential
    paths = ("/v1/logins", f"/v1/locks?principal={job.name}", "/v1/audit?limit=1")
    reads = [(server, path) for server in scene.fleet.servers for path in paths]

    def statuses() -> set[int]:
        return {scene.api.send(server, path, None, credential)[0] for server, path in reads}

    expect(statuses() == {200}, "an admin to read")
    scene.mark("east", ("lock", "principal", job.name))
    time.sleep(DENY_S)
    expect(statuses() == {401}, "a locked admin to be refused")
    return f"{len(reads)} reads passed before the lock, and none after it"
