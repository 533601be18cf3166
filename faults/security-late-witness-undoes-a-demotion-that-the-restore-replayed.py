#!/usr/bin/env python3
"""East is cut off after the backup. Then `ops` is promoted and the first admin is demoted. The two other regions
lose all but their audit folders, and the restore replays that change. The operator removes the restore's own admin
before the heal, as its report invites, and since `ops` works. East's witness is ahead of the backup but behind the
audit log. At the heal the directory takes its older record, so the demoted job is a full admin again, and `ops` is
locked (OPS-2: a restore errs toward denial). With `--control` the restore's admin stays until the heal, as in the
runbook's step 7. Found by a model tester."""

import sys
import time

from api_kit import api, apply, new_job, sign_in
from operator_tools import (
    await_state,
    cli,
    cut_off_east,
    directories,
    install,
    lose,
    must,
    restore,
    say,
    start_with,
    state,
    stores,
)
from shells import check, need, run


def rights(lab, server, key):
    status, reply = api(lab, server, "/v1/sign-ins", {"key": key})
    if status != 200:
        return "refused"
    is_admin = api(lab, server, "/v1/whoami", None, reply["credential"])[1].get("admin")
    return "admin" if is_admin else "plain"


def scenario(lab):
    west, (ops, ops_key), old_key = lab.server(0), new_job("ops"), lab.facts["admin_key"]
    apply(lab, west, principals=[ops])
    must("backup", lab.dir / "backup", "--lab", lab.dir)
    apply(lab, west, principals=[new_job("unrelated")[0]], wait=2)
    cut_off_east(lab)
    swapped = [{**ops, "admin": True}, {"name": "admin", "kind": "job"}]
    apply(lab, west, principals=swapped, wait=2)
    before = state(lab, west)["mark_index"]
    servers, members = [lab.server(n)["id"] for n in (0, 1)], stores(lab, 0) + stores(lab, 1)
    lab.do("kill", *servers)
    lose(lab, *directories(lab), *members)
    for each in servers:
        for file in (lab.dir / each / "snapshots").iterdir():
            file.unlink()
    audit = [word for each in servers for word in ("--audit", lab.dir / each / "audit")]
    status, report = restore(lab, lab.dir / "backup", *audit)
    say(report)
    need("the restore", status, 0)
    install(lab, *directories(lab)[:2])
    firsts = [stores(lab, n)[0] for n in (0, 1)]
    lab.do("start", *servers, *(each for each in members if each not in firsts))
    for each in firsts:
        start_with(lab, each, "--override-floor", "the region is lost")
    time.sleep(15)
    for each in directories(lab)[:2]:
        cli("vouch", "--config", lab.dir / each / "config.yaml", "--reason", "just restored")
    await_state(lab, "current", [0, 1], above=before + 10_000)
    need("the restore has the demotion", rights(lab, west, old_key), "plain")
    need("and the promotion", rights(lab, west, ops_key), "admin")
    if "--control" not in sys.argv:
        added = (lab.dir / "restored" / "admin.key").read_text().strip().split("_")[-1]
        apply(lab, west, sign_in(lab, west, ops_key), remove={"principals": [added]})

    lab.do("heal", "east")
    install(lab, "east-directory")
    await_state(lab, "current", above=before + 10_000)
    time.sleep(3)
    say("ops is now " + rights(lab, west, ops_key))
    for n in range(3):
        got = rights(lab, lab.server(n), old_key)
        check(f"the demoted job in {lab.regions[n]['name']}", got, "plain", "refused")


run(scenario, "--servers", "1")
