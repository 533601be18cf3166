"""The spellings of a login name, what retires one, and the logins that share one."""

import unittest

from clients.names import may_be_given
from record import NO, YES
from tests.stories import REVOKED, Story

LONG = "svc-config-backup-automation"


class Spellings(unittest.TestCase):
    def test_each_platform_has_its_own(self) -> None:
        for name, platform in [
            ("bo", "linux"),
            ("bo", "ios"),
            ("_bo.k7m2q9xw", "linux"),
            ("bo+k7m2q9xd", "eos"),
            ("bo+k7m2q9xw", "nxos"),
        ]:
            self.assertTrue(may_be_given(name, "bo", platform), name)
        for name, platform in [
            ("bo+k7m2q9xw", "linux"),
            ("_bo.k7m2q9xd", "linux"),
            ("bo+k7m2q9xd", "ios"),
            ("b+k7m2q9xd", "eos"),
            ("bo+k7m2q9xw", "eos"),
            ("bo", "eos"),
            ("bo+1", "nxos"),
        ]:
            self.assertFalse(may_be_given(name, "bo", platform), name)

    def test_a_name_is_abbreviated_only_to_fit(self) -> None:
        short = "svc-conf+hqzkxwpfbmak7m2q9xd"
        self.assertTrue(may_be_given(short, LONG, "nxos"))
        self.assertFalse(may_be_given(LONG + "+k7m2q9xd", LONG, "nxos"))
        self.assertFalse(may_be_given(short, LONG, "eos"))
        self.assertFalse(may_be_given(short, "svc-config", "nxos"))


class SignInNames(Story):
    """Sign-in `s` has tokens `t` and `t2`, and sign-in `s2` has `u`. Each has a login."""

    def setUp(self) -> None:
        super().setUp()
        self.record.run.shared = ("router",)
        self.log_in(0.3, "t2", "r2")
        for call in self.record.calls[1:]:
            call.name = "alice+aaaaaaaa"
        self.call(0.5, "key_sign_in", sign_in="s2")
        self.mint(0.6, "u", "s2", name="alice+bbbbbbbb")
        self.redeem(0.7, "other", "u", name="alice+bbbbbbbb")

    def test_a_mark_on_a_token_ends_only_its_own_sign_ins_logins(self) -> None:
        self.revoke(2)
        self.command(5, "r2", "t2", name="alice+aaaaaaaa", **REVOKED)
        self.holds("M7")
        self.command(5, "other", "u", name="alice+bbbbbbbb", **REVOKED)
        self.breaks("S1")

    def test_two_sign_ins_must_not_share_one(self) -> None:
        self.mint(1, "v", "s2", name="alice+aaaaaaaa")
        self.breaks("M7")

    def test_the_standing_name_is_offered_only_after_sixteen(self) -> None:
        for number in range(14):
            self.mint(1 + number, f"v{number}", name=f"alice+{number:07}a")
        self.mint(20, "late")
        self.holds("M7")
        self.mint(13.5, "early")
        self.breaks("M7")


class OwnPorts(Story):
    def test_they_are_offered_the_plain_name(self) -> None:
        self.mint(1, "u", name="alice+k7m2q9xw")
        self.breaks("M7")

    def test_anothers_mark_ends_a_login_only_after_a_login_over_radius(self) -> None:
        self.log_in(1, "u", "other")
        self.revoke(2, "u")
        self.command(5, **REVOKED)
        self.breaks("S1")
        self.record.calls[4].radius = True
        self.holds()


class Namesakes(Story):
    def test_a_mark_on_a_token_for_another_device_ends_no_shell(self) -> None:
        self.record.run.shared = self.record.run.by_name = ("router",)
        self.revoke(2, "token:0123456789abcdef:alice:elsewhere")
        self.command(5, **REVOKED)
        self.breaks("S1")

    def test_one_for_this_device_ends_those_under_a_standing_name(self) -> None:
        self.record.run.shared = self.record.run.by_name = ("router",)
        self.revoke(2, "token:0123456789abcdef:alice:router")
        self.command(5, **REVOKED)
        self.holds()
        self.command(1.5, **REVOKED)
        self.breaks("S1")

    def test_it_retires_no_name_that_a_mint_gave_afterwards(self) -> None:
        self.record.run.shared = self.record.run.by_name = ("router",)
        self.revoke(2)
        self.log_in(3, "u", "racing")
        self.command(8, "racing", "u", **REVOKED)
        self.holds()
        self.mint(10, "v", name="_alice.k7m2q9xw")
        self.redeem(10.1, "later", "v", name="_alice.k7m2q9xw")
        self.command(11, "later", "v", name="_alice.k7m2q9xw", **REVOKED)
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
        self.record.run.shared = self.record.run.by_name = ("router",)
        self.call(0.5, "key_sign_in", sign_in="s2")
        self.call(0.6, "mint", sign_in="s2", device="router", token="u")
        self.redeem(0.7, "other", "u")
        self.log_out(2)
        self.command(5, "other", "u", **REVOKED)
        self.breaks("S1")
