"""P19, and the same limits on a job's key: its addresses, its expiry and its end."""

from collections.abc import Iterator

from checker.bounds import is_in_a_live_login, may_be_stale, must_fail, must_work
from checker.entitled import EXPIRY_SLACK_S
from checker.history import History
from checker.marks import Change
from checker.tally import Tally
from record import YES, Call


def passwords(history: History) -> Iterator[Tally]:
    if not history.run.features:
        return
    limits = Tally("P19a", "a password works only under its name, from its addresses, in its time")
    ended = Tally("P19b", "a revoked, dropped or locked password and its shells never work again")
    served = Tally("P19c", "any other works again and again, even beside an ended one")
    logins = {call.request: call for call in history.of("redeem", feature="service")}
    for call in history.of("redeem", "command", feature="service"):
        ends, live = _endings(history, call), is_in_a_live_login(history, call, logins)
        overdue = (
            each
            for each in ends
            if call.sent > history.timeline.deadline(history.region(call), each.saved)
        )
        if end := next(overdue, None):
            if live or call.answer == YES:
                must_fail(history, ended, "it was ended", end.saves[0], call)
        elif live and not any(each.sent < call.got for each in ends):
            _within_its_limits(history, call, limits, served)
    yield from (limits, ended, served)


def keys(history: History) -> Iterator[Tally]:
    if not history.run.features:
        return
    limits = Tally("K1", "a key signs in only from its addresses, and no sign-in outlasts it")
    served = Tally("K2", "until then it works")
    for call in history.of("key_sign_in", "mint", feature="key"):
        _within_its_limits(history, call, limits, served)
    yield from (limits, served)


def _within_its_limits(history: History, call: Call, limits: Tally, served: Tally) -> None:
    """A service's open shell goes on when its password expires."""
    expires = call.op != "command"
    if call.flaw:
        must_fail(history, limits, f"it had {call.flaw}", call)
    elif expires and call.sent > call.expires + EXPIRY_SLACK_S:
        must_fail(history, limits, "it had expired", call)
    elif not expires or call.got < call.expires - EXPIRY_SLACK_S:
        must_work(history, served, call, may_be_stale(history, call))


def _endings(history: History, call: Call) -> list[Change]:
    marks = [(kind, "key", call.token) for kind in ("revoke", "drop")]
    marks += [(kind, "principal", call.user) for kind in ("revoke", "lock")]
    return [change for change in history.marks.bearing(*marks) if not change.refused]
