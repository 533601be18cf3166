import contextlib
import io
import math

from checker import report
from record import GARBLED, NO, SILENT, UNSENT, Fault
from tests.stories import NO_LEASE, USED, Story

STALE = {"answer": NO, "reason": "This region has been cut off for too long."}
CONFLICT = {"answer": NO, "reason": "conflict"}


class Service(Story):
    def test_denying_everything_fails(self):
        for call in self.record.calls:
            call.answer = NO
        del self.record.calls[1:]
        self.breaks("S1")

    def test_a_promise_with_no_case_fails_the_run(self):
        self.breaks()
        with contextlib.redirect_stdout(io.StringIO()) as printed:
            self.assertFalse(report.judge(self.record))
        self.assertIn("UNTESTED", printed.getvalue())

    def test_an_election_excuses_a_denial_only_beside_a_second_fault(self):
        self.fault("kill", "west-store-0", 10, 40)
        self.fault("pause", "east-directory", 9, 40)
        self.command(11, **NO_LEASE)
        self.command(20)
        self.holds("S1", "P11a")
        self.command(21, **NO_LEASE)
        self.breaks("S1", "P12a")

    def test_one_cut_link_excuses_no_denial_but_two_do(self):
        self.record.faults.append(Fault("cut_link", ["west", "east"], 10, 10, 50, 50, 50))
        self.command(20, server="east", **NO_LEASE)
        self.assertTrue(self.tally("S1").violations)
        self.record.faults.append(Fault("cut_link", ["central", "east"], 10, 10, 50, 50, 50))
        self.assertFalse(self.tally("S1").violations)

    def test_a_healthy_server_may_repeat_only_a_stale_ones_refusal(self):
        self.fault("cut", "east", 10, 200)
        self.mint(200.1, "u")
        self.redeem(200.2, "resent", "u", server="east", **STALE)
        self.redeem(201, "resent", "u", **STALE)
        self.holds("S1")
        self.mint(202, "v")
        self.redeem(203, "alone", "v", **STALE)
        self.breaks("S1")

    def test_a_stale_refusal_is_repeated_only_while_its_receipt_lives(self):
        self.record.run.token_lifetime_s = 300
        self.fault("cut", "east", 10, 200)
        self.mint(200.1, "u")
        self.redeem(200.2, "resent", "u", server="east", **STALE)
        self.redeem(260, "resent", "u", **STALE)
        self.holds("S1")
        self.redeem(261, "resent", "u", **STALE)
        self.breaks("S1")

    def test_a_copy_that_never_left_a_cut_region_excuses_no_refusal(self):
        self.fault("cut", "east", 10, 200)
        self.mint(150, "u")
        self.redeem(151, "resent", "u", server="east", answer=SILENT)
        self.redeem(152, "resent", "u", **STALE)
        self.breaks("S1")

    def test_a_stale_copy_excuses_no_refusal_after_an_acceptance(self):
        self.fault("cut", "east", 10, 200)
        self.log_in(199, "u", "resent")
        self.redeem(200.2, "resent", "u", server="east", answer=SILENT)
        self.redeem(201, "resent", "u", **STALE)
        self.assertTrue(self.tally("S1").violations)

    def test_an_edit_may_conflict_only_after_five_others(self):
        self.change(10, [], took=0.25, **CONFLICT)
        for index in range(1, 5):
            self.change(10 + index / 30, [], index=index)
        self.change(5, [], index=0)
        self.fault("kill", "central-server", 10.14, 10.16)
        self.change(10.15, [], server="central", answer=UNSENT)
        self.revoke(10.17, "other", index=5)
        self.change(16, [], index=7)
        self.breaks("S1")
        self.change(10.2, [], index=6)
        self.holds("S1")

    def test_a_slow_edit_may_conflict_after_one_other_only_if_a_fault_held_it_up(self) -> None:
        self.change(10, [], took=1, **CONFLICT)
        self.change(10.5, [], server="central")
        self.breaks("S1")
        self.fault("pause", "east-server", 10.1, 10.9)
        self.assertFalse(self.tally("S1").violations)

    def test_only_edits_of_the_same_records_overtake(self) -> None:
        self.change(10, [], took=0.25, **CONFLICT)
        for index in range(1, 5):
            self.change(10 + index / 30, [], index=index)
        self.change(10.15, [], index=5, records=[("devices", "r2"), ("principals", "r1")])
        self.breaks("S1")
        self.change(10.2, [], index=6, records=[("devices", "")])
        self.holds("S1")

    def test_a_fault_excuses_no_quick_conflict(self) -> None:
        self.fault("kill", "central-directory", 9, 40)
        self.change(10, [], took=1.5, **CONFLICT)
        self.assertFalse(self.tally("S1").violations)
        self.change(12, [], took=0.25, **CONFLICT)
        self.assertTrue(self.tally("S1").violations)

    def test_nor_that_of_a_revocation(self) -> None:
        self.fault("pause", "east-server", 10.1, 10.9)
        self.revoke(10, "other", took=1, **CONFLICT)
        self.assertTrue(self.tally("S1").violations)

    def test_edits_that_a_server_may_have_lacked_overtake_once(self):
        self.change(10, [], took=0.25, **CONFLICT)
        for index, at in enumerate([9, 9.5, 10.05, 10.1, 10.15]):
            self.change(at, [], index=index)
        self.breaks("S1")
        self.change(10.2, [], index=5)
        self.holds("S1")

    def test_an_edit_whose_outcome_was_never_learnt_does_not_overtake_for_ever(self):
        self.fault("kill", "central-server", 4, 6)
        self.change(5, [], server="central", answer=SILENT)
        self.change(10, [], took=5, **CONFLICT)
        self.breaks("S1")

    def test_a_mark_may_not_conflict(self):
        self.revoke(10, "other", took=6, **CONFLICT)
        for index in range(1, 6):
            self.change(10 + index, [], index=index)
        self.breaks("S1")

    def test_no_fault_excuses_a_forgotten_login(self):
        self.fault("wipe", "west-store-0", 10, 11)
        self.command(11, answer=NO, reason="There is no live login on this line.")
        self.breaks("S1", "P11a", "P12a")

    def test_a_member_must_come_back(self):
        self.fault("wipe", "west-store-0", 10, 11, recovered=math.inf)
        self.breaks("P11b")

    def test_a_fault_that_does_not_say_ends_when_the_load_saw_it_end(self):
        self.record.faults.append(Fault("wipe", ["west-store-0", "west-server"], 10, 10, 11, 11))
        self.call(12, "members", text="west-store-1 west-store-2")
        self.call(13, "status", reason="current")
        self.call(42, "members", text="west-store-0")
        self.breaks("P11b")
        self.call(14, "members", text="west-store-0 west-store-1")
        self.command(14.5, answer=SILENT)
        self.holds("P11b")
        self.command(17, answer=SILENT)
        self.breaks("D3", "S1")


