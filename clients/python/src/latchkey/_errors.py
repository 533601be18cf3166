"""Why there is no token."""

from typing import Any


class LatchkeyError(Exception):
    """The base of this package's errors. No message holds a secret."""


class ConfigurationError(LatchkeyError):
    """The servers, the authority or the sign-in is missing or unusable."""


class NoAnswer(LatchkeyError):
    """A server could not be reached, or its reply was not this API's."""


class TurnedAway(NoAnswer):
    """A server closed the connection before the handshake, as a busy one does."""


class Refused(LatchkeyError):
    """A server said no. Act on `code`, which docs/api.md lists."""

    def __init__(self, problem: dict[str, Any], retry_after_s: int = 0) -> None:
        super().__init__(problem, retry_after_s)
        self.status: int = problem["status"]
        self.code: str = problem["code"]
        self.detail: str = problem.get("detail", "")
        self.cut: bool = problem.get("cut") is True
        self.device_region: str | None = problem.get("device_region")
        self.retry_after_s = retry_after_s

    @property
    def is_verdict(self) -> bool:
        """Whether every server would say the same."""
        return self.status < 500 and not self.cut

    def __str__(self) -> str:
        return f"{self.detail} ({self.code})"


class SlowLookUp(NoAnswer):
    """The resolver is still at work on the server's name, so a later try may reach it."""
