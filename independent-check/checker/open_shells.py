"""What admins and devices are told about the shells that are open."""

from collections.abc import Iterator

from checker.entitled import may_have_expired
from checker.history import History
from checker.tally import Tally
from record import YES

DISCONNECT_S = 30  # a sender that fails is replaced in 8 s, and so may its successors be


def listings(history: History) -> Iterator[Tally]:
    tally = Tally("L1", "an open shell is listed, as live only until it is revoked")
    for call in history.of("list"):
        if call.answer != YES or may_have_expired(history, call):
            continue
        if history.marks.is_surely_revoked(call, call):
            tally.case(call.text in ("revoked", "unstoppable"), "not listed as revoked", call)
        elif not history.marks.may_have_killed(call) and not history.names.may_end(call):
            tally.case(call.text == "live", "not listed as live", call)
    yield tally


def disconnects(history: History) -> Iterator[Tally]:
    """Judged only where the load could listen."""
    tally = Tally("L2", "a RADIUS login is sent a Disconnect-Request just if it is revoked")
    logins = [call for call in history.of("redeem") if call.listens and call.answer == YES]
    ends_at = max((call.sent for call in history.of("status")), default=0)
    slowest = 0.0
    for login in logins:
        change = history.marks.killer(login)
        due = change and history.marks.known_by(login, change.saved)
        if requests := history.copies("disconnect").get(login.request):
            first = requests[0]
            tally.case(history.marks.may_have_killed(first), "a good shell was ended", login, first)
            slowest = max(slowest, first.got - due if due else 0)
        elif due and due + DISCONNECT_S < ends_at:
            tally.case(False, "none came by the end of the run", change.saves[0], login)
    tally.figure = f"at most {slowest:.1f} s after the mark was due"
    if logins:
        yield tally
