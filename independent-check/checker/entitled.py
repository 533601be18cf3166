"""Which calls had a right to a yes, and whether a fault excuses one that got none."""

from checker.marks import KILLING_KINDS
from clients.totp import STEP_S
from commands import ROLES_THAT_MAY
from record import NO, UNDECIDED, UNSENT, YES, Call

RECEIPT_S = 60
EXPIRY_SLACK_S = 1
WRONG_CODE_LIMIT, CODE_LOCK_S = 5, 15 * 60
STALE_SETTLING_S = 3
OVERTAKINGS = 5
LEAST_LATE_S = 0.3
COMMANDS = ("exec", "command")


def is_entitled(history, call):
    """False wherever the record leaves room for doubt."""
    return _RULES[call.op](history, call)


def is_excused(history, call):
    """Whether faults may have kept the server from deciding. They never excuse a verdict."""
    timeline, region, home = history.timeline, history.region(call), history.home(call)
    if call.is_verdict and call.op != "change":
        return False
    if call.text == "revert" and call.reason == "conflict":
        if "did not answer" in call.detail:
            return _may_lack_the_log(history, call)
        if "cannot be undone" in call.detail:
            return False
    if call.reason == "conflict" and not _may_be_refused_as_late(history, call):
        return False
    if met_an_outage(history, call):
        return True
    if call.op == "mint" and _is_ahead_of_its_region(history, call):
        return True
    settled = timeline.surely_stale(region).shifted(STALE_SETTLING_S)
    if call.op == "redeem" and has_receipt(history, call) and settled.covers(call.sent, call.got):
        return False
    stale = timeline.maybe_stale
    if call.op == "redeem" and _repeats_a_stale_refusal(history, call):
        return True
    if call.op == "redeem" and was_minted_at_a_heal(history, call):
        return False
    return any(stale(each).touches(history.asked_at(call), call.got) for each in (region, home))


def met_an_outage(history, call: Call) -> bool:
    timeline, region, home = history.timeline, history.region(call), history.home(call)
    needs_directory = call.op in ("change", "code_sign_in")
    if timeline.outage(call.server, home, needs_directory).touches(call.sent, call.got):
        return True
    held_up = (timeline.held_up(each).covers(call.got, call.got) for each in (region, home))
    return call.op not in COMMANDS and call.answer == UNDECIDED and any(held_up)


def _may_lack_the_log(history, call: Call) -> bool:
    """A revert reads the audit log, and its refusal names the regions that did not answer."""
    named = [each for each in history.run.shards if each in call.detail]
    outages = [history.timeline.outage(call.server, each, True) for each in named]
    return bool(named) and all(each.touches(call.sent, call.got) for each in outages)


def _may_be_refused_as_late(history, call) -> bool:
    """A server that has just woken cannot date a request, so even a quick one may count as late."""
    if any(kind in KILLING_KINDS for kind, _, _ in call.marks):
        return False
    stopped = history.timeline.down(call.server).touches(call.sent, call.got)
    return stopped or call.got - call.sent > LEAST_LATE_S


def was_minted_at_a_heal(history, call) -> bool:
    """A region past the ceiling mints nothing, so such a token shows that its home had caught up."""
    home, mint = history.home(call), history.mints[call.token]
    healing = history.timeline.catching_up(home)
    return history.region(call) == home and healing.covers(mint.sent, mint.got)


def _repeats_a_stale_refusal(history, call):
    """P2 makes a healthy server repeat the refusal that a copy got through a stale one."""
    if "too long" not in call.reason or has_receipt(history, call):
        return False
    timeline, home = history.timeline, history.home(call)

    def may_have_left_it(copy):
        region = history.region(copy)
        cut_off = region != home and timeline.surely_cut(region).covers(copy.sent, call.got)
        arrived = copy.sent < call.got and copy.answer not in (YES, UNSENT) and not cut_off
        kept = call.sent < copy.got + RECEIPT_S
        return arrived and kept and timeline.maybe_stale(region).touches(copy.sent, copy.got)

    return any(may_have_left_it(copy) for copy in history.redemptions(call) if copy is not call)


