#!/usr/bin/env python3
"""A leaver's name is mistyped under `remove`. `apply` counts a record that never existed as unchanged,
says "Saved", exits 0 and warns of nothing, and the job goes on signing in. `revoke` refuses the same
name. A refusal, or any output that gives the name, is right. Found by a model tester."""

import time

from api_kit import apply, control, key_status, new_job
from devices_clients import command
from shells import check, run


def scenario(lab):
    server, file = lab.server(0), lab.dir / "leaver.yaml"
    record, key = new_job("contractor")
    apply(lab, server, principals=[record])
    control("revoke of the mistyped name exits", command(lab, "revoke", "contracter")[0], 1)
    file.write_text("remove:\n  principals: [contracter]\n")
    status, said = command(lab, "apply", file)
    check(
        f"apply exits {status} with {said!r}. It tells", status != 0 or "contracter" in said, True
    )
    time.sleep(1)
    control("the key after that", key_status(lab, server, key), 200)
    file.write_text("remove:\n  principals: [contractor]\n")
    command(lab, "apply", file)
    time.sleep(1)
    control("the key after the right name is removed", key_status(lab, server, key), 401)


run(scenario, "--servers", "1")
