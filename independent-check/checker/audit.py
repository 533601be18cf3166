"""P13, for all but accounting: whatever succeeded has its record."""

from collections.abc import Iterator

from checker.history import History
from checker.tally import Tally
from record import YES

# For each op, its event in the audit log, and the field of a call that the record names.
EVENTS = {
    "key_sign_in": ("sign_in", "sign_in"),
    "code_sign_in": ("sign_in", "sign_in"),
    "mint": ("mint", "token"),
    "redeem": ("redeem", "token"),
    "change": ("change", "request"),
}


def successes(history: History) -> Iterator[Tally]:
    tally = Tally("P13", "each sign-in, mint, login and change that succeeded is in the audit log")
    for call in history.of(*EVENTS) if history.audited is not None else ():
        if call.answer == YES:
            event, field = EVENTS[call.op]
            tally.case((event, getattr(call, field)) in history.audited, "it is lost", call)
    yield tally
