"""Writes small made-up records. Alice is an operator, and her one device is in the west."""

import unittest

from checker import report
from record import NO, YES, Call, Fault, Record, Run

REGIONS = ("west", "central", "east")
REVOKED = {"answer": NO, "reason": "Access was revoked."}
USED = {"answer": NO, "reason": "The token was used already."}
NO_LEASE = {"answer": NO, "reason": "Try again."}


class Story(unittest.TestCase):
    """Begins with sign-in `s`, token `t` and the login of request `r`, all before time 1."""

    def setUp(self):
        run = Run(
            servers={f"{region}-server": region for region in REGIONS},
            directories={region: f"{region}-directory" for region in REGIONS},
            shards={region: [[f"{region}-store-{n}" for n in range(3)]] for region in REGIONS},
            homes={"router": "west"},
            roles={"alice": "operator"},
            ceiling_s=100,
        )
        self.record = Record(run)
        self.call(0, "key_sign_in", sign_in="s")
        self.log_in(0.1, "t", "r")

    def call(self, at, op, answer=YES, server="west", took=0.01, user="alice", **facts):
        self.record.calls.append(
            Call(op, f"{server}-server", at, at + took, answer, user=user, **facts)
        )

    def mint(self, at, token, sign_in="s", **facts):
        self.call(at, "mint", sign_in=sign_in, device="router", token=token, **facts)

    def redeem(self, at, request, token="t", **facts):
        self.call(at, "redeem", device="router", token=token, request=request, **facts)

    def log_in(self, at, token, request):
        self.mint(at, token)
        self.redeem(at + 0.1, request, token)

    def command(self, at, request="r", token="t", text="show version", **facts):
        self.call(at, "command", device="router", token=token, request=request, text=text, **facts)

    def code(self, at, request, step=7, **facts):
        self.call(at, "code_sign_in", request=request, step=step, **facts)

    def change(self, at, marks, server="east", index=1, **facts):
        facts.setdefault("request", f"change at {at}")
        facts.setdefault("records", [] if marks else [("devices", "r1")])
        self.call(at, "change", server=server, marks=marks, index=index, **facts)

    def revoke(self, at, *tokens, **facts):
        self.change(at, [("revoke", "token", token) for token in tokens or ["t"]], **facts)

    def fault(self, do, target, start, end, recovered=None):
        self.record.faults.append(Fault(do, [target], start, start, end, end, recovered or end))

    def tally(self, name):
        return next(tally for tally in report.tallies(self.record) if tally.name == name)

    def holds(self, *names):
        """These have cases, and no promise at all has a violation."""
        self.breaks()
        for name in names:
            self.assertTrue(self.tally(name).passed, f"{name} has no case")

    def breaks(self, *names):
        """Just these have violations."""
        broken = {tally.name for tally in report.tallies(self.record) if tally.violations}
        self.assertEqual(set(names), broken)
