from record import NO, SILENT
from tests.stories import USED, Story


class Tokens(Story):
    def test_a_second_login_breaks_p1(self):
        self.redeem(2, "second", **USED)
        self.holds("P1")
        self.redeem(3, "third", server="east")
        self.breaks("P1")

    def test_a_refused_resend_breaks_p2(self):
        self.redeem(30, "r", server="east")
        self.redeem(70, "r", **USED)
        self.holds("P2")
        self.redeem(59, "r", **USED)
        self.breaks("P2", "S1")

    def test_a_resend_with_other_attributes_breaks_p2(self):
        self.redeem(30, "r", attributes="others")
        self.breaks("P2")

    def test_a_refusal_turned_into_a_login_breaks_p2_however_late(self):
        self.mint(1, "u")
        self.revoke(2, "u")
        self.redeem(2.1, "q", "u", answer=NO, reason="revoked")
        self.redeem(90, "q", "u")
        self.breaks("P2")

    def test_a_race_that_nobody_wins_is_a_wrong_denial(self):
        self.mint(1, "u")
        self.redeem(2, "a", "u", **USED)
        self.redeem(2, "b", "u", **USED)
        self.breaks("S1")

    def test_an_unanswered_rival_may_have_spent_the_token(self):
        self.fault("kill", "west-server", 2, 3)
        self.mint(1, "u")
        self.redeem(2, "a", "u", answer=SILENT)
        self.redeem(9, "b", "u", **USED)
        self.holds("S1")

    def test_a_misdirected_token_is_not_spent(self):
        self.mint(1, "u")
        self.redeem(2, "a", "u", answer=NO, user="mallory")
        self.holds("T1")
        self.redeem(3, "b", "u", **USED)
        self.breaks("S1")

    def test_an_expired_token_must_not_pass(self):
        self.mint(1, "u")
        self.redeem(63, "late", "u")
        self.breaks("T1")


class Codes(Story):
    def test_a_replayed_code_breaks_p3(self):
        self.code(1, "a", sign_in="x")
        self.code(2, "a", sign_in="x")
        self.code(3, "b", answer=NO)
        self.holds("P3", "C1")
        self.code(4, "c", sign_in="y", server="east")
        self.breaks("P3")

    def test_a_retry_must_get_the_same_sign_in(self):
        self.code(1, "a", sign_in="x")
        self.code(2, "a", sign_in="y")
        self.breaks("C1")

    def test_a_wrong_code_must_not_sign_in(self):
        self.code(1, "a", step=0, sign_in="x")
        self.breaks("C1")

    def test_only_five_wrong_codes_explain_the_refusal_of_a_right_one(self):
        for at in range(4):
            self.code(at, f"wrong {at}", step=0, answer=NO)
        self.code(9, "right", answer=NO)
        self.breaks("S1")
        self.code(5, "fifth", step=0, answer=NO)
        self.breaks()
