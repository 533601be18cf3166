#!/usr/bin/env python3
"""Two disks of a shard are lost, and all three members run. members.md says that "one override is
enough, whichever disks are empty". Given to the member that has the data, it is ignored with no word
in any log, and the region stays down. The control gives it to an empty member."""


from blackbox import Lab
from operator_tools import cli, log_of, lose, say, start_with, stores
from shells import check, need, run


def scenario(lab: Lab) -> None:
    survivor, *empty = stores(lab, 2)
    lose(lab, *empty)
    lab.do("start", *empty)
    lab.do("kill", survivor)
    start_with(lab, survivor, "--override-floor", "two disks are lost")
    status, said = cli("status", "--wait", 40, "--lab", lab.dir)
    say("\n".join(log_of(lab, survivor).splitlines()[-3:]))
    check(f"status --wait after one override ({said[:60]})", status, 0)
    if status != 0:
        lab.do("kill", empty[0])
        start_with(lab, empty[0], "--override-floor", "two disks are lost")
        need("control: an empty member's", cli("status", "--wait", 60, "--lab", lab.dir)[0], 0)


run(scenario, "--servers", "1")
