#!/usr/bin/env python3
"""Central has changes that the directory lost (a wrong `vouch`), and so has its directory member, which
runs on while the leader cannot reach it. Its answer passes for a check of the majority's, and every
witness takes its image. All regions stay `current`, and none enforces a new lock (P5, P6, CORE-4).
With `--control` that member is down instead."""


import sys
import time

from blackbox import Lab
from core_kit import revoke_old_tokens
from operator_tools import cut_off_east, must, say, signs_in, state
from ops_kit import copy_region, restore_west_and_vouch, save
from shells import Shell, check, need, run


def logs_in(lab: Lab, region: int, job: dict) -> bool:
    server = lab.server(region)
    if signs_in(lab, server, job) != 200:
        return False
    shell = Shell(lab, server, job, lab.device(region, "iosxr"), port="tty7", must=False)
    return (shell.login, shell.run()) == ("PASS", "PASS")


def scenario(lab: Lab) -> None:
    west, central, job = lab.server(0), lab.server(1), next(lab.jobs())
    shell = Shell(lab, central, job, lab.device(1), task=1, port="tty1")
    copy_region(lab, 0)
    cut_off_east(lab)
    for _ in range(4):
        save(lab, west, [{"kind": "revoke", "principal": "job-19"}])
    revoke_old_tokens(lab, west, 12)  # Over 8 MiB, which is all that a witness keeps.
    time.sleep(3)
    restore_west_and_vouch(lab)
    save(lab, west, [{"kind": "revoke", "principal": "job-17"}])
    need("the shell is good", shell.run(), "PASS")
    if "--control" in sys.argv:
        lab.do("kill", "central-directory")
    else:
        lab.do("isolate", "central-directory", "--from", "peers")
    lab.do("heal", "central")
    time.sleep(5)
    say(must("lock", job["name"], "--lab", lab.dir).split("\nA shell")[0])
    time.sleep(12)
    check("the locked shell in central, 12 s after the lock", shell.run(), "FAIL")
    for region in range(3):
        name = lab.regions[region]["name"]
        say(f"{name}: {state(lab, lab.server(region))}")
        check(f"the locked job logs in in {name}", logs_in(lab, region, job), False)


run(scenario, "--servers", "1")
