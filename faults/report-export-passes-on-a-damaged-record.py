#!/usr/bin/env python3
"""One byte changes in a server's `audit.jsonl` while its collector is down, and perhaps the server too. The record is exported as
it then stands, though two members have it whole (AUD-1, AUD-9)."""

from audit_tools import Collector, add_option, check, need, run, until, write
from traffic import ready
from trail import folder, restart


SERVER = "west-server-0"


def trial(L, tag, down):
    collector = Collector(L)
    add_option(L, SERVER, collector.option)
    restart(L, SERVER)
    ready(L, L.server(0))
    acked = write(L, tag + "whole")
    if down:
        L.do("kill", SERVER)
    with open(folder(L, SERVER) / "audit.jsonl", "r+b") as live:
        live.seek(live.read().rindex(b"whole"))
        live.write(b"whale")
    if down:
        L.do("start", SERVER)
    collector.open()
    need("the export resumes", until(collector.marks, 30))
    until(lambda: acked <= collector.marks(), 20)
    lacking = len(acked - collector.marks())
    changed = "whale" in " ".join(collector.got)
    check(
        f"{tag}: the collector lacks {lacking} records, and has a changed one: {changed}",
        not lacking and not changed,
    )


def scenario(L):
    config = L.dir / SERVER / "config.yaml"
    plain = config.read_text()
    for tag, down in ("running", False), ("down", True):
        config.write_text(plain)
        trial(L, tag, down)


run(scenario, "--servers", "1")
