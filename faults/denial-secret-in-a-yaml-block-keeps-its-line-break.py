#!/usr/bin/env python3
"""A device's secret that is written as a YAML block, as templates and secret stores write one, keeps its
final line break. No device can have such a secret. `apply` refuses a pattern in that form, but takes this
with no warning and shows only `[withheld]`, and then no token works on the device (POL-9).
A refusal, a warning or a login is right. Found by a model tester."""

import time

from api_kit import control
from blackbox import redeem
from devices_clients import command
from shells import check, need, run


def login(lab, number, before):
    device = {
        "name": f"box-{number}",
        "address": f"127.78.0.{number}",
        "secret": f"made-up-secret-no-{number}",
    }
    file = lab.dir / "box.yaml"
    file.write_text(
        f"devices:\n  - name: {device['name']}\n    address: {device['address']}\n"
        f"    platform: ios\n    region: west\n    secret: {before}{device['secret']}\n"
    )
    status, said = command(lab, "apply", file)
    need(f"apply ({said})", status, 0, 1)
    if status == 1 or any("Warning" in it and device["name"] in it for it in said.splitlines()):
        return "refused or warned of"
    time.sleep(1)
    server, job = lab.server(0), next(lab.jobs())
    try:
        return (
            redeem(server, device, job["name"], lab.mint(server, job, device)["token"]) or "noise"
        )
    except OSError:
        return "no answer"


def scenario(lab):
    control("a plain secret", login(lab, 1, ""), "PASS")
    control("secret: |-", login(lab, 2, "|-\n      "), "PASS")
    check("secret: |", login(lab, 3, "|\n      "), "PASS", "refused or warned of")
    check("secret: >", login(lab, 4, ">\n      "), "PASS", "refused or warned of")


run(scenario, "--servers", "1")
