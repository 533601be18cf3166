"""When the load saw each fault's processes back at work."""

import dataclasses
import math

from checker.spans import Spans
from record import CUTS, SERVING, YES

START_S = 30
PATIENCE_S = 120  # a member may have to wait out the longest cut


def with_recoveries(faults, reports):
    """`reports` are the status and members calls. A fault that says when it ended is kept."""
    answered = sorted((call for call in reports if call.answer == YES), key=lambda call: call.got)
    cuts = Spans((fault.began, fault.undone) for fault in faults if fault.do in CUTS)
    return [
        dataclasses.replace(fault, recovered=fault.recovered or _recovered(fault, cuts, answered))
        for fault in faults
    ]


def _recovered(fault, cuts, reports):
    if not fault.restarts:
        return fault.undone
    patience_s = PATIENCE_S if cuts.touches(fault.undone, fault.undone + START_S) else START_S
    later = [c for c in reports if fault.undone < c.sent and c.got < fault.undone + patience_s]
    return max(
        next((call.got for call in later if _shows_at_work(call, process)), math.inf)
        for process in fault.targets
    )


def _shows_at_work(call, process):
    if call.op == "members":
        return process in call.text.split()
    return call.server == process and call.reason in (*SERVING, "stale")
