#!/usr/bin/env python3
"""Central has changes that the directory lost (a wrong `vouch`). It knows, and its servers refuse. A
saved lock is still not enforced, in two ways (P5, P6, CORE-4). Each has its control before it.

abroad  Its shard answers other regions' servers from its own marks, so the locked shell runs there.
image   Its witness offers its image. A few seconds with no directory majority, and the healthy
        regions take it, which lifts the lock there."""


import time

from blackbox import Lab, seconds_until
from core_kit import revoke_old_tokens
from operator_tools import cut_off_east, log_of, must, say, signs_in, state, stores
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
    in_west = Shell(lab, west, job, lab.device(0), task=1, port="tty1")
    copy_region(lab, 0)
    cut_off_east(lab)
    for _ in range(4):
        save(lab, west, [{"kind": "revoke", "principal": "job-19"}])
    revoke_old_tokens(lab, west, 12)  # Over 8 MiB, which is all that a witness keeps.
    time.sleep(3)
    restore_west_and_vouch(lab)
    save(lab, west, [{"kind": "revoke", "principal": "job-17"}])
    need("the shell is good", shell.run(), "PASS")
    lab.do("heal", "central")
    time.sleep(12)
    say(must("lock", job["name"], "--lab", lab.dir).split("\nA shell")[0])

    def knows() -> bool:
        return any("diverged" in log_of(lab, it) for it in stores(lab, 1))

    need("central finds out once its member has stopped", seconds_until(knows, 60) is None, False)
    time.sleep(2)
    need("control: central's own server denies the shell", shell.run(), "FAIL")

    need("control: west's server denies the job's shell in west", in_west.run(), "FAIL")
    for region in (0, 2):
        shell.server = lab.server(region)
        check(f"abroad: the same shell's command at {shell.server['id']}", shell.run(), "FAIL")

    time.sleep(5)
    for region in (0, 2):
        need("control: with a majority the lock holds", logs_in(lab, region, job), False)
    say(f"west before: {state(lab, west)}")
    lab.do("pause", "west-directory")  # Central's has stopped, so this leaves no majority.
    time.sleep(8)
    say(f"west meanwhile: {state(lab, west)}")
    for region in (0, 2):
        name = lab.regions[region]["name"]
        check(f"image: the locked job logs in in {name}", logs_in(lab, region, job), False)
    lab.do("resume", "west-directory")
    time.sleep(8)
    for region in (0, 2):
        server = lab.server(region)
        check(f"image: afterwards {server['id']} is", state(lab, server)["state"], "current")


run(scenario, "--servers", "1")
