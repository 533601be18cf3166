from record import NO, SILENT, UNDECIDED, YES
from tests.stories import NO_LEASE, REVOKED, Story

STALE = {"answer": NO, "reason": "This region has been cut off for too long."}


class Featured(Story):
    feature = ""

    def setUp(self) -> None:
        super().setUp()
        self.record.run.features = True

    def ask(self, at: float, op: str, **facts: object) -> None:
        device = "router" if op in ("mint", "redeem", "command") else ""
        facts = {"sign_in": "e", "token": "p", "request": "q", "expires": 50, **facts}
        self.call(at, op, feature=self.feature, device=device, **facts)


class Emergencies(Featured):
    """The west is cut off from 10 to 200, and so is stale from 110. Alice has a shell from 21."""

    feature = "emergency"

    def setUp(self) -> None:
        super().setUp()
        self.fault("cut", "west", 10, 200)
        self.ask(20, "emergency_sign_in", request="signature")
        self.ask(21, "redeem")

    def extend(self, at: float, user: str, state: str, seconds: float = 20) -> None:
        self.ask(at, "extend", user=user, text=state, seconds=seconds)

    def test_it_works_in_its_cut_and_ends_with_it(self) -> None:
        self.ask(5, "challenge", answer=NO, reason="not_cut")
        self.ask(30, "command")
        self.ask(31, "command", flaw="only an ordinary grant permits it", **REVOKED)
        self.ask(120, "command", **STALE)
        self.ask(211, "command", **REVOKED)
        self.holds("P18a", "P18b", "P18c", "P18d", "P18e")

    def test_a_region_that_is_well_signs_nobody_in(self) -> None:
        self.ask(5, "emergency_sign_in", sign_in="early", request="another")
        self.breaks("P18a")

    def test_a_signature_works_once(self) -> None:
        self.ask(25, "emergency_sign_in", sign_in="again", request="signature")
        self.breaks("P18a")

    def test_a_replay_may_come_to_a_server_before_any_challenge_of_its_own(self) -> None:
        self.ask(25, "emergency_sign_in", request="signature", flaw="spent", **REVOKED)
        self.ask(26, "challenge")
        self.holds("P18a")

    def test_an_ordinary_grant_gives_nothing(self) -> None:
        self.ask(30, "command", flaw="only an ordinary grant permits it")
        self.breaks("P18b")

    def test_a_local_lock_binds_it_within_two_seconds(self) -> None:
        self.ask(30, "lock_here")
        self.ask(31, "command")
        self.breaks()
        self.ask(33, "command")
        self.breaks("P18b")

    def test_silence_after_the_heal_is_a_permit(self) -> None:
        self.ask(209, "command")
        self.breaks()
        self.ask(211, "command", answer=SILENT)
        self.breaks("P18c")

    def test_a_server_that_is_current_again_has_no_ten_seconds(self) -> None:
        self.call(201, "status", reason="current")
        self.ask(202, "command")
        self.breaks("P18c")

    def test_the_next_cut_does_not_bring_it_back(self) -> None:
        self.fault("cut", "west", 220, 300)
        self.ask(250, "command")
        self.breaks("P18c")

    def test_one_person_cannot_extend(self) -> None:
        self.extend(115, "alice", "waiting")
        self.extend(116, "alice", "extended")
        self.breaks("P18d")

    def test_an_extension_lasts_for_the_shorter_time(self) -> None:
        self.extend(115, "bob", "waiting", seconds=10)
        self.extend(116, "alice", "extended")
        self.ask(125, "command")
        self.breaks()
        self.ask(128, "command")
        self.breaks("P18d")

    def test_a_request_counts_once(self) -> None:
        self.extend(115, "bob", "waiting")
        self.extend(116, "alice", "extended")
        self.extend(150, "alice", "extended")
        self.breaks("P18d")

    def test_an_extension_must_work(self) -> None:
        self.extend(115, "bob", "waiting")
        self.extend(116, "alice", "extended")
        self.ask(120, "command", **STALE)
        self.breaks("P18e")

    def test_only_an_outage_excuses_a_denial(self) -> None:
        self.fault("kill", "west-server", 40, 45)
        self.ask(42, "command", answer=SILENT)
        self.breaks()
        self.ask(50, "command", **NO_LEASE)
        self.breaks("P18e")


