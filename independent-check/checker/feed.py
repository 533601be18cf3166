"""A server moves only from one whole view to a later one, and says truly where it stands."""

import math

from checker.history import grouped
from checker.tally import Tally
from checker.timeline import DENY_AFTER_HEAL_S
from record import SERVING, YES


def bulk_changes(history):
    tally = Tally("P8c", "a bulk change appears whole, and stays")
    probes = [c for c in history.of("probe") if c.answer == YES or c.reason == "no_role"]
    changes = {change.attempts[0].request: change for change in history.marks.changes}
    for (request, _), calls in grouped(probes, lambda call: (call.request, call.server)).items():
        seen = [call for call in calls if call.answer == YES][:1]
        saved = changes[request].saved if request in changes else math.inf
        deadline = history.timeline.deadline(history.region(calls[0]), saved)
        for call in calls:
            if call.sent > min([deadline, *(first.got for first in seen)]):
                tally.case(call.answer == YES, "one of its devices is unknown", *seen, call)
    yield tally


def statuses(history):
    rising = Tally("F1", "a server never serves from an index below one that it had")
    honest = Tally("F2", "a server's status admits a cut, and has each saved index in time")
    timeline = history.timeline
    answered = [call for call in history.of("status") if call.answer == YES]
    for calls in grouped(answered, lambda call: call.server).values():
        region = history.region(calls[0])
        serving = [call for call in calls if call.reason in SERVING]
        for highest, call in _highest_before([(each.got, each) for each in calls], serving):
            rising.case(call.index >= highest.index, "its index fell", highest, call)
        saves = [change.saves[0] for change in history.marks.changes if change.saves]
        due = [(timeline.deadline(region, save.got), save) for save in saves]
        for highest, call in _highest_before(due, serving):
            honest.case(call.index >= highest.index, "it serves without a change", highest, call)
        cut, stale = timeline.surely_cut(region).shifted(DENY_AFTER_HEAL_S), timeline.surely_stale(
            region
        )
        for call in calls:
            if cut.covers(call.sent, call.got):
                untrue = SERVING if stale.covers(call.sent, call.got) else ("current",)
                honest.case(call.reason not in untrue, "it does not admit the cut", call)
    yield from (rising, honest)


def _highest_before(moments, calls):
    """Pairs each call with the highest-indexed entry whose moment had passed when it was sent."""
    waiting, highest = sorted(moments, key=lambda pair: pair[0], reverse=True), None
    for call in calls:
        while waiting and waiting[-1][0] < call.sent:
            _, entry = waiting.pop()
            highest = max(highest or entry, entry, key=lambda each: each.index)
        if highest:
            yield highest, call
