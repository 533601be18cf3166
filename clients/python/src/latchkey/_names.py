"""Look-ups of a server's name, which the system's resolver would not let us give up."""

import socket
import threading
import time
from collections.abc import Callable

_FRESH_S = 30.0
_NUMERIC = socket.NI_NUMERICHOST | socket.NI_NUMERICSERV


def start_aside(work: Callable[[], None]) -> threading.Thread:
    """The thread keeps no program from ending."""
    thread = threading.Thread(target=work, daemon=True)
    try:
        thread.start()
    except RuntimeError:
        # Some Pythons start no thread once the main one has ended.
        work()
    return thread


def ends_within(thread: threading.Thread, timeout_s: float) -> bool:
    if thread.is_alive():
        thread.join(timeout_s)
    return not thread.is_alive()


class LookUp:
    """It goes on when its caller gives up, so that a later try has a slow resolver's answer."""

    def __init__(self, host: str) -> None:
        self._host = host
        self._addresses: list[str] = []
        self._error = OSError("the name has no address")
        self._fresh_until = 0.0
        self._thread = start_aside(self._ask)

    @property
    def may_serve(self) -> bool:
        return self._thread.is_alive() or time.monotonic() < self._fresh_until

    def addresses(self, timeout_s: float) -> list[str] | None:
        """None while the resolver has not answered."""
        if not ends_within(self._thread, timeout_s):
            return None
        if not self._addresses:
            raise self._error
        self._fresh_until = 0.0
        return self._addresses

    def _ask(self) -> None:
        try:
            found = socket.getaddrinfo(self._host, None, type=socket.SOCK_STREAM)
        except OSError as error:
            self._error = error
        else:
            self._addresses = [socket.getnameinfo(it[4], _NUMERIC)[0] for it in found]
            self._fresh_until = time.monotonic() + _FRESH_S
