"""P1 to P3, and what else binds a token or a code."""

from checker.entitled import EXPIRY_SLACK_S, RECEIPT_S, is_for_its_token
from checker.history import grouped
from checker.tally import Tally
from record import NO, UNSENT, YES


def tokens(history):
    tally = Tally("P1", "a token redeems at most once")
    for showings in history.showings.values():
        _once(tally, showings, "two requests passed with one token")
    yield tally


def retransmits(history):
    tally = Tally("P2", "a retransmit gets the same answer and attributes")
    for copies in history.copies("redeem").values():
        decided = [copy for copy in copies if copy.answer in (YES, NO)]
        if len(decided) > 1:
            kept_until = copies[0].sent + RECEIPT_S
            in_time = {(copy.answer, copy.attributes) for copy in decided if copy.got < kept_until}
            refused_at = min((copy.got for copy in decided if copy.answer == NO), default=None)
            turned = refused_at and any(c.answer == YES and c.sent > refused_at for c in decided)
            tally.case(len(in_time) < 2 and not turned, "the copies' answers differ", *copies)
    yield tally


def codes(history):
    tally = Tally("P3", "a code's step signs in at most once")
    retries = Tally("C1", "a retry gets the same sign-in; a wrong code gets none")
    by_step = grouped(history.of("code_sign_in"), lambda call: (call.user, call.step))
    for (_, step), attempts in by_step.items():
        if step:
            _once(tally, attempts, "two requests signed in with one code")
    for copies in history.copies("code_sign_in").values():
        got = [copy.sign_in for copy in copies if copy.answer == YES]
        if not copies[0].step:
            retries.case(not got, "a wrong code signed in", *copies)
        elif got and len(copies) > 1:
            same = len(set(got)) == 1 and all(copy.answer != NO for copy in copies)
            retries.case(same, "one request id got different results", *copies)
    yield from (tally, retries)


def token_bounds(history):
    tally = Tally("T1", "a token is for one user and device, and expires")
    for copies in history.copies("redeem").values():
        mint = history.mints[copies[0].token]
        expired = copies[0].sent > mint.got + history.run.token_lifetime_s + EXPIRY_SLACK_S
        if expired or not is_for_its_token(history, copies[0]):
            passed = any(copy.answer == YES for copy in copies)
            tally.case(not passed, "an expired or misdirected token passed", mint, *copies)
    yield tally


def _once(tally, calls, otherwise):
    """A case is something that two requests tried, and at least one got."""
    winners = {call.request for call in calls if call.answer == YES}
    if winners and len({call.request for call in calls if call.answer != UNSENT}) > 1:
        tally.case(len(winners) == 1, otherwise, *calls)
