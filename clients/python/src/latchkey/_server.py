"""HTTPS to one server."""

import http.client
import json
import os
import re
import socket
import ssl
import time
from contextlib import suppress
from typing import Any, cast
from urllib.parse import urlsplit

from ._errors import ConfigurationError, NoAnswer, Refused, SlowLookUp, TurnedAway
from ._names import LookUp

Json = dict[str, Any]

_CONNECT_S = 2.0
_SILENT_FOR_S = 30.0
# A firewall may forget an idle connection without a word, and a request on it would hang.
_IDLE_S = 30.0
_TURNED_AWAY = (ConnectionResetError, ssl.SSLEOFError, ssl.SSLZeroReturnError)
_MAX_REPLY_BYTES = 65536
_REPLY_FIELDS = {
    "/v1/sign-ins": ("credential",),
    "/v1/status": ("region",),
    "/v1/tokens": ("token", "id", "user", "expires_at"),
}


class SocketWithDeadline(ssl.SSLSocket):
    """A plain time-out starts anew at each byte, so a reply that drips would never meet it."""

    deadline = 0.0

    def recv_into(self, *arguments: Any, **options: Any) -> int:
        left_s = self.deadline - time.monotonic()
        if left_s <= 0:
            raise TimeoutError("timed out")
        self.settimeout(left_s)
        return super().recv_into(*arguments, **options)


class Server:
    """Keeps its connections open. Safe for any thread, and across a fork."""

    def __init__(self, url: str, tls: ssl.SSLContext) -> None:
        self.url = url
        self.region: str | None = None
        self._address = _address(url)
        self._tls = tls
        self._silent_until = 0.0
        self._look_up: LookUp | None = None
        self._working_address: str | None = None
        self._idle: dict[int, list[tuple[float, http.client.HTTPSConnection]]] = {}

    @property
    def is_silent(self) -> bool:
        return time.monotonic() < self._silent_until

    def note_silence(self) -> None:
        self._silent_until = time.monotonic() + _SILENT_FOR_S

    def call(
        self, path: str, timeout_s: float, body: Json | None = None, credential: str | None = None
    ) -> Json:
        """A request may be sent twice, which at worst leaves a token that nobody has seen."""
        headers = {"Content-Type": "application/json"}
        if credential:
            headers["Authorization"] = f"Bearer {credential}"
        content = None if body is None else json.dumps(body).encode()
        while True:
            kept = self._take_idle()
            connection = kept or self._connect(min(timeout_s, _CONNECT_S))
            try:
                connection.sock.settimeout(timeout_s)
                cast(SocketWithDeadline, connection.sock).deadline = time.monotonic() + timeout_s
                connection.request("POST" if content else "GET", path, content, headers)
                response = connection.getresponse()
                reply = response.read(_MAX_REPLY_BYTES)
            except (OSError, http.client.HTTPException) as error:
                connection.close()
                self.close()
                if kept and not isinstance(error, TimeoutError):
                    continue  # The server closed it while it was idle.
                raise self._silence(error) from None
            if response.isclosed() and not response.will_close:
                self._idle.setdefault(os.getpid(), []).append((time.monotonic(), connection))
            else:
                connection.close()
            self._silent_until = 0.0
            return self._read(response, reply, _REPLY_FIELDS[path])

    def close(self) -> None:
        while connection := self._take_idle():
            connection.close()

    def _take_idle(self) -> http.client.HTTPSConnection | None:
        """Only this process's: two that shared a TLS stream would corrupt it."""
        with suppress(LookupError):
            while True:
                since, connection = self._idle[os.getpid()].pop()
                if time.monotonic() - since < _IDLE_S:
                    return connection
                connection.close()
        return None

    def _connect(self, timeout_s: float) -> http.client.HTTPSConnection:
        host, port = self._address
        connection = http.client.HTTPSConnection(host, port, timeout=timeout_s, context=self._tls)
        errors: list[OSError] = []
        for address in self._addresses(timeout_s):
            reached = False
            try:
                with socket.create_connection((address, port), timeout_s) as plain:
                    reached = True
                    plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    connection.sock = self._tls.wrap_socket(plain, server_hostname=host)
            except OSError as error:
                # A bad certificate says more than another address's closed port.
                errors.insert(0 if reached else len(errors), error)
            else:
                self._working_address = address
                return connection
        if any(isinstance(error, _TURNED_AWAY) for error in errors):
            raise TurnedAway(f"{self.url} turned the connection away")
        raise self._silence(errors[0])

    def _addresses(self, timeout_s: float) -> list[str]:
        look_up = self._look_up
        if not look_up or not look_up.may_serve:
            self._look_up = look_up = LookUp(self._address[0])
        try:
            addresses = look_up.addresses(timeout_s)
        except OSError as error:
            raise self._silence(error) from None
        if not addresses:
            self.note_silence()
            raise SlowLookUp(f"no answer from {self.url}: the look-up of its name has not ended")
        return sorted(addresses, key=lambda it: it != self._working_address)

    def _silence(self, error: Exception) -> NoAnswer:
        self.note_silence()
        # The HTTP parser's messages quote the reply, which may hold a token.
        reason = error if isinstance(error, OSError) else type(error).__name__
        return NoAnswer(f"no answer from {self.url}: {reason}")

    def _read(
        self, response: http.client.HTTPResponse, content: bytes, fields: tuple[str, ...]
    ) -> Json:
        try:
            reply = json.loads(content)
        except (ValueError, RecursionError):
            reply = None
        if isinstance(reply, dict):
            if response.status == 200:
                if all(is_word(reply.get(field)) for field in fields):
                    return reply
            elif reply.get("status") == response.status and isinstance(reply.get("code"), str):
                wait = response.getheader("Retry-After", "")[:9]
                raise Refused(reply, int(wait) if wait.isdecimal() else 0)
        raise NoAnswer(f"the reply of {self.url} is not this API's (HTTP {response.status})")


def is_word(value: object) -> bool:
    """Whether it may stand in a header. The HTTP library would quote any other in its error."""
    return isinstance(value, str) and re.fullmatch("[!-~]+", value) is not None


def _address(url: str) -> tuple[str, int]:
    try:
        parts = urlsplit(url)
        if parts.scheme == "https" and parts.hostname and is_word(url):
            return parts.hostname.encode("idna").decode(), parts.port or 443
    except ValueError:
        pass
    # Anything else may be a key that was given in the wrong place.
    shown = f", not {url}" if "://" in url else ""
    raise ConfigurationError(f"a server is written https://HOST:PORT{shown}")
