#!/usr/bin/env python3
"""Falsifies one kind of answer at a time, and requires that second.py notices. usage: second_lies.py ROUND"""

import json
import sys
from pathlib import Path

from second import Second


def sleeper(do, **fields):
    return lambda e: e["k"] == "z" and e["do"] == do and fields.items() <= e.items()


LIES = {
    "B1": (lambda e: e["k"] == "redeem" and e["why"] == "already_used", {"res": "PASS"}),
    "B2": (lambda e: e["k"] == "redeem" and e["srv"].endswith("0"), {"attrs": "other"}),
    "B3": (lambda e: "step" in e and e["k"] == "signin" and e["st"] == 401, {"st": 200}),
    "B8": (lambda e: e["k"] == "write" and e["st"] == 503, {"outcome": "saved"}),
    "B5/B6 a revoked linux": (sleeper("ask", res="FAIL", kind="linux"), {"res": "PASS"}),
    "B5/B6 a revoked nxos": (sleeper("ask", res="FAIL", kind="nxos"), {"res": "PASS"}),
    "P15": (sleeper("ask", why="device_locked"), {"res": "PASS"}),
    "a good nxos": (sleeper("ask", res="PASS"), {"res": "FAIL", "why": "barred"}),
    "with no fault": (lambda e: e["k"] == "ask" and e["res"] == "PASS", {"res": "TIMEOUT"}),
    "SHELL-2 the plain": (sleeper("mint"), {"given": "somebody+1"}),
    "SHELL-3": (sleeper("list", open=[]), {"rows": [[None, "live"]]}),
    "SHELL-8": (sleeper("list"), {"rows": []}),
}
lines, missed = Path(sys.argv[1], "record.jsonl").read_text().splitlines(), 0
for rule, (chosen, lie) in LIES.items():
    events = [{**e, **lie} if chosen(e) else e for e in map(json.loads, lines)]
    caught = any(name.startswith(rule) for name in Second(sys.argv[1], events).bad)
    print("caught" if caught else "MISSED", rule)
    missed += not caught
sys.exit(bool(missed))
