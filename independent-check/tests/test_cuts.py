from record import NO, SILENT, UNDECIDED
from tests.stories import NO_LEASE, REVOKED, Story


class WestIsCut(Story):
    def setUp(self):
        super().setUp()
        self.fault("cut", "west", 10, 50)

    def test_judging_a_code_breaks_p4_even_a_wrong_one(self):
        self.code(20, "a", answer=UNDECIDED)
        self.holds("P4")
        self.code(21, "b", step=0, answer=NO)
        self.breaks("P4")

    def test_the_cut_excuses_no_denial_at_home(self):
        self.command(10.5)
        self.command(20, server="east", **NO_LEASE)
        self.holds("P7a")
        self.command(11, **NO_LEASE)
        self.breaks("P7a", "S1")

    def test_a_change_must_fail_visibly(self):
        self.revoke(20, server="west", answer=NO)
        self.holds("P8a")
        self.revoke(21, server="west", answer=SILENT)
        self.revoke(22, server="west")
        self.assertEqual(2, len(self.tally("P8a").violations))

    def test_a_refused_change_must_never_apply(self):
        self.revoke(20, server="west", answer=NO)
        self.command(70)
        self.holds("P8b")
        self.command(71, **REVOKED)
        self.breaks("P8b", "S1")

    def test_an_unknown_change_must_not_half_apply(self):
        self.log_in(1, "u", "q")
        self.revoke(10, "t", "u", server="west", answer=UNDECIDED)
        self.command(70, **REVOKED)
        self.holds("P8b")
        self.command(71, "q", "u")
        self.holds("P8b")
        self.command(73, "q", "u")
        self.breaks("P8b")

    def test_a_stall_in_a_heal_flood_breaks_p10(self):
        self.revoke(30, *map(str, range(20_000)))
        self.mint(51, "u")
        self.holds("P10")
        self.redeem(52, "q", "u", took=3)
        self.breaks("P10")


class Ceiling(Story):
    def test_past_it_only_receipts_are_answered(self):
        self.fault("cut", "west", 10, 200)
        self.log_in(100, "u", "q")
        self.command(111, **NO_LEASE)
        self.redeem(120, "q", "u")
        self.holds("P7b")
        self.command(110.5)
        self.breaks("P7b")

    def test_a_token_from_the_heal_must_not_be_refused_as_stale(self) -> None:
        self.fault("cut", "west", 10, 200)
        self.log_in(203, "u", "q")
        self.holds("P7c")
        self.mint(200.5, "v", server="east")
        self.redeem(200.7, "p", "v", answer=NO, reason="This region has been cut off for too long.")
        self.breaks("P7c", "S1")
