"""What a device is promised about commands and replies."""

from checker.entitled import COMMANDS, EXPIRY_SLACK_S, may_borrow_rights, role_permits
from checker.tally import Tally
from record import GARBLED, NO, UNDECIDED, UNSENT, YES

ANSWER_S = 2


def commands(history):
    rules = Tally("D1", "a command that the role forbids is denied")
    lines = Tally("D2", "a command with no live login on its line is denied")
    for call in history.of("command"):
        if call.answer not in (YES, NO):
            continue
        if not role_permits(history, call):
            rules.case(call.answer == NO, "permitted against the role", call)
        redemptions = history.redemptions(call)
        dead = all(copy.answer in (NO, UNSENT) for copy in redemptions)
        if dead and not may_borrow_rights(history, call):
            lines.case(call.answer == NO, "permitted on a dead line", *redemptions, call)
    yield from (rules, lines)


def lifetimes(history):
    """Judged only where logins are short enough for a run to outlast."""
    lifetime_s = history.run.login_lifetime_s + EXPIRY_SLACK_S
    if history.outlasts(lifetime_s):
        tally = Tally("T2", "a login expires")
        for call in history.of(*COMMANDS):
            logins = history.redemptions(call) + history.joiners.get(call.request, [])
            decided = [each.got for each in logins if each.answer == YES]
            known = decided and all(each.answer in (YES, NO, UNSENT) for each in logins)
            if known and (call.answer == YES or call.is_verdict):
                joined = [each.got for each in logins if each.joins and each.answer == YES]
                expired = call.sent > max([min(decided), *joined]) + lifetime_s
                if expired and not may_borrow_rights(history, call):
                    tally.case(call.answer == NO, "permitted after its expiry", *logins, call)
        yield tally


def replies(history):
    prompt = Tally("D3", "a running server answers a command within 2 s")
    longest = 0
    for call in history.of("exec", "command"):
        if not history.timeline.down(call.server).touches(call.sent, call.got):
            wait = call.got - call.sent
            longest = max(longest, wait)
            prompt.case(
                call.answer in (YES, NO, UNDECIDED) and wait <= ANSWER_S, "late or no answer", call
            )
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
