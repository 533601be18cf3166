from record import NO, SILENT, YES, Fault
from tests.stories import NO_LEASE, REVOKED, Story


class Deadlines(Story):
    def test_a_connected_region_has_two_seconds(self):
        self.revoke(10)
        self.command(11.9)
        self.command(12.1, **REVOKED)
        self.holds("P6a")
        self.command(12.2)
        self.breaks("P6a", "P6c")

    def test_a_cut_region_has_ten_seconds_from_the_heal(self):
        self.fault("cut", "west", 5, 40)
        self.revoke(20)
        self.command(49.9)
        self.command(50.1, **REVOKED)
        self.holds("P6b")
        self.command(50.2)
        self.breaks("P6b", "P6c")

    def test_neither_a_pause_nor_another_regions_cut_moves_the_deadline(self):
        self.fault("pause", "west-server", 5, 20)
        self.fault("cut", "central", 5, 40)
        self.revoke(10)
        self.command(20.1)
        self.breaks("P6a")

    def test_a_denial_for_want_of_a_lease_is_no_case(self):
        self.revoke(10)
        self.command(20, **NO_LEASE)
        self.assertEqual(0, self.tally("P6a").cases)

    def test_silence_or_a_late_denial_from_a_running_server_is_a_permit(self) -> None:
        self.revoke(10)
        self.fault("pause", "west-server", 20, 22)
        self.command(21, answer=SILENT)
        self.breaks()
        self.fault("isolate", "west-server", 30, 40)
        self.command(31, answer=SILENT)
        self.command(50, took=2.5, **REVOKED)
        self.assertEqual(2, len(self.tally("P6a").violations))

    def test_expiry_before_the_mark_excuses_no_permit(self) -> None:
        self.record.run.login_lifetime_s = 30
        self.mint(40, "u")
        self.redeem(41, "q", "u", joins="r")
        self.revoke(45)
        self.command(50, answer=NO, reason="There is no live login on this line.")
        self.assertEqual(0, self.tally("P6a").cases)
        self.command(51)
        self.breaks("P6a")

    def test_a_heal_to_one_region_that_has_the_mark_is_enough(self) -> None:
        self.fault("cut", "west", 5, 40)
        self.revoke(20)
        self.record.faults.append(Fault("cut_link", ["west", "east"], 40, 40, 90, 90, 90))
        self.fault("wipe", "central-directory", 35, 36, recovered=90)
        self.command(49.9)
        self.breaks()
        self.command(50.1)
        self.breaks("P5", "P6b")

    def test_a_receipt_outlives_the_mark(self):
        self.revoke(10)
        self.redeem(20, "r")
        self.holds("P2")

    def test_a_mark_on_a_principal_kills_what_it_had_and_nothing_later(self):
        self.change(10, [("revoke", "principal", "alice")])
        self.command(13, **REVOKED)
        self.call(13, "key_sign_in", sign_in="later")
        self.holds("P6a")
        self.call(14, "mint", sign_in="later", device="router", **REVOKED)
        self.mint(14, "u")
        self.breaks("S1", "P6a")

    def test_a_locked_job_must_not_sign_in(self):
        self.change(10, [("lock", "principal", "alice")])
        self.call(13, "key_sign_in", sign_in="later")
        self.breaks("M2")


class Restarts(Story):
    def test_a_mark_lost_by_the_directory_breaks_p5(self):
        self.revoke(10)
        self.fault("wipe", "east-directory", 15, 16)
        self.command(30, **REVOKED)
        self.holds("P5")
        self.command(31)
        self.breaks("P5", "P6a", "P6c")

    def test_an_index_given_twice_shows_a_forgotten_change(self):
        self.revoke(10, "x", index=5)
        self.revoke(11, "y", index=6)
        self.holds("M1")
        self.revoke(12, "z", index=6)
        self.breaks("M1")

    def test_a_mark_lifted_by_a_restart_breaks_p9(self):
        self.revoke(10)
        self.fault("replay_snapshots", "west-server", 15, 16)
        self.command(30, **REVOKED)
        self.holds("P9")
        self.command(31)
        self.breaks("P9", "P6a", "P6c")

    def test_a_mark_once_enforced_holds_even_before_its_deadline(self):
        self.fault("cut", "west", 10.2, 60)
        self.revoke(10)
        self.command(11, **REVOKED)
        self.fault("delete_snapshots", "west-server", 15, 16)
        self.command(30)
        self.breaks("P9", "P6c")


class Blocks(Story):
    def test_a_locked_device_gets_no_token_until_its_unlock(self):
        self.change(10, [("lock", "device", "router")])
        self.change(20, [("unlock", "device", "router")], index=2)
        self.mint(15, "", answer=NO)
        self.mint(23, "u")
        self.holds("M2")
        self.mint(16, "v")
        self.breaks("M2")

    def test_a_revoked_key_is_dead_for_good(self):
        self.change(10, [("revoke", "key", "alice")])
        self.call(20, "key_sign_in", answer=NO)
        self.holds("M3")
        self.call(90, "key_sign_in", sign_in="again")
        self.breaks("M3")

    def test_a_withdrawn_role_stops_an_open_login_until_it_is_granted(self):
        self.change(10, [("withdraw", "principal", "alice")])
        self.change(20, [("grant", "principal", "alice")], index=2)
        self.command(15, answer=NO)
        self.command(23)
        self.holds("M4")
        self.command(16)
        self.breaks("M4")
        self.command(24, answer=NO)
        self.breaks("M4", "S1")

    def test_a_revoked_logins_name_takes_no_login(self):
        self.revoke(10)
        self.mint(15, "u")
        self.redeem(16, "q", "u", joins="r", answer=NO)
        self.holds("M5")
        self.record.calls[-1].answer = YES
        self.breaks("M5")

    def test_a_mint_must_not_give_a_revoked_logins_name_even_after_its_stop(self) -> None:
        self.record.run.shared = self.record.run.by_name = ["router"]
        self.call(5, "stop", device="router", token="t", request="r")
        self.revoke(10)
        self.mint(11, "raced")
        self.mint(15, "u", name="_alice.k7m2q9xw")
        self.holds("M6")
        self.mint(16, "v")
        self.breaks("M6")


class Finality(Story):
    def test_a_server_takes_no_denial_back_even_before_the_deadline(self) -> None:
        self.revoke(10)
        self.command(10.1, **REVOKED)
        self.command(10.2, **REVOKED)
        self.command(10.3, server="east")
        self.holds("P6c")
        self.command(10.4)
        self.breaks("P6c")

    def test_the_retry_of_a_saved_change_is_no_conflict(self) -> None:
        self.revoke(10, request="c")
        self.revoke(11, request="c", answer=NO, reason="conflict")
        self.breaks("M1", "S1")
