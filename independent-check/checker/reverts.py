"""A revert undoes its change as fast as a mark takes effect, and nothing else."""

from collections.abc import Iterator

from checker.entitled import is_entitled, is_excused
from checker.history import History
from checker.tally import Tally
from record import NO, YES


def undone(history: History) -> Iterator[Tally]:
    if not history.run.features:
        return
    lifted = Tally("M9", "a command runs again once its deny_always rule is reverted")
    for call in history.of("command"):
        lifts = (end for block, end in history.marks.blocks(call) if block.marks[0][0] == "veto")
        if any(end and end.saved < call.sent for end in lifts) and is_entitled(history, call):
            if call.answer == YES or not is_excused(history, call):
                lifted.case(call.answer == YES, "still denied", call)
    refused = Tally("M10", "neither a revocation nor a change that was edited since is reverted")
    for call in history.of("change", feature="revert"):
        if call.answer in (YES, NO):
            refused.case(call.answer == NO, f"it was saved, though {call.flaw}", call)
    yield from (lifted, refused)
