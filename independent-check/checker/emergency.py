"""P18: where, when and for what an emergency sign-in works."""

import math
from collections.abc import Iterator

from checker.bounds import is_in_a_live_login, may_be_stale, must_fail, must_work
from checker.entitled import EXPIRY_SLACK_S
from checker.history import History, grouped
from checker.spans import Spans
from checker.tally import Tally
from checker.timeline import DENY_S, LAST_ROUND_S
from clients.https import TIMEOUT_S
from record import NO, UNSENT, YES, Call

SIGN_IN, USES = "emergency_sign_in", ("mint", "redeem", "command")
CUT_STATES = ("cut", "stale")
REQUEST_LAPSES_S = 15 * 60


def sign_ins(history: History) -> Iterator[Tally]:
    if not history.run.features:
        return
    tally = Tally("P18a", "a signature signs in once, in a cut, with the right key and password")
    for call in _of(history, "challenge", SIGN_IN):
        if call.flaw:
            must_fail(history, tally, f"it had this flaw: {call.flaw}", call)
        elif not history.timeline.maybe_cut(history.region(call)).touches(call.sent, call.got):
            must_fail(history, tally, "the region was well", call)
    for showings in grouped(_of(history, SIGN_IN), lambda call: call.request).values():
        if len(passed := [call for call in showings if call.answer == YES]) > 1:
            tally.case(False, "one signature signed in twice", *passed)
    yield tally


def limits(history: History) -> Iterator[Tally]:
    if not history.run.features:
        return
    bound = Tally(
        "P18b", "it has only emergency grants in its own region, and a local lock binds it"
    )
    ended = Tally("P18c", "it ends within 10 s of the heal, and at once where a server is current")
    made, logins = _made(history), _logins(history)
    healed = {name: _ends(history, sign_in) for name, sign_in in made.items()}
    for call in _of(history, SIGN_IN, "extend", *USES):
        if call.answer != YES and not is_in_a_live_login(history, call, logins):
            continue
        if call.op != SIGN_IN and call.sent > healed[call.sign_in].get(call.server, math.inf):
            must_fail(history, ended, "its cut had healed", made[call.sign_in], call)
        elif call.op != SIGN_IN and call.flaw:
            must_fail(history, bound, f"it had this flaw: {call.flaw}", call)
        elif lock := _local_lock(history, call):
            must_fail(history, bound, "it was locked", lock, call)
    yield from (bound, ended)


def extensions(history: History) -> Iterator[Tally]:
    """Judged only where the ceiling is short enough for a run to reach."""
    if not history.run.features or not history.outlasts(history.run.ceiling_s):
        return
    tally = Tally("P18d", "past the ceiling it works only for as long as two people have extended")
    allowed = {}
    for region in history.run.shards:
        spans = []
        for request, partners in _requests(history, region):
            if request.text == "extended":
                tally.case(bool(partners), "one person extended alone", request)
            if partners and request.text != "waiting":
                seconds = min(request.seconds, max(each.seconds for each in partners))
                decided = request.got + (0 if request.answer == YES else TIMEOUT_S)
                spans.append((request.sent, decided + seconds + EXPIRY_SLACK_S))
        allowed[region] = Spans(spans)
    for call in _of(history, *USES):
        region = history.region(call)
        if history.timeline.surely_stale(region).covers(call.sent, call.got):
            if call.answer != UNSENT and not allowed[region].touches(call.sent, call.got):
                tally.case(call.answer != YES, "served with no extension", call)
    yield tally