class Devices(Story):
    def test_a_forbidden_command_must_be_denied(self):
        self.command(2, text="do reload")
        self.breaks("D1")

    def test_a_refused_login_opens_no_line(self):
        self.redeem(2, "second", **USED)
        self.command(3, "second")
        self.breaks("D2")

    def test_a_stop_record_ends_no_rights(self):
        self.call(2, "stop", device="router", token="t", request="r")
        self.command(8)
        self.breaks()
        self.command(9, answer=NO, reason="There is no live login on this line.")
        self.breaks("S1")

    def test_a_login_must_expire_unless_a_later_one_shares_its_line(self) -> None:
        self.record.run.login_lifetime_s = 30
        self.command(32, answer=NO)
        self.holds("T2")
        self.command(40)
        self.breaks("T2")
        self.mint(35, "u")
        self.redeem(36, "q", "u", joins="r")
        self.breaks()

    def test_a_late_answer_counts_as_silence(self):
        self.command(2, took=2.5)
        self.breaks("D3")

    def test_an_error_for_a_command_is_a_fault(self):
        self.command(2, answer=GARBLED)
        self.breaks("D3", "D4", "S1")

    def test_an_acknowledged_record_must_be_in_that_servers_audit_log(self):
        self.call(2, "start", device="router", token="t", request="r")
        login = {("sign_in", "s"), ("mint", "t"), ("redeem", "t")}
        self.record.audited = {*login, ("west-server", "start", "r")}
        self.holds("A1")
        self.record.audited = {*login, ("east-server", "start", "r")}
        self.breaks("A1")
