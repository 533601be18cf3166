#!/usr/bin/env python3
"""A role of 100 short denies and then `permit: show .*` got an allow for `show` on Junos in 0.3.0.
Now it is past the bound on work, and its user can run nothing there (POL-2)."""

import time
import uuid

from devices_clients import granted, logged_in, new_job
from shells import admin, check, need, run


def scenario(lab):
    server, router = lab.server(0), lab.device(0, "junos")
    for count in (20, 100):
        rules = [
            {"deny": f"(no |default )?(interface|int) (gi|te|hu)0/0/{n}( .*)?"}
            for n in range(count)
        ]
        job, record = new_job()
        name = job["name"]
        body = {
            "request_id": str(uuid.uuid4()),
            "principals": [record],
            "roles": [{"name": name, "privilege": 5, "rules": [*rules, {"permit": "show .*"}]}],
            "grants": [
                {"name": name, "principal_groups": [name], "device_groups": ["*"], "role": name}
            ],
        }
        dry = lab.post(server, "/v1/changes", {**body, "dry_run": True}, admin(lab, server))[1]
        print("      warnings:", dry.get("diff", {}).get("warnings"))
        status, reply = lab.post(server, "/v1/changes", body, admin(lab, server))
        need("the role is saved", status, 200)
        time.sleep(1)
        logged_in(lab, server, job, router)
        pairs = granted(server, router, name, ["service=junos-exec"])[1]
        allowed = any(it.startswith("allow-commands") and "show" in it for it in pairs)
        (need if count == 20 else check)(f"show is allowed after {count} denies", allowed, True)


run(scenario, "--servers", "1")
