"""What the rules of emergency access and of stored secrets have in common."""

from checker.entitled import COMMANDS, EXPIRY_SLACK_S, met_an_outage
from checker.history import History
from checker.revocations import lets_it_run
from checker.tally import Tally
from record import YES, Call


def must_fail(history: History, tally: Tally, why: str, *evidence: Call) -> None:
    """Judges the last call. Silence counts as a permit, and only a verdict as a refusal."""
    call = evidence[-1]
    through = call.answer == YES or lets_it_run(history, call)
    if through or call.is_verdict:
        tally.case(not through, f"it got through, though {why}", *evidence)


def must_work(history: History, tally: Tally, call: Call, may_be_stale: bool) -> None:
    if call.answer == YES or call.is_verdict or not (may_be_stale or met_an_outage(history, call)):
        tally.case(call.answer == YES, "not served", call)


def may_be_stale(history: History, call: Call) -> bool:
    regions = history.region(call), history.home(call)
    return any(history.timeline.maybe_stale(it).touches(call.sent, call.got) for it in regions)


def is_in_a_live_login(history: History, call: Call, logins: dict[str, Call]) -> bool:
    """True of all that is no command. `logins` are the redemptions, by request."""
    if call.op not in COMMANDS:
        return True
    login = logins[call.request]
    lasts_until = login.sent + history.run.login_lifetime_s - EXPIRY_SLACK_S
    return login.answer == YES and call.got < lasts_until