def service(history: History) -> Iterator[Tally]:
    if not history.run.features:
        return
    tally = Tally("P18e", "within those limits it works, through any restart")
    made, logins = _made(history), _logins(history)
    extended = {region: _surely_extended(history, region) for region in history.run.shards}
    challenges = grouped(_of(history, "challenge"), lambda call: (call.server, call.user))
    for call in _of(history, SIGN_IN, "extend", *USES):
        region = history.region(call)
        if call.op == SIGN_IN:
            drawn = challenges.get((call.server, call.user), ())
            began = max((it.sent for it in drawn if it.sent <= call.sent), default=call.sent)
        else:
            began = made[call.sign_in].sent
        # A round that was under way as the cut began may still end an earlier one.
        in_its_cut = (
            history.timeline.surely_cut(region).shifted(LAST_ROUND_S).covers(began, call.got)
        )
        if (
            in_its_cut
            and is_in_a_live_login(history, call, logins)
            and _is_good(history, call, began)
        ):
            needs_extension = call.op in USES and may_be_stale(history, call)
            if not needs_extension or extended[region].covers(call.sent, call.got):
                must_work(history, tally, call, may_be_stale=False)
    yield tally


def _of(history: History, *ops: str) -> list[Call]:
    return history.of(*ops, feature="emergency")


def _made(history: History) -> dict[str, Call]:
    return {call.sign_in: call for call in _of(history, SIGN_IN) if call.answer == YES}


def _logins(history: History) -> dict[str, Call]:
    return {call.request: call for call in _of(history, "redeem")}


def _is_good(history: History, call: Call, began: float) -> bool:
    """A server forgets its challenges when it restarts, and throttles whoever got one wrong."""
    locks = (each for each in _of(history, "lock_here") if each.answer != UNSENT)
    if call.flaw or any(each.user == call.user and each.sent < call.got for each in locks):
        return False
    if call.op != SIGN_IN:
        return True
    wrong = (each for each in _of(history, SIGN_IN) if each.flaw and each.sent < call.got)
    throttled = call.reason == "throttled" and any(each.user == call.user for each in wrong)
    return not throttled and not history.timeline.down(call.server).touches(began, call.got)


def _ends(history: History, sign_in: Call) -> dict[str, float]:
    """For each of its region's servers, when that surely knows of the heal."""
    region = history.region(sign_in)
    healed = history.timeline.maybe_cut(region).end_of(sign_in.got) or sign_in.got
    ends = {server: healed for server, its in history.run.servers.items() if its == region}
    said_cut = {sign_in.server: sign_in.got}
    for status in history.of("status"):
        if status.server in ends and sign_in.got < status.sent < ends[status.server]:
            if status.reason in CUT_STATES:
                said_cut.setdefault(status.server, status.got)
            elif status.reason == "current" and said_cut.get(status.server, math.inf) < status.sent:
                ends[status.server] = min(ends[status.server], status.got)
    return ends


def _local_lock(history: History, call: Call) -> Call | None:
    for lock in _of(history, "lock_here"):
        is_its = lock.user == call.user and history.region(lock) == history.region(call)
        if is_its and lock.answer == YES and call.sent > lock.got + DENY_S:
            return lock
    return None


def _requests(history: History, region: str) -> Iterator[tuple[Call, list[Call]]]:
    """Each that may have counted, with the other people's that may still have been waiting."""
    waiting: list[Call] = []
    for call in _of(history, "extend"):
        if history.region(call) == region and call.answer not in (NO, UNSENT) and not call.flaw:
            cut = history.timeline.maybe_cut(region)
            waiting = [each for each in waiting if cut.covers(each.got, call.sent)]
            waiting = [each for each in waiting if call.sent < each.got + REQUEST_LAPSES_S]
            yield call, [each for each in waiting if each.user != call.user]
            if call.text == "extended":
                waiting = [each for each in waiting if each.answer != YES]
            else:
                waiting.append(call)


def _surely_extended(history: History, region: str) -> Spans:
    """A later extension may be shorter, so each counts only until the next request."""
    requests, spans = list(_requests(history, region)), []
    for at, (request, partners) in enumerate(requests):
        if request.text == "extended" and partners:
            seconds = min(each.seconds for each in (request, *partners))
            later = [each.sent for each, _ in requests[at + 1 :] if each.text != "waiting"]
            heal = history.timeline.surely_cut(region).end_of(request.sent) or request.sent
            until = min([request.sent + seconds - EXPIRY_SLACK_S, heal, *later])
            spans.append((request.got + DENY_S, until))
    return Spans(spans)
