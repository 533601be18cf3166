#!/usr/bin/env python3
"""An admin deletes the two lines of a job's only key from the file that `latchkey new job` wrote, and
applies it. `keys:` with nothing under it is read as no `keys` at all, so `apply` says "Saved", warns of
nothing, and the key works on, though "a key left out of `keys` is revoked for good" (SEC-8).
A revocation, a refusal or a warning is right. Found by a model tester."""

import re
import subprocess
import time

from api_kit import control, key_status
from devices_clients import command
from shells import check, need, run


def outcome(lab, name, edit):
    subprocess.run(
        ["./latchkey", "new", "job", name, "--dir", lab.dir], check=True, capture_output=True
    )
    file, key = lab.dir / f"{name}.yaml", (lab.dir / f"{name}.key").read_text().strip()
    need("the job is added", command(lab, "apply", file)[0], 0)
    time.sleep(1)
    need("its key signs in", key_status(lab, lab.server(0), key), 200)
    file.write_text(edit(re.sub(r".*(id|hash): .*\n", "", file.read_text())))
    status, said = command(lab, "apply", file)
    print(file.read_text() + said, end="")
    if status == 1 or "Warning" in said:
        return "refused or warned of"
    time.sleep(2.1)
    return "works" if key_status(lab, lab.server(0), key) == 200 else "revoked"


def scenario(lab):
    control(
        "keys: []", outcome(lab, "first", lambda it: it.replace("keys:", "keys: []")), "revoked"
    )
    got = outcome(lab, "second", lambda it: it)
    check("the key whose lines were deleted", got, "revoked", "refused or warned of")


run(scenario, "--servers", "1")
