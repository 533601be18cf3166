#!/usr/bin/env python3
"""A region knows that its marks have diverged, and refuses. `lock` says "central: enforced". When
the region is then cut off it forgets that, gives leases again, and permits the shell that it had
denied. That breaks CORE-4, P6 and SHELL-10. The control is the refusal before the cut."""


import time

from blackbox import Lab
from operator_tools import cut_off_east, log_of, must, say, state, stores
from ops_kit import copy_region, restore_west_and_vouch, save
from shells import Shell, check, need, run


def scenario(lab: Lab) -> None:
    west, central, job = lab.server(0), lab.server(1), next(lab.jobs())
    shell = Shell(lab, central, job, lab.device(1), task=1, port="tty1")
    copy_region(lab, 0)
    cut_off_east(lab)
    for _ in range(4):
        save(lab, west, [{"kind": "revoke", "principal": "job-19"}])
    time.sleep(3)
    need("the shell is good", shell.run(), "PASS")
    restore_west_and_vouch(lab)
    save(lab, west, [{"kind": "revoke", "principal": "job-17"}])
    lab.do("heal", "central")
    time.sleep(12)
    said = must("lock", job["name"], "--lab", lab.dir)
    time.sleep(3)
    need("central knows", any("diverged" in log_of(lab, it) for it in stores(lab, 1)), True)
    need("control: central denies the locked job's command", shell.run(), "FAIL")
    lab.do("cut", "central")
    time.sleep(8)
    say(f"{said}\ncentral {state(lab, central)}")
    check("the same command, once central is cut off", shell.run(), "FAIL")


run(scenario, "--servers", "1")
