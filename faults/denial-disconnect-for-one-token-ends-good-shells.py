#!/usr/bin/env python3
"""Default settings. One token of a job is revoked. Shells of the job's other tokens are sent a
Disconnect-Request with no Acct-Session-Id, though their start records gave the id and the Class."""

import time

from shells import change, check, mark, need, run
from shells_kit import RadiusBox, box, radius_record, subnet


class RenumberingBox(RadiusBox):
    """Its records have another NAS-Port than its Access-Requests."""

    def open_shell(self, minted):
        self.log_in(minted, nas_port=3, shells=0)
        self.sessions["A1"] = (minted["user"], 9, [], int(time.time()))
        radius_record(self.server, self.device, (40, 1), (1, minted["user"]), (5, 9), (44, "A1"))


def scenario(lab):
    west, jobs = lab.server(0), lab.jobs()
    for what, count in (("control, 200 shells", 200), ("270 shells", 270)):
        job, real = next(jobs), RadiusBox(west, box(lab, "junos", subnet() + ".1"))
        change(lab, west, devices=[{**real.device, "disconnect_port": real.port}])
        credential = lab.sign_in(west, job["key"])
        for _ in range(count):
            minted = lab.post(west, "/v1/tokens", {"device": real.device["name"]}, credential)[1]
            (last,) = real.log_in(minted)
        mark(lab, west, "revoke", 0, token=minted["id"])
        need("the revoked shell is ended", real.gone_within(last, 15), True)
        time.sleep(8)
        check(f"{what} on one port: good ones ended", count - 1 - len(real.sessions), 0)

    job, real = next(jobs), RenumberingBox(west, box(lab, "junos", subnet() + ".1"))
    change(lab, west, devices=[{**real.device, "disconnect_port": real.port}])
    real.open_shell(lab.mint(west, job, real.device))
    for what, device in (("control, another device", lab.device(0)), ("this device", real.device)):
        mark(lab, west, "revoke", 0, token=lab.mint(west, job, device)["id"])
        check(f"an unspent token for {what}: the shell is ended", real.gone_within("A1", 8), False)


run(scenario, "--servers", "1")
