"""The audit log, but for accounting: it has whatever succeeded, and nothing that did not."""

from collections.abc import Iterator

from checker.history import History, grouped
from checker.tally import Tally
from record import NO, UNSENT, YES

# For each op, its event in the audit log, and the field of a call that the record names.
EVENTS = {
    "key_sign_in": ("sign_in", "sign_in"),
    "code_sign_in": ("sign_in", "sign_in"),
    "emergency_sign_in": ("emergency_sign_in", "sign_in"),
    "extend": ("extend", "request"),
    "mint": ("mint", "token"),
    "redeem": ("redeem", "token"),
    "change": ("change", "request"),
}


def successes(history: History) -> Iterator[Tally]:
    tally = Tally("P13", "each sign-in, mint, login and change that succeeded is in the audit log")
    calls = history.of(*EVENTS) + history.of(*EVENTS, feature="emergency")
    for call in calls if history.audited is not None else ():
        if call.answer == YES:
            event, field = EVENTS[call.op]
            tally.case((event, getattr(call, field)) in history.audited, "it is lost", call)
    yield tally


def searches(history: History) -> Iterator[Tally]:
    tally = Tally("A2", "a search gives each record once, in time order")
    for entries in history.log.values():
        seen, latest = set(), ""
        for entry in entries:
            key = entry["server"], entry["run"], entry["seq"]
            moment = entry["time"].rstrip("Z")  # so that a whole second sorts before its fractions
            tally.case(key not in seen and moment >= latest, f"{key} is repeated or out of order")
            seen.add(key)
            latest = moment
    yield tally


def changes(history: History) -> Iterator[Tally]:
    if not history.run.whole_log:
        return
    tally = Tally("A3", "the log has a saved change's marks or edits, and no refused one as saved")
    entries = [each for event in ("change", "mark", "edit") for each in history.log.get(event, ())]
    by_request = grouped(entries, lambda entry: entry.get("request_id"))
    for change in history.marks.changes:
        its = by_request.get(change.attempts[0].request, ())
        marks = [each for each in its if each["event"] == "mark" and "index" in each]
        if change.refused:
            saved = marks or any(each.get("outcome") == "ok" for each in its)
            tally.case(not saved, "the log says that it was saved", *change.attempts)
        elif change.saves and change.edits_estate:
            edited = any(each["event"] == "edit" for each in its)
            tally.case(edited, "its edits are lost", *change.attempts)
        elif change.saves:
            index = str(change.saves[0].index)
            kept = {each["subject"] for each in marks if each["index"] == index}
            whole = len(kept) == len(set(change.marks))
            tally.case(whole, f"{len(kept)} of its marks are there", *change.attempts)
    yield tally


def logins(history: History) -> Iterator[Tally]:
    tally = Tally("A4", "the log shows a token's login on one line, and none that was refused")
    passed = [each for each in history.log.get("redeem", ()) if each["outcome"] == "ok"]
    for token, entries in grouped(passed, lambda entry: entry["token"]).items():
        if token in history.mints:
            showings = history.showings.get(token, ())
            possible = any(call.answer not in (NO, UNSENT) for call in showings)
            lines = {(e["device"], e.get("port"), e.get("remote_address")) for e in entries}
            tally.case(possible and len(lines) == 1, f"it has {token} on {lines}", *showings)
    yield tally


def proofs(history: History) -> Iterator[Tally]:
    if not history.run.features:
        return
    verified = Tally("A5", "audit verify passes sound files, and names each forgery")
    for call in history.of("verify", feature="proof"):
        right = call.answer == NO and call.flaw in call.reason if call.flaw else call.answer == YES
        verified.case(right, "the wrong finding", call)
    signed = Tally("A6", "each checkpoint is signed, and covers its records as the manual says")
    for call in history.of("checkpoint", feature="proof"):
        signed.case(call.answer == YES, call.reason, call)
    yield from (verified, signed)
