"""P13, for all but accounting."""

from tests.stories import USED, Story


class Audit(Story):
    def test_each_success_needs_its_record_and_a_refusal_needs_none(self) -> None:
        self.change(1, [], request="c")
        self.redeem(2, "again", **USED)
        whole = {("sign_in", "s"), ("mint", "t"), ("redeem", "t"), ("change", "c")}
        self.record.audited = whole
        self.holds("P13")
        for lost in whole:
            self.record.audited = whole - {lost}
            self.breaks("P13")
