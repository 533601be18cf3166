#!/usr/bin/env python3
"""A NetBox tag `¬pci` gives the group `not-pci`, but a grant that names the tag in its own script still loses
the sign. So it gives the devices tagged `pci`, and not those that it names. Found by a model tester."""

import time

from api_kit import apply, command, control, new_job, run
from shells import check, need


TAGS = {"in": "pci", "out": "¬pci", "tokyo": "東京", "elsewhere": "!東京"}


def scenario(lab):
    server, table, secret = lab.server(0), lab.dir / "netbox.csv", lab.dir / "secret"
    secret.write_text("s" * 20)
    rows = [
        f"{name},Active,West,Cisco IOS,127.8.0.{n}/24,{tag}\n"
        for n, (name, tag) in enumerate(TAGS.items(), 1)
    ]
    table.write_text("Name,Status,Site,Platform,IP Address,Tags\n" + "".join(rows), "utf-8")
    args = ("apply", "--device-secret-file", secret, table)
    need("the export is applied", command(lab, [server], *args, key=lab.facts["admin_key"])[0], 0)
    for judge, name in ((control, "tokyo"), (check, "out"), (check, "elsewhere")):
        job, key = new_job("job-" + name, groups=[name])
        apply(lab, server, principals=[job])
        grants = lab.dir / "grants.yaml"
        grant = f"name: {name}, principal_groups: [{name}], device_groups: ['{TAGS[name]}']"
        grants.write_text("grants: [{" + grant + ", role: operator}]\n", "utf-8")
        refused = command(lab, [server], "apply", grants, key=lab.facts["admin_key"])[0] != 0
        time.sleep(1)
        given = [it for it in TAGS if "token" in lab.mint(server, {"key": key}, {"name": it})]
        judge(
            f"a grant for {TAGS[name]} gives", given, [] if refused and judge is check else [name]
        )


run(scenario, "--servers", "1")
