#!/usr/bin/env python3
"""A device is imported with `--device-secret-file` after the backup, so a restore knows it only from
the audit log, and says to apply it again. The same `apply` then exits 0 and changes nothing, because
the device is no longer new. It keeps a secret that no box has, and nobody can log in to it. That
breaks OPS-14, and in 0.3.0 that `apply` mended it. With `--control` the file holds the secret."""


import sys
import time

from blackbox import Lab
from operator_tools import must, restore_everything, say
from shells import Shell, check, need, run


def scenario(lab: Lab) -> None:
    west, job, backup = lab.server(0), next(lab.jobs()), lab.dir / "latchkey.backup"
    box = {"name": "box-1", "address": "127.9.0.1", "platform": "ios", "region": "west"}
    secret, file = "the-secret-of-this-box", lab.dir / "devices.yaml"
    written = {**box, "secret": secret} if "--control" in sys.argv else box
    file.write_text("devices:\n- {%s}\n" % ", ".join(f"{k}: {v}" for k, v in written.items()))
    (lab.dir / "secret").write_text(secret)

    def apply() -> str:
        said = must("apply", file, "--device-secret-file", lab.dir / "secret", "--lab", lab.dir)
        time.sleep(2)
        return str(said)

    def logs_in() -> bool:
        try:
            return bool(
                Shell(lab, west, job, {**box, "secret": secret}, must=False).login == "PASS"
            )
        except (OSError, IndexError, KeyError):
            return False

    must("backup", backup, "--lab", lab.dir)
    apply()
    need("a login before the loss", logs_in(), True)
    say([line for line in restore_everything(lab, backup).splitlines() if "box-1" in line])
    say(apply())
    check("a login after the same apply", logs_in(), True)


run(scenario, "--servers", "1")