class Services(Featured):
    """Password `p` expires at 50, and has a shell from 2."""

    feature = "service"

    def setUp(self) -> None:
        super().setUp()
        self.ask(2, "redeem")

    def test_it_works_again_and_its_shell_outlasts_it(self) -> None:
        self.ask(3, "redeem", request="again")
        self.ask(52, "redeem", request="late", **REVOKED)
        self.ask(53, "command")
        self.holds("P19a", "P19c")

    def test_another_address(self) -> None:
        self.ask(3, "redeem", request="again", flaw="another address")
        self.breaks("P19a")

    def test_a_login_after_its_expiry(self) -> None:
        self.ask(52, "redeem", request="late")
        self.breaks("P19a")

    def test_an_unlock_brings_no_shell_back(self) -> None:
        self.change(10, [("lock", "principal", "alice")])
        self.change(15, [("unlock", "principal", "alice")], index=2)
        self.ask(11, "command")
        self.breaks()
        self.ask(20, "command")
        self.breaks("P19b")

    def test_the_other_password_is_spared(self) -> None:
        self.change(10, [("revoke", "key", "other")])
        self.ask(20, "command", **REVOKED)
        self.breaks("P19c")


class Keys(Featured):
    feature = "key"

    def test_no_sign_in_outlasts_its_key(self) -> None:
        self.ask(2, "key_sign_in")
        self.ask(52, "mint")
        self.breaks("K1")

    def test_it_works_until_then(self) -> None:
        self.ask(48, "key_sign_in", answer=NO, reason="key_expired")
        self.breaks("K2")


class Vetoes(Featured):
    """Alice may not `show version` from 10 to 20."""

    feature = "revert"

    def setUp(self) -> None:
        super().setUp()
        self.change(10, [("veto", "command", "alice: show version")])
        self.change(20, [("lift", "command", "alice: show version")], index=2, text="revert")

    def test_it_denies_one_command_for_that_long(self) -> None:
        self.command(13, **REVOKED | {"reason": "No rule permits it."})
        self.command(14, text="configure terminal")
        self.command(23)
        self.holds("M8", "M9")

    def test_a_permit_under_it(self) -> None:
        self.command(13)
        self.breaks("M8")

    def test_a_denial_after_its_revert(self) -> None:
        self.command(23, answer=NO, reason="No rule permits it.")
        self.breaks("M9", "S1")

    def test_a_revert_that_must_be_refused(self) -> None:
        self.ask(30, "change", flaw="it is a revocation")
        self.breaks("M10")

    def test_only_a_region_out_of_reach_excuses_a_refused_revert(self) -> None:
        self.fault("cut", "central", 40, 50)
        self.refuse_a_revert(45, "It may be in central, which did not answer.")
        self.breaks()
        self.refuse_a_revert(90, "It may be in central, which did not answer.")
        self.breaks("S1")

    def test_a_cut_excuses_no_other_refusal_of_a_revert(self) -> None:
        self.fault("cut", "central", 40, 50)
        self.refuse_a_revert(45, "Change 1 cannot be undone for 1 of its 2 records.")
        self.breaks("S1")

    def test_a_cut_does_not_excuse_the_silence_of_another_region(self) -> None:
        self.fault("cut", "central", 30, 80)
        self.refuse_a_revert(60, "It may be in east, which did not answer.")
        self.breaks("S1")

    def refuse_a_revert(self, at: float, detail: str) -> None:
        self.change(at, [], text="revert", answer=NO, reason="conflict", detail=detail)


class Proofs(Featured):
    feature = "proof"

    def test_sound_files_pass_and_a_forgery_is_named(self) -> None:
        self.ask(2, "verify", answer=YES, reason="unsigned")
        self.ask(3, "verify", answer=NO, flaw="moved", reason="moved unsigned")
        self.ask(4, "checkpoint")
        self.holds("A5", "A6")

    def test_files_of_which_nothing_is_proved(self) -> None:
        self.ask(2, "verify", answer=UNDECIDED)
        self.breaks("A5")

    def test_a_forgery_under_another_name(self) -> None:
        self.ask(3, "verify", answer=NO, flaw="moved", reason="damaged")
        self.breaks("A5")

    def test_a_checkpoint_that_openssl_refuses(self) -> None:
        self.ask(4, "checkpoint", answer=NO)
        self.breaks("A6")
