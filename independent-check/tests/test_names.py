"""The spellings of a login name, and the rules for a line that is a name alone."""

import unittest

from clients.names import may_be_given
from record import NO, YES
from tests.stories import REVOKED, Story

LONG = "svc-config-backup-automation"


class Spellings(unittest.TestCase):
    def test_each_platform_has_its_own(self) -> None:
        for name, platform in [("bo", "linux"), ("_bo.1", "linux"), ("bo+12", "nxos")]:
            self.assertTrue(may_be_given(name, "bo", platform), name)
        for name, platform in [
            ("bo+1", "linux"),
            ("_bo.1", "ios"),
            ("b+1", "ios"),
            ("bo+0", "eos"),
        ]:
            self.assertFalse(may_be_given(name, "bo", platform), name)

    def test_a_name_is_abbreviated_only_to_fit(self) -> None:
        short = "svc-config+hqzkxwpfbma100000"
        self.assertTrue(may_be_given(short, LONG, "nxos"))
        self.assertFalse(may_be_given(LONG + "+1", LONG, "nxos"))
        self.assertFalse(may_be_given(short, LONG, "eos"))
        self.assertFalse(may_be_given(short, "svc-config", "nxos"))


class Namesakes(Story):
    def test_another_login_of_the_name_bars_a_line_only_where_the_address_is_ignored(self) -> None:
        self.log_in(1, "u", "other")
        self.revoke(2, "u")
        self.command(5, **REVOKED)
        self.breaks("S1")
        self.record.run.by_name = ("router",)
        self.holds()
        self.command(1.5, **REVOKED)
        self.breaks("S1")

    def test_it_bars_no_name_that_a_mint_gave_after_its_mark(self) -> None:
        self.record.run.by_name = ("router",)
        self.revoke(2)
        self.log_in(3, "u", "racing")
        self.command(8, "racing", "u", **REVOKED)
        self.holds()
        self.log_in(10, "v", "later")
        self.command(11, "later", "v", **REVOKED)
        self.breaks("S1")

    def test_it_lends_no_rights_once_it_is_revoked(self) -> None:
        self.record.run.by_name, self.record.run.login_lifetime_s = ("router",), 10
        self.log_in(8, "u", "other")
        self.revoke(12, "u")
        self.command(13)
        self.holds()
        self.command(15)
        self.breaks("T2")

    def test_it_lends_its_rights_only_while_it_is_live(self) -> None:
        self.record.run.by_name, self.record.run.login_lifetime_s = ("router",), 10
        self.log_in(8, "u", "other")
        self.command(15)
        self.holds()
        self.command(20)
        self.breaks("T2")

    def test_it_lends_none_once_its_shell_has_stopped(self) -> None:
        self.record.run.by_name = ("router",)
        self.log_in(1, "u", "other")
        self.call(2, "stop", device="router", token="t", request="r")
        self.command(10)
        self.holds()
        self.call(3, "stop", device="router", token="u", request="other")
        self.breaks("D2")


class Logouts(Story):
    def log_out(self, at: float) -> None:
        self.change(at, [("logout", "sign_in", "s")])

    def test_a_logout_has_the_deadline_of_a_revocation(self) -> None:
        self.log_out(2)
        self.command(5, answer=NO, reason="No login.")
        self.holds("P6a")
        self.command(6, answer=YES)
        self.breaks("P6a")

    def test_it_excuses_no_denial_of_another_run(self) -> None:
        self.record.run.by_name = ("router",)
        self.call(0.5, "key_sign_in", sign_in="s2")
        self.call(0.6, "mint", sign_in="s2", device="router", token="u")
        self.redeem(0.7, "other", "u")
        self.log_out(2)
        self.command(5, "other", "u", **REVOKED)
        self.breaks("S1")
