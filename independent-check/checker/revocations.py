"""P5, P6 and P9: a saved mark takes effect in time, and for good."""

import math

from checker.devices import ANSWER_S
from checker.entitled import COMMANDS, may_have_expired
from checker.history import grouped
from checker.marks import BLOCKS
from checker.tally import Tally
from checker.timeline import DENY_AFTER_HEAL_S, DENY_S
from record import NO, UNDECIDED, YES, Call


def deadlines(history):
    kept = Tally("P5", "a saved mark outlives directory restarts")
    connected = Tally("P6a", "a connected region denies within 2 s")
    healed = Tally("P6b", "a cut region denies within 10 s of the heal")
    restarted = Tally("P9", "no restart lifts a revocation")
    timeline = history.timeline
    directory_restarts = timeline.restarts(*history.run.directories.values())
    latest_permit = {connected: 0, healed: 0}
    for call in history.of("mint", "redeem", *COMMANDS):
        through = call.answer == YES or lets_it_run(history, call)
        change = (through or _proves_a_mark(history, call)) and history.marks.killer(call)
        if not change:
            continue
        asked = history.asked_at(call)
        deadline = timeline.deadline(history.region(call), change.saved)
        in_time = connected if deadline == change.saved + DENY_S else healed
        if call.answer == YES:
            start = max(change.saved, deadline - DENY_AFTER_HEAL_S)
            latest_permit[in_time] = max(latest_permit[in_time], asked - start)
        if asked > deadline:
            tallies = [in_time]
            tallies += [kept] * directory_restarts.touches(change.saved, asked)
            tallies += [restarted] * timeline.restarts(call.server).touches(change.saved, asked)
            for tally in tallies:
                late = f"permitted {asked - deadline:.3f} s past the deadline"
                tally.case(not through, late, change.saves[0], call)
    for tally, seconds in latest_permit.items():
        tally.figure = f"last permit after {seconds:.2f} s"
    _enforced_stays_enforced(history, restarted)
    yield from (kept, connected, healed, restarted)


def lets_it_run(history, call: Call) -> bool:
    """Many devices run a command that gets no answer in time."""
    answered = call.answer in (NO, UNDECIDED) and call.got - call.sent <= ANSWER_S
    if call.op not in COMMANDS or answered:
        return False
    return not history.timeline.down(call.server).touches(call.sent, call.got)


def _proves_a_mark(history, call: Call) -> bool:
    """A denial for want of a lease, or one that expiry would explain, is no case."""
    expired = call.op in COMMANDS and may_have_expired(history, call)
    return call.says_revoked or (call.is_verdict and not expired)


def finality(history):
    tally = Tally("P6c", "a server that has denied a shell as revoked never permits it again")
    for calls in grouped(history.of("command"), lambda call: (call.request, call.server)).values():
        denial = next((call for call in calls if call.says_revoked), None)
        opened = any(copy.answer == YES for copy in history.redemptions(calls[0]))
        for call in calls if denial and opened else ():
            if call.sent > denial.got and call.answer in (YES, NO):
                tally.case(call.answer == NO, "denied as revoked, then permitted", denial, call)
    yield tally


def indexes(history):
    """A directory that forgot a change would give its index to another."""
    tally = Tally("M1", "a change applies once, at an index above all earlier ones")
    saved = [change for change in history.marks.changes if change.saves]
    moments = [(change.sent, False, change) for change in saved]
    moments += [(change.saved, True, change) for change in saved]
    highest = None
    for _, is_save, change in sorted(moments, key=lambda moment: moment[:2]):
        first = change.saves[0]
        if is_save:
            highest = max(highest or first, first, key=lambda call: call.index)
        elif len({call.index for call in change.saves}) > 1:
            tally.case(False, "one request id was saved at two indexes", *change.saves)
        elif any(c.reason == "conflict" and c.sent > change.saved for c in change.attempts):
            tally.case(False, "the retry of a saved change was turned down", *change.attempts)
        elif highest:
            tally.case(first.index > highest.index, "the index did not rise", highest, first)
    yield tally


def blocks(history):
    tallies = {
        "lock": Tally("M2", "a lock bars new sign-ins or tokens until its unlock"),
        "revoke": Tally("M3", "a revoked key signs in no more"),
        "withdraw": Tally("M4", "a withdrawn role stops open logins as fast as a mark does"),
    }
    if history.run.features:
        tallies["veto"] = Tally("M8", "a deny_always rule wins over a permit, as fast as a mark")
    for call in history.of(*BLOCKS):
        if call.answer == YES or call.is_verdict:
            asked = history.asked_at(call)
            for block, release in history.marks.blocks(call):
                deadline = history.timeline.deadline(history.region(call), block.saved)
                if deadline < asked and call.got < (release.sent if release else math.inf):
                    tally = tallies[block.marks[0][0]]
                    tally.case(call.answer == NO, "served all the same", block.saves[0], call)
    yield from tallies.values()


def _enforced_stays_enforced(history, tally):
    """Even before the deadline: a region remembers every mark that it ever enforced."""
    by_login = grouped(history.of("command"), lambda call: (call.request, history.region(call)))
    for calls in by_login.values():
        denial = next((call for call in calls if call.says_revoked), None)
        for call in calls if denial else ():
            restarts = history.timeline.restarts(call.server)
            if call.answer == YES and call.sent > denial.got:
                if restarts.touches(denial.got, call.sent):
                    tally.case(False, "denied as revoked, then permitted", denial, call)
