"""Listings and Disconnect-Requests."""

from tests.stories import Story

LOGIN = {"device": "router", "token": "t", "request": "r"}


class Listings(Story):
    def test_an_open_shell_is_listed(self) -> None:
        self.call(2, "list", text="live", **LOGIN)
        self.holds("L1")
        self.call(3, "list", **LOGIN)
        self.breaks("L1")

    def test_a_revoked_shell_is_live_only_until_the_deadline(self) -> None:
        self.revoke(10)
        self.call(11, "list", text="live", **LOGIN)
        self.call(13, "list", text="revoked", **LOGIN)
        self.holds("L1")
        self.call(14, "list", text="live", **LOGIN)
        self.breaks("L1")


class Disconnects(Story):
    def setUp(self) -> None:
        super().setUp()
        self.record.calls[-1].listens = True
        self.call(60, "status", reason="current", index=1)

    def test_a_revoked_login_gets_one(self) -> None:
        self.revoke(10)
        self.breaks("L2")
        self.call(11, "disconnect", **LOGIN)
        self.holds("L2")

    def test_a_good_login_gets_none(self) -> None:
        self.call(9, "disconnect", **LOGIN)
        self.revoke(10)
        self.breaks("L2")
