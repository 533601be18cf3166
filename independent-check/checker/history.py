"""A record, indexed by what ties its calls together."""

import collections
import functools

from checker.marks import Marks
from checker.names import Retirements
from checker.recovery import with_recoveries
from checker.timeline import Timeline
from record import NO, UNSENT, YES, Call


def grouped(calls, key):
    groups = collections.defaultdict(list)
    for call in calls:
        groups[key(call)].append(call)
    return dict(groups)


def _login_name(call: Call) -> tuple[str, str]:
    return call.device, call.name or call.user


class History:
    def __init__(self, record):
        self.run = record.run
        self.audited = record.audited
        self.log = grouped(record.log or (), lambda entry: entry["event"])
        self.calls = sorted(record.calls, key=lambda call: call.sent)
        self._by_op = grouped(self.calls, lambda call: (call.feature, call.op))
        faults = with_recoveries(record.faults, self.of("status", "members"))
        self.timeline = Timeline(record.run, faults)
        self.copies = functools.cache(self.copies)
        sign_ins = reversed(self.of("key_sign_in", "code_sign_in"))
        self.sign_ins = {call.sign_in: call for call in sign_ins if call.answer == YES}
        self.mints = {call.token: call for call in self.of("mint") if call.answer == YES}
        self.showings = grouped(self.of("redeem"), lambda call: call.token)
        self.joiners = grouped(self.of("redeem"), lambda call: call.joins)
        by_name = set(record.run.by_name)
        unrefused = (call for call in self.of("redeem") if call.answer not in (NO, UNSENT))
        pooled = (call for call in unrefused if call.device in by_name and not call.radius)
        self._namesakes = grouped(pooled, _login_name)
        self.codes = grouped(self.of("code_sign_in"), lambda call: call.user)
        self.marks = Marks(self)
        self.names = Retirements(self)

    def of(self, *ops, feature=""):
        return [call for op in ops for call in self._by_op.get((feature, op), ())]

    def outlasts(self, seconds: float) -> bool:
        return bool(self.calls) and seconds < self.calls[-1].got - self.calls[0].sent

    def copies(self, op):
        """The calls of one kind, by request, each list in the order sent."""
        return grouped(self.of(op), lambda call: call.request)

    def redemptions(self, call):
        """Every copy of a redemption, or of the one on a command's line."""
        return self.copies("redeem").get(call.request, [])

    def namesakes(self, call: Call) -> list[Call]:
        """The other logins that may be on its line by then, where a line is a name alone."""
        others = () if call.radius else self._namesakes.get(_login_name(call), ())
        return [each for each in others if each.request != call.request and each.sent < call.got]

    def asked_at(self, call):
        """A retransmit is judged as of its first copy."""
        return self.redemptions(call)[0].sent if call.op == "redeem" else call.sent

    def region(self, call):
        return self.run.servers[call.server]

    def home(self, call):
        return self.run.homes[call.device] if call.device else self.region(call)
