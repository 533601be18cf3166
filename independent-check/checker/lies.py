"""Shows that the rules can fail on a real record, by falsifying one call that each has judged."""

import dataclasses

from checker.history import History
from checker.report import RULES
from record import GARBLED, NO, SILENT, YES, Call, Record

PERMIT = {"answer": YES, "reason": ""}
DENY = {"answer": NO, "reason": "No such login."}
PERMITS = ("P1", "P3", "P4", "P5", "P6a", "P6b", "P6c", "P7b", "P8a", "P9", "D1", "D2", "T1", "T2")
DENIALS = ("P7a", "P7c", "P10", "P11a", "P12a", "P12b", "P12c", "S1")
LIES: dict[str, dict] = {
    **dict.fromkeys([*PERMITS, "M2", "M3", "M4", "M5"], PERMIT),
    **dict.fromkeys(["P18a", "P18b", "P18c", "P18d", "P19a", "P19b", "M8", "M10", "K1"], PERMIT),
    **dict.fromkeys([*DENIALS, "P18e", "P19c", "M9", "K2", "A6"], DENY),
    "A5": {"answer": SILENT},
    "P2": {"attributes": "others"},
    "P8c": {"answer": NO, "reason": "no_role"},
    "A1": {"request": "never written"},
    "D3": {"answer": SILENT},
    "D4": {"answer": GARBLED},
    "F1": {"index": -1},
    "M1": {"index": -1},
    "L1": {"text": ""},
    "L2": {"sent": 0, "got": 0},
}


def all_are_caught(record: Record) -> bool:
    """Prints what became of each lie. One whose rule has no case is left out."""
    honest, outcomes = History(record), []
    for rule in RULES:
        for tally in rule(honest):
            if tally.name in LIES and tally.sample:
                false = History(_falsified(record, tally.sample, LIES[tally.name]))
                again = next(each for each in rule(false) if each.name == tally.name)
                outcomes.append(len(again.violations) > len(tally.violations))
                print("caught" if outcomes[-1] else "MISSED", tally.name, tally.promise, flush=True)
    return bool(outcomes) and all(outcomes)


def _falsified(record: Record, evidence: tuple[Call, ...], lie: dict) -> Record:
    """Tells the lie about the last of these calls of which it is not true.

    A permit takes the place of a refusal if it can, since one with no decision may be a resend.
    """
    untrue = [call for call in reversed(evidence) if dataclasses.replace(call, **lie) != call]
    true = max(untrue, key=lambda call: lie is PERMIT and call.answer == NO)
    calls = [dataclasses.replace(call, **lie) if call is true else call for call in record.calls]
    if true.op == "mint" and lie is DENY:  # Nobody can use a token that was never given.
        calls = [call for call in calls if call.op == "mint" or call.token != true.token]
    return dataclasses.replace(record, calls=calls)
