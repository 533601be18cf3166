"""What a device is promised about commands and replies."""

from checker.entitled import role_permits
from checker.tally import Tally
from record import GARBLED, NO, UNSENT, YES

ANSWER_S = 2
LINE_CACHE_S = 5


def commands(history):
    rules = Tally("D1", "a command that the role forbids is denied")
    lines = Tally("D2", "a command with no live login on its line is denied")
    for call in history.of("command"):
        if call.answer not in (YES, NO):
            continue
        if not role_permits(history, call):
            rules.case(call.answer == NO, "permitted against the role", call)
        redemptions = history.redemptions(call)
        stops = [s for s in history.copies("stop").get(call.request, ()) if s.answer == YES]
        closed = stops and call.sent > stops[0].got + LINE_CACHE_S
        if closed or all(copy.answer in (NO, UNSENT) for copy in redemptions):
            lines.case(call.answer == NO, "permitted on a dead line", *redemptions, *stops, call)
    yield from (rules, lines)


def replies(history):
    prompt = Tally("D3", "a running server passes or fails a command within 2 s")
    longest = 0
    for call in history.of("exec", "command"):
        if not history.timeline.down(call.server).touches(call.sent, call.got):
            wait = call.got - call.sent
            longest = max(longest, wait)
            prompt.case(call.answer in (YES, NO) and wait <= ANSWER_S, "late or no answer", call)
    prompt.figure = f"longest {longest:.2f} s"
    formed = Tally("D4", "every reply keeps to its protocol and to the docs")
    for call in history.calls:
        formed.case(call.answer != GARBLED, "a garbled reply", call)
    yield from (prompt, formed)


def accounting(history):
    tally = Tally("A1", "an acknowledged accounting record is in the audit log")
    for call in history.of("start", "stop") if history.audited is not None else ():
        if call.answer == YES:
            tally.case((call.server, call.op, call.request) in history.audited, "it is lost", call)
    yield tally
