"""P11, and the rule that makes denying everything fail."""

from checker.entitled import OPS, is_entitled, is_excused
from checker.spans import union
from checker.tally import Tally
from record import CUTS, YES


def answers(history):
    served = Tally("S1", "a rightful request is served, unless a fault excuses it")
    right = Tally("P11a", "a fault on a process costs no right answer")
    timeline, run = history.timeline, history.run
    struck = {
        region: union(timeline.down(member) for shard in shards for member in shard)
        for region, shards in run.shards.items()
    }
    excused = 0
    for call in history.of(*OPS):
        if not is_entitled(history, call):
            continue
        if call.answer != YES and is_excused(history, call):
            excused += 1
            continue
        served.case(call.answer == YES, "not served", call)
        if call.answer == YES or (call.is_verdict and call.op != "change"):
            since = history.mints.get(call.token, call).sent
            spans = (struck[history.home(call)], timeline.down(call.server))
            if any(each.touches(since, call.got) for each in spans):
                right.case(call.answer == YES, "wrongly refused after a fault", call)
    served.figure = f"{excused} more excused"
    yield from (served, right)


def recoveries(history):
    tally = Tally("P11b", "a restarted, wiped or rolled-back process comes back")
    for fault in history.timeline.faults:
        if fault.do not in CUTS:
            tally.case(not fault.never_recovered, "it never came back", fault)
    slowest = max((f.recovered - f.undone for f in history.timeline.faults), default=0)
    tally.figure = f"slowest after {slowest:.1f} s"
    yield tally
