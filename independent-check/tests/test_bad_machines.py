from record import UNDECIDED
from tests.stories import NO_LEASE, Story


class OneBadMember(Story):
    def setUp(self) -> None:
        super().setUp()
        self.fault("slow_disk", "west-store-0", 10, 40)

    def test_it_excuses_no_denial_even_at_first(self) -> None:
        self.command(10.1)
        self.holds("P12a")
        self.command(10.2, **NO_LEASE)
        self.breaks("P12a", "S1")

    def test_a_login_may_be_turned_away_for_two_seconds(self) -> None:
        self.mint(10, "", took=1.9, answer=UNDECIDED)
        self.holds("P12b")
        self.mint(11, "", took=1.1, answer=UNDECIDED)
        self.breaks("P12b", "S1")

    def test_a_login_must_not_wait_for_longer(self) -> None:
        self.mint(20, "u", took=2.1)
        self.breaks("P12b")


class IsolatedServer(Story):
    def setUp(self) -> None:
        super().setUp()
        self.fault("isolate", "west-server", 10, 40)

    def test_it_may_fail_a_command_only_where_an_error_would_let_it_run(self) -> None:
        self.command(20, **NO_LEASE)
        self.breaks()
        self.record.run.no_fallback = ["router"]
        self.breaks("P12c")
        self.record.calls[-1].answer = UNDECIDED
        self.holds("P12c")
