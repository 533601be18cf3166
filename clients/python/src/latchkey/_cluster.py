"""A request's way round the servers, by the rules of docs/api.md and docs/stand-ins.md."""

import random
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from ._errors import LatchkeyError, Refused, TurnedAway
from ._server import Json, Server

# Yields each server to ask and what to send it. The list grows by each try's failure.
_Round = Callable[[list[LatchkeyError]], Iterator[tuple[Server, Json]]]

_ATTEMPT_S = 5.0
_ROLL_CALL_S = 1.5


class Cluster:
    """Keeps to one server, and moves on when it fails."""

    def __init__(self, servers: list[Server], patience_s: float) -> None:
        self._servers = servers
        self._preferred = servers[0]
        self._patience_s = patience_s

    def sign_in(self, key: str) -> Json:
        return self._call(
            "/v1/sign-ins", None, lambda _: ((server, {"key": key}) for server in self._in_order())
        )

    def mint(self, credential: str, device: str) -> Json:
        return self._call("/v1/tokens", credential, lambda seen: self._mint_round(device, seen))

    def close(self) -> None:
        for server in self._servers:
            server.close()

    def _call(self, path: str, credential: str | None, tries: _Round) -> Json:
        deadline = time.monotonic() + self._patience_s
        while True:
            failures: list[LatchkeyError] = []
            for server, body in tries(failures):
                try:
                    reply = server.call(path, _ATTEMPT_S, body, credential)
                except LatchkeyError as failure:
                    failures.append(failure)
                    if isinstance(failure, Refused) and failure.is_verdict:
                        self._preferred = server
                        break
                else:
                    self._preferred = server
                    return reply
            reason = max(failures, key=_weight)
            # Spread out, so that a crowd does not return at once.
            wait_s = _wait_asked_s(reason) * random.SystemRandom().uniform(1, 1.5)
            if not wait_s or time.monotonic() + wait_s > deadline:
                raise reason
            time.sleep(wait_s)

    def _in_order(self) -> list[Server]:
        return sorted(self._servers, key=lambda it: (it.is_silent, it is not self._preferred))

    def _mint_round(
        self, device: str, failures: list[LatchkeyError]
    ) -> Iterator[tuple[Server, Json]]:
        plain = {"device": device}
        untried = self._in_order()
        outcomes: dict[Server, LatchkeyError] = {}

        def ask(server: Server) -> Iterator[tuple[Server, Json]]:
            untried.remove(server)
            yield server, plain
            outcomes[server] = failures[-1]

        home = None
        while untried and not home:
            yield from ask(untried[0])
            home = failures[-1].device_region if isinstance(failures[-1], Refused) else None
        if not home:
            return
        # The device's region may only be cut off, and its devices then reach no stand-in.
        self._learn_regions()
        for server in [it for it in untried if it.region == home and not it.is_silent]:
            yield from ask(server)
        if not any(it.region == home and _shows_life(told) for it, told in outcomes.items()):
            for server in self._in_order():
                if server.region != home and not server.is_silent:
                    yield server, {"device": device, "stand_in": True}
        while untried:
            yield from ask(untried[0])

    def _learn_regions(self) -> None:
        """Asks the silent too, lest a region that has just come back gets a stand-in."""

        def learn(server: Server) -> None:
            with suppress(LatchkeyError):
                server.region = server.call("/v1/status", _ROLL_CALL_S)["region"]

        with ThreadPoolExecutor(len(self._servers)) as pool:
            list(pool.map(learn, [it for it in self._servers if not it.region or it.is_silent]))


def _shows_life(failure: LatchkeyError) -> bool:
    if isinstance(failure, Refused):
        return failure.code not in ("no_store", "no_lease")
    return isinstance(failure, TurnedAway)


def _wait_asked_s(failure: LatchkeyError) -> int:
    if isinstance(failure, Refused):
        return failure.retry_after_s
    return 1 if isinstance(failure, TurnedAway) else 0


def _weight(failure: LatchkeyError) -> tuple[bool, ...]:
    """A verdict says most, then a wait that may end in one, then any other reason, then silence."""
    waits = _wait_asked_s(failure) > 0
    if isinstance(failure, Refused):
        return failure.is_verdict, waits, failure.cut, True
    return False, waits, False, False