def has_receipt(history, call):
    copies = history.redemptions(call)
    accepted = any(copy.answer == YES and copy.got < call.sent for copy in copies)
    return accepted and call.got < copies[0].sent + RECEIPT_S


def is_for_its_token(history, call):
    mint = history.mints[call.token]
    return (call.user, call.device) == (mint.user, mint.device)


def may_have_expired(history, call) -> bool:
    """Whether the login that a command belongs to may have outlived its lifetime."""
    first = history.redemptions(call)[0]
    return call.got > first.sent + history.run.login_lifetime_s - EXPIRY_SLACK_S


def may_borrow_rights(history, call) -> bool:
    """Whether another login of its name may be live, where a line is a name alone."""
    run = history.run

    def may_be_live(login: Call) -> bool:
        # A copy with no answer may be decided for as long as its token lasts.
        opened = login.got + (0 if login.answer == YES else run.token_lifetime_s)
        unexpired = call.sent < opened + run.login_lifetime_s + EXPIRY_SLACK_S
        revoked = history.marks.is_surely_revoked(login, call)
        return unexpired and not revoked

    return any(map(may_be_live, history.namesakes(call)))


def role_permits(history, call):
    return call.op == "exec" or history.run.roles[call.user] in ROLES_THAT_MAY[call.text]


def _is_ahead_of_its_region(history, call):
    """A sign-in from a connected region may carry an index that a lagging one lacks."""
    sign_in, region = history.sign_ins[call.sign_in], history.region(call)
    foreign = history.region(sign_in) != region or sign_in.op == "code_sign_in"
    return foreign and history.timeline.lag(region).touches(call.sent, call.got)


def _key_sign_in(history, call):
    return not history.marks.may_be_blocked(call)


def _code_sign_in(history, call):
    if not call.step:
        return False
    earlier = [other for other in history.codes[call.user] if other.sent < call.got]
    rivals = [o for o in earlier if o.step >= call.step and o.request != call.request]
    if any(rival.answer not in (NO, UNSENT) for rival in rivals):
        return False
    # A lock is refused in the same words as a wrong code, so only the count can explain one.
    recent = [other for other in earlier if other.got > call.sent - CODE_LOCK_S]
    wrong = [o for o in recent if o.answer not in (YES, UNSENT) and _may_be_wrong(o)]
    return not _may_be_wrong(call) and len(wrong) < WRONG_CODE_LIMIT


def _may_be_wrong(call):
    """A code is good until the end of the next step."""
    return not call.step or call.got > (call.step + 2) * STEP_S - EXPIRY_SLACK_S


def _mint(history, call):
    return not _may_be_stopped(history, call)


def _redeem(history, call):
    if has_receipt(history, call):
        return True
    expiry = history.mints[call.token].sent + history.run.token_lifetime_s - EXPIRY_SLACK_S
    rivals = [o for o in history.showings[call.token] if o.request != call.request]
    # Rivals that were all told "used already" leave nobody who used it.
    spent = any(
        rival.sent < call.got and rival.answer != UNSENT and "used already" not in rival.reason
        for rival in rivals
        if is_for_its_token(history, rival)
    )
    fresh = call.got < expiry and not spent and not call.joins
    return fresh and is_for_its_token(history, call) and not _may_be_stopped(history, call)


def _authorize(history, call):
    opened = any(copy.answer == YES and copy.got < call.sent for copy in history.redemptions(call))
    opened = opened and not may_have_expired(history, call)
    live = opened and not _may_be_stopped(history, call)
    return live and role_permits(history, call)


def _change(history, call):
    """An edit of the estate that others overtake five times may fail with `conflict`."""
    return call.reason != "conflict" or history.marks.overtakings(call) < OVERTAKINGS


def _may_be_stopped(history, call):
    marks = history.marks
    if marks.may_have_killed(call) or marks.may_be_blocked(call):
        return True
    return call.op != "mint" and history.names.may_end(call)


def _always(*_):
    return True


_RULES = {
    "key_sign_in": _key_sign_in,
    "code_sign_in": _code_sign_in,
    "mint": _mint,
    "redeem": _redeem,
    "exec": _authorize,
    "command": _authorize,
    "start": _always,
    "stop": _always,
    "change": _change,
}
OPS = tuple(_RULES)
