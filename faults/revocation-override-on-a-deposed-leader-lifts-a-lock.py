#!/usr/bin/env python3
"""The directory's leader is cut off while marks are under way, so its log ends with some that were never
committed. The other two members save a lock and a removal at the same indexes, and then lose their disks. The
override on the old leader applies its own tail, and so takes those indexes for ones that it has kept. The
witnesses, which all enforce the lock, hand over nothing, and it is lifted in every region (B5, OPS-3; members.md:
"From level 4 each witness hands over what it denies"). With `--control` no mark is under way at the cut.
Found by a model tester."""

from blackbox import redeem
from core_kit import leader, wait
from operator_tools import (
    await_state,
    cut_off_while_marking,
    directories,
    lose,
    must,
    say,
    signs_in,
    start_with,
    state,
)
from ops_kit import save
from shells import change, check, need, run


def logs_in(lab, server, job, device):
    if signs_in(lab, server, job) >= 300:
        return False
    minted = lab.mint(server, job, device)
    return "token" in minted and redeem(server, device, minted["user"], minted["token"]) == "PASS"


def scenario(lab):
    survivor, jobs = leader(lab, lab.server(0), "directory"), lab.jobs()
    cut = directories(lab).index(survivor)
    others = [n for n in range(3) if n != cut]
    server = lab.server(others[0])
    locked, removed, good = (next(jobs) for _ in range(3))
    outcomes = cut_off_while_marking(lab, cut)
    say(f"at the cut, {outcomes.count('unknown')} marks ended as unknown")
    say(
        f"the lock is saved at {save(lab, server, [{'kind': 'lock', 'principal': locked['name']}])}"
    )
    change(lab, server, remove={"principals": [removed["name"]]})
    before = state(lab, server)["mark_index"]

    lost = [directories(lab)[n] for n in others]
    lose(lab, *lost)
    lab.do("kill", survivor)
    lab.do("heal", lab.regions[cut]["name"])
    wait("the last region has them", lambda: state(lab, lab.server(cut))["mark_index"] >= before)
    cases = {"a locked job": locked, "a removed job": removed}
    for n in range(3):
        for what, job in cases.items():
            need(f"{what} is shut out", logs_in(lab, lab.server(n), job, lab.device(n)), False)

    lab.do("start", *lost)
    start_with(lab, survivor, "--override-floor", "two disks are lost")
    await_state(lab, "current", above=before + 10_000)
    must("status", "--wait", 90, "--lab", lab.dir)
    need("a good job logs in", logs_in(lab, server, good, lab.device(others[0])), True)
    for n in range(3):
        for what, job in cases.items():
            got = logs_in(lab, lab.server(n), job, lab.device(n))
            check(f"{what} logs in, in {lab.regions[n]['name']}", got, False)


run(scenario, "--servers", "1", "--wan-rtt", "200ms")
