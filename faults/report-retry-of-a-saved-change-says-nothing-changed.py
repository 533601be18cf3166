#!/usr/bin/env python3
"""`apply --retry ID` of a change that was saved exits 1 with "Nothing was changed" if the files no
longer fit the estate, since the server plans the request before it looks its id up. API-1, CLI-1.
The first attempt is given its id with --retry too, and stands for one whose reply was lost."""

import json
from typing import Any

from api_kit import apply, command, control, new_id, run
from blackbox import Lab
from shells import check, need


def scenario(lab: Lab) -> None:
    server, admin = lab.server(0), lab.facts["admin_key"]

    def attempt(file: str, request: str, *options: str) -> tuple[int, str]:
        args = ("apply", lab.dir / file, "--retry", request, *options)
        code, _, err = command(lab, [server], *args, key=admin)
        return code, err.strip().splitlines()[-1][-90:] if code else ""

    def boxes(start: int, count: int) -> list[dict[str, Any]]:
        same = {"platform": "ios", "region": lab.regions[0]["name"], "secret": "s" * 20}
        numbers = range(start, start + count)
        return [{"name": f"box-{n}", "address": f"127.8.0.{n}", **same} for n in numbers]

    devices = json.loads(command(lab, [server], "export", "devices", "--json", key=admin)[1])
    (lab.dir / "sync.json").write_text(json.dumps({"devices": devices["devices"] + boxes(1, 1)}))
    request, prune = new_id(), ("--prune", "devices")
    need("the sync is saved", attempt("sync.json", request, *prune), (0, ""))
    apply(lab, server, devices=boxes(10, 2))
    control("its retry, after 2 devices were added", attempt("sync.json", request, *prune), (0, ""))
    apply(lab, server, devices=boxes(20, 12))
    check("its retry, after 12 more were added", attempt("sync.json", request, *prune), (0, ""))

    grant = {"name": "g", "role": "r", "principal_groups": ["*"], "device_groups": ["*"]}
    (lab.dir / "grant.json").write_text(json.dumps({"grants": [grant]}))
    apply(lab, server, roles=[{"name": "r", "privilege": 1, "rules": []}])
    request = new_id()
    need("the grant is saved", attempt("grant.json", request), (0, ""))
    control("its retry", attempt("grant.json", request), (0, ""))
    apply(lab, server, remove={"roles": ["r"], "grants": ["g"]})
    check("its retry, after its role was removed", attempt("grant.json", request), (0, ""))


run(scenario, "--servers", "1")
