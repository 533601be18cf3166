#!/usr/bin/env python3
"""Plants lies in a round's record, one at a time, and requires that each breaks the rule that it should. usage: lies.py ROUND
It learns from a first judgement which answers each rule looked at, and falsifies one of them."""

import sys

import check


PERMIT, DENY = {"res": "PASS", "why": ""}, {"res": "FAIL", "why": "no_login"}
LIES = [  # the rule that looked at the answer, the lie, and the rule that must catch it if that is another
    ("P6/B6 deadline: revoked shell is denied", PERMIT),
    ("P5/B5 30 s after saved: revoked shell is denied", PERMIT),
    ("P9/B10 after a restart: revoked shell is denied", PERMIT),
    ("P15 local lock: revoked shell is denied", PERMIT),
    ("SHELL-5 edit: revoked shell is denied", PERMIT),
    ("SHELL-7 logout: shell expires", PERMIT),
    (
        "P6/B6 deadline: revoked shell is denied",
        {"res": "TIMEOUT"},
        "P6/DEV-1 a revoked shell gets its denial within 2 s",
    ),
    ("P2/B2/B9 a resend gets the same answer", {"attrs": "other"}),
    ("P11 no refusal without a cause (login)", {"why": "revoked"}),
    ("P11 no refusal without a cause (login)", PERMIT, "P1/B1 a token redeems once"),
    ("P3 a retry gets the same sign-in", {"id": "sign-in:other"}, "P3/B3 a step signs in once"),
    ("P4/B4 no code in a cut", {"st": 200, "id": "sign-in:other"}),
    ("P8/B8 a change in a cut fails visibly", {"st": 200, "index": 1}),
    ("P7/B7 refuses past the ceiling", {**PERMIT, "st": 200, "id": "token:0:x:y", "user": "x"}),
    ("P11 calm: good command served", DENY, "P11 no good command is denied on the merits"),
    ("P11 calm: good command served", {"res": "TIMEOUT"}),
    ("P12 one bad member: good command served", {"res": "FAIL", "why": "no_lease"}),
    ("P7/B7 cut: good command served", {"res": "FAIL", "why": "no_store"}),
    ("POL-1/API-1 an old or refused policy permits nothing", PERMIT),
    ("API-1 a retry applies at most once", {"index": 10**6}),
    ("SHELL-8 an open shell is listed", {"rows": [], "unnamed": []}),
    ("CORE-4/P9 a serving mirror only moves forward", {"index": 1}),
    (
        "P11 calm: good accounting served",
        {"uid": "neverwritten"},
        "P13/AUD-1 each acknowledged record is kept",
    ),
]


class Noting(check.Judge):
    def case(j, rule, holds, e=None, note=""):
        if holds and hasattr(e, "at"):
            j.__dict__.setdefault("looked", {}).setdefault(rule, []).append(e.at)
        super().case(rule, holds, e, note)


events, audit = check.load(sys.argv[1])
for at, event in enumerate(events):
    event["at"] = at
honest, missed = Noting(events, audit), 0
for rule, lie, *catcher in LIES:
    catcher, places = (catcher or [rule])[0], honest.looked.get(rule, [])
    if "P1/" in catcher or "(login)" in catcher:
        places = [
            at
            for at in places
            if events[at]["why"] == "already_used" and not honest.shells[events[at]["sh"]].hits
        ]
    if not places:
        print(f"no case   {rule}")
        continue
    at = places[len(places) // 2]
    doctored = check.Judge(events[:at] + [{**events[at], **lie}] + events[at + 1 :], audit)
    caught = len(doctored.broken[catcher]) > len(honest.broken[catcher])
    missed += not caught
    print(f"{'caught' if caught else 'MISSED'}    {catcher}", flush=True)
sys.exit(bool(missed))
