#!/usr/bin/env python3
"""The directory loses changes that central has (a wrong `vouch`). Central's witness is ahead, and no
longer has the deltas back to the directory's index, so it cannot compare chains. It stays `current`,
`lock` says "central: enforced", and the locked job's shell runs. The other witnesses then take
central's image, which lifts the saved lock there too. That breaks CORE-4, P5 and SHELL-10.
With `--control` little is lost, the deltas reach, and central refuses."""


import sys
import time

from blackbox import Lab
from core_kit import revoke_old_tokens
from operator_tools import cut_off_east, must, say, state
from ops_kit import copy_region, restore_west_and_vouch, save
from shells import Shell, check, need, run


def scenario(lab: Lab) -> None:
    west, central, job = lab.server(0), lab.server(1), next(lab.jobs())
    shell = Shell(lab, central, job, lab.device(1), task=1, port="tty1")
    copy_region(lab, 0)
    cut_off_east(lab)
    for _ in range(4):
        save(lab, west, [{"kind": "revoke", "principal": "job-19"}])
    if "--control" not in sys.argv:
        revoke_old_tokens(lab, west, 12)  # Over 8 MiB, which is all that a witness keeps.
    time.sleep(3)
    need("the shell is good", shell.run(), "PASS")
    restore_west_and_vouch(lab)
    save(lab, west, [{"kind": "revoke", "principal": "job-17"}])
    lab.do("heal", "central")
    time.sleep(12)
    say(must("lock", job["name"], "--lab", lab.dir))
    time.sleep(11)
    say(f"west {state(lab, west)}\ncentral {state(lab, central)}")
    check("the locked job's command in central, 11 s after the lock", shell.run(), "FAIL")
    for server in (west, central, lab.server(2)):
        status = lab.post(server, "/v1/sign-ins", {"key": job["key"]})[0]
        check(f"the locked job signs in at {server['id']}", status == 200, False)


run(scenario, "--servers", "1")
