"""P4, P7, P8 and P10: what a cut region does, and what its heal must not do."""

from checker.entitled import is_entitled, is_excused, was_minted_at_a_heal
from checker.history import grouped
from checker.spans import Spans
from checker.tally import Tally
from checker.timeline import DENY_AFTER_HEAL_S
from record import NO, UNDECIDED, UNSENT, YES

SERVED_IN_A_CUT = ("key_sign_in", "mint", "redeem", "exec", "command")
FLOOD_MARKS = 20_000
STALL_S = 2


def code_sign_ins(history):
    tally = Tally("P4", "a cut region refuses code sign-in, and reveals nothing")
    for call in _inside(history, history.timeline.surely_cut, "code_sign_in"):
        tally.case(call.answer not in (YES, NO), "a cut region judged a code", call)
    yield tally


def service(history):
    tally = Tally("P7a", "a cut region keeps serving")
    for call in _inside(history, history.timeline.surely_cut, *SERVED_IN_A_CUT):
        if is_entitled(history, call) and (call.answer == YES or not is_excused(history, call)):
            tally.case(call.answer == YES, "a cut region did not serve", call)
    yield tally


def ceiling(history):
    """Judged only where the ceiling is short enough for a run to reach."""
    if history.outlasts(history.run.ceiling_s):
        tally = Tally("P7b", "past the ceiling it refuses")
        stale = history.timeline.surely_stale
        for call in _inside(history, stale, *SERVED_IN_A_CUT):
            if stale(history.region(call)).covers(history.asked_at(call), call.got):
                tally.case(call.answer != YES, "served past the ceiling", call)
        yield tally
        yield _fresh_tokens(history)


def _fresh_tokens(history) -> Tally:
    tally = Tally("P7c", "a token that is minted as the region catches up is good there")
    for call in history.of("redeem"):
        if was_minted_at_a_heal(history, call) and is_entitled(history, call):
            if call.answer == YES or not is_excused(history, call):
                tally.case(call.answer == YES, "refused", history.mints[call.token], call)
    return tally


def changes(history):
    visible = Tally("P8a", "a change in a cut region fails visibly")
    for call in _inside(history, history.timeline.surely_cut, "change"):
        server_down = history.timeline.down(call.server).touches(call.sent, call.got)
        if call.answer == YES or not server_down:
            visible.case(call.answer in (NO, UNDECIDED), "neither refused nor unknown", call)
    yield visible

    whole = Tally("P8b", "a refused change never applies; an unknown one wholly or not")
    settled = [call for call in history.of("command") if call.answer == YES or call.says_revoked]
    settled = [c for c in settled if c.answer == YES or not history.names.may_end(c)]
    named = [(change, call) for call in settled for change, _ in history.marks.naming(call)]
    for change, pairs in grouped(named, lambda pair: pair[0]).items():
        if not change.saves and {mark[1] for mark in change.marks} <= {"token", "sign_in"}:
            calls = [call for _, call in pairs if call.sent > change.ended]
            denial = next((call for call in calls if call.says_revoked), None)
            # One denial shows that it was saved by then, so P6 binds for all that it names.
            late = [
                call
                for call in (calls if denial else ())
                if call.answer == YES
                and call.sent > history.timeline.deadline(history.region(call), denial.got)
            ]
            if calls:
                held = not denial or not (change.refused or late)
                evidence = [*change.attempts, denial, *late]
                whole.case(held, "it applied in part, or though refused", *evidence)
    yield whole


def heal_flood(history):
    tally = Tally("P10", "a heal flood does not stall live logins")
    heals = {region: _flooded_heals(history, region) for region in history.run.shards}
    waits = []
    for call in _inside(history, heals.get, "mint", "redeem", "exec", "command"):
        prompt = call.answer == YES and call.got - call.sent < STALL_S
        if is_entitled(history, call) and (prompt or not is_excused(history, call)):
            tally.case(prompt, "refused or stalled while the flood arrived", call)
            waits += [call.got - call.sent] * (history.home(call) == history.region(call))
    tally.figure = f"longest wait at home {max(waits, default=0):.2f} s"
    yield tally


def _flooded_heals(history, region):
    return Spans(
        (healed, healed + DENY_AFTER_HEAL_S)
        for cut, healed in history.timeline.surely_cut(region)
        if sum(len(c.marks) for c in history.marks.changes if cut < c.saved < healed) >= FLOOD_MARKS
    )


def _inside(history, spans_of, *ops):
    """The calls that reached a server wholly inside its region's spans."""
    spans = {region: spans_of(region) for region in history.run.shards}
    for call in history.of(*ops):
        if call.answer != UNSENT and spans[history.region(call)].covers(call.sent, call.got):
            yield call
