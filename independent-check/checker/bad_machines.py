"""P12: what one bad member, or one server that can reach nobody, may cost."""

from collections.abc import Iterator

from checker.entitled import COMMANDS, is_entitled, is_excused
from checker.history import History
from checker.tally import Tally
from checker.timeline import HELD_UP_S
from record import UNDECIDED, YES


def members(history: History) -> Iterator[Tally]:
    commands = Tally("P12a", "one bad member denies no good command")
    logins = Tally("P12b", "it holds up a login for at most 2 s")
    timeline, longest = history.timeline, 0.0
    for call in history.of("mint", "redeem", *COMMANDS):
        home, span = history.home(call), (call.sent, call.got)
        if not timeline.one_bad_member(home).touches(*span) or not is_entitled(history, call):
            continue
        if call.op in COMMANDS:
            if call.answer == YES or not is_excused(history, call):
                commands.case(call.answer == YES, "a good command was not permitted", call)
        elif not timeline.outage(call.server, home, False).touches(*span):
            wait = call.got - call.sent
            if home == history.region(call) and not timeline.maybe_stale(home).touches(*span):
                longest = max(longest, wait)
                served = call.answer == YES or is_excused(history, call)
                logins.case(served and wait <= HELD_UP_S, "held up for longer", call)
    logins.figure = f"longest wait {longest:.2f} s"
    yield from (commands, logins)


def isolated_servers(history: History) -> Iterator[Tally]:
    """FAIL is final, so where ERROR is safe, a server that cannot decide must say that."""
    tally = Tally("P12c", "a server that can reach nobody sends a `no_fallback` device on")
    timeline = history.timeline
    for call in history.of(*COMMANDS):
        span = call.sent, call.got
        if call.device in history.run.no_fallback and is_entitled(history, call):
            alone = timeline.isolated(call.server).covers(*span)
            up = not timeline.down(call.server).touches(*span)
            stale = timeline.maybe_stale(history.region(call)).touches(*span)
            if alone and up and not stale:
                tally.case(call.answer in (YES, UNDECIDED), "it answered FAIL, or nothing", call)
    yield tally
