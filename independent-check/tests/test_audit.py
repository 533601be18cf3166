"""The audit log, but for accounting."""

from record import NO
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

    def log(self, event: str, **fields: str) -> None:
        self.record.run.whole_log = True
        entries = self.record.log = self.record.log or []
        stamp = {"server": "west-server", "run": "a", "seq": str(len(entries)), "time": "09:00:00Z"}
        entries.append({"event": event, **stamp, **fields})

    def test_a_search_repeats_no_record(self) -> None:
        self.log("mint", seq="7")
        self.log("mint", seq="7", run="b")
        self.holds("A2")
        self.log("mint", seq="7")
        self.breaks("A2")

    def test_a_search_is_in_time_order(self) -> None:
        self.log("mint", time="09:00:01Z")
        self.log("mint", time="09:00:01.250Z")
        self.holds("A2")
        self.log("mint", time="09:00:01.249Z")
        self.breaks("A2")

    def test_each_saved_mark_needs_a_record_with_its_index(self) -> None:
        self.revoke(1, "t", "u", request="c", index=4)
        self.log("mark", request_id="c", subject="t", index="4")
        self.log("mark", request_id="c", subject="u")
        self.breaks("A3")
        self.log("mark", request_id="c", subject="u", index="4")
        self.holds("A3")

    def test_a_saved_edit_needs_its_record(self) -> None:
        self.change(1, [], request="c")
        self.log("change", request_id="c", outcome="ok")
        self.breaks("A3")
        self.log("edit", request_id="c")
        self.holds("A3")

    def test_a_refused_change_is_not_recorded_as_saved(self) -> None:
        self.fault("cut", "east", 5, 20)
        self.revoke(10, request="c", answer=NO)
        self.log("mark", request_id="c", subject="t", outcome="asked")
        self.holds("A3")
        self.log("mark", request_id="c", subject="t", index="4")
        self.breaks("A3")

    def test_a_token_is_recorded_on_one_line(self) -> None:
        for _ in range(2):
            self.log("redeem", outcome="ok", token="t", device="router", port="tty1")
        self.holds("A4")
        self.log("redeem", outcome="ok", token="t", device="router", port="tty2")
        self.breaks("A4")

    def test_an_unspent_token_has_no_recorded_login(self) -> None:
        self.mint(1, "u")
        self.log("redeem", outcome="ok", token="u", device="router")
        self.breaks("A4")
