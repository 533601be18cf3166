#!/usr/bin/env python3
"""A platform's edit is not checked against stored roles. A role's attribute then stands in for
Junos's patterns (DEV-9), and the estate's own export is refused by apply (CLI-6)."""

from api_kit import api, apply, command, control, new_id, sign_in
from devices_clients import granted, logged_in, new_job
from shells import check, run
from shells_kit import box, subnet


def scenario(lab):
    server, key, file = lab.server(0), lab.facts["admin_key"], lab.dir / "export.yaml"
    (job, record), device = new_job(["own"]), box(lab, "acme", subnet() + ".5")
    role = {
        "name": "own",
        "privilege": 1,
        "rules": [{"deny": "request .*"}, {"permit": ".*"}],
        "attributes": [{"platform": "acme", "tacacs": ["allow-commands=.*"]}],
    }
    grant = {"name": "own", "principal_groups": ["own"], "device_groups": ["*"], "role": "own"}
    plain = {"name": "acme", "like": "junos", "junos_patterns": False}
    apply(
        lab,
        server,
        platforms=[plain],
        devices=[device],
        principals=[record],
        roles=[role],
        grants=[grant],
    )

    def export_applies():
        file.write_text(command(lab, [server], "export", key=key)[1])
        return command(lab, [server], "apply", "--dry-run", file, key=key)[0] == 0

    def edit(**more):
        body = {"request_id": new_id(), "platforms": [{"name": "acme", "like": "junos"}], **more}
        return api(lab, server, "/v1/changes", body, sign_in(lab, server))[0]

    control("the export applies", export_applies(), True)
    control("the edit with the role beside it", edit(roles=[role]), 400)
    if edit() == 200:
        logged_in(lab, server, job, device)
        pairs = granted(server, device, job["name"], ["service=junos-exec"])[1]
        check(f"an allow beats the deny in {pairs}", "allow-commands=.*" in pairs, False)
    check("the export applies", export_applies(), True)


run(scenario, "--servers", "1")
