#!/usr/bin/env python3
"""`reseal` skips the secret that the directory keeps for a removed device, and then reports that
nothing is left. After `rotate keyring drop`, a revoked RADIUS shell on that box, which was deaf until then, gets no
Disconnect-Request, though `revoke` says that it is sent one (SHELL-11, OPS-6). With `--control` the
old key is not dropped."""

import sys

from operator_tools import await_state, cli, must, say
from shells import change, check, need, run
from shells_kit import RadiusBox, box, subnet
from upkeep_kit import issue, restart, servers


def scenario(lab):
    west, jobs, cases = lab.server(0), lab.jobs(), {}
    for what in ("listed", "removed"):
        job, device = next(jobs), box(lab, "ios", subnet() + ".1")
        real = RadiusBox(west, device, answering=what == "listed")
        change(lab, west, devices=[{**device, "disconnect_port": real.port}])
        cases[what] = job, real, real.log_in(lab.mint(west, job, device))[0]
    change(lab, west, remove={"devices": [cases["removed"][1].device["name"]]})
    for step in ("add", "use", "drop")[: 2 if "--control" in sys.argv else 3]:
        must("rotate", "keyring", step, "--dir", lab.dir)
        issue(lab, *servers(lab))
        restart(lab, *servers(lab))
        await_state(lab, "current")
        if step == "use":
            say(must("reseal", "--lab", lab.dir))
            say(must("reseal", "--dry-run", "--lab", lab.dir))
    cases["removed"][1].answering = True
    for job, _, _ in cases.values():
        say(must("revoke", job["name"], "--lab", lab.dir))
    for what, (_, real, session) in cases.items():
        judge = need if what == "listed" else check
        judge(f"the {what} box is disconnected", real.gone_within(session, 40), True)
    say(cli("audit", "--event", "disconnect", "--lab", lab.dir)[1])


run(scenario, "--servers", "1")
