#!/usr/bin/env python3
"""Default settings. A revoked RADIUS shell is gone with no stop record, as after a reboot. Its user
signs in again, and logs in on the same NAS-Port. A later try of the old Disconnect-Request is
refused, is sent again without its Acct-Session-Id, and ends the good shell."""

from concurrent.futures import ThreadPoolExecutor

from shells import change, check, mark, need, run
from shells_kit import RadiusBox, box, subnet


CASES = (
    "control, the box answered at once",
    "the box was rebooting at the revocation",
    "the box answered, and its record later gains a group",
)


def scenario(lab):
    west, jobs = lab.server(0), lab.jobs()
    boxes = [RadiusBox(west, box(lab, "junos", subnet() + ".1")) for _ in CASES]
    records = [{**it.device, "disconnect_port": it.port} for it in boxes]
    change(lab, west, devices=records)

    def one(what, real, record, job):
        real.log_in(lab.mint(west, job, record))
        real.sessions.clear()
        real.answering = "rebooting" not in what
        mark(lab, west, "revoke", 11, principal=job["name"])
        need("a first request", bool(real.requests), True)
        real.answering = True
        (good,) = real.log_in(lab.mint(west, job, record))
        if "group" in what:
            change(lab, west, devices=[{**record, "groups": ["edge"]}])
        check(f"{what}: the good shell is ended", real.gone_within(good, 25), False)

    with ThreadPoolExecutor() as pool:
        list(pool.map(one, CASES, boxes, records, jobs))


run(scenario, "--servers", "1")
