"""The client, and what it mints."""

import os
import ssl
from collections.abc import Sequence
from dataclasses import dataclass, field

from ._cluster import Cluster
from ._errors import ConfigurationError, Refused
from ._server import Server, SocketWithDeadline
from ._sign_ins import KeptSignIn, SavedSignIn

# The kept one may be dead, and a server that is cut off may date the next by its old marks.
_MOST_SIGN_INS = 3
_DEAD_SIGN_IN = ("revoked", "sign_in_expired", "bad_sign_in")


@dataclass(frozen=True)
class Token:
    """Log in as `user`, with `token` for the password, once, before `expires_at` (RFC 3339)."""

    user: str
    token: str = field(repr=False)
    id: str
    expires_at: str
    standing_user: str | None = None
    stand_in: str | None = None


class Client:
    """Mints tokens. One client serves any number of threads and forked processes.

    What is left out comes from LATCHKEY_SERVERS, LATCHKEY_CA and LATCHKEY_KEY, and otherwise from
    the last `latchkey login`. A request that is told to wait does so for up to `patience_s`.
    """

    def __init__(
        self,
        servers: str | Sequence[str] | None = None,
        ca: str | os.PathLike[str] | None = None,
        key: str | None = None,
        *,
        patience_s: float = 30,
    ) -> None:
        key = os.environ.get("LATCHKEY_KEY") if key is None else key
        if key is not None and not key.strip():
            raise ConfigurationError(
                "the key is blank. To use the last login, give none and unset LATCHKEY_KEY"
            )
        listed = servers or _variable("LATCHKEY_SERVERS") or SavedSignIn.load().servers
        urls = (listed if isinstance(listed, str) else ",".join(listed)).replace(",", " ").split()
        if not urls:
            raise ConfigurationError("a client needs at least one server")
        tls = _trusting(ca or _variable("LATCHKEY_CA") or SavedSignIn.load().ca)
        self._cluster = Cluster([Server(url, tls) for url in urls], patience_s)
        self._kept = KeptSignIn(key.strip(), self._cluster.sign_in) if key else None

    def token(self, device: str) -> Token:
        """Mints a token for one login, or raises a `LatchkeyError`."""
        credential = None
        tries = 0
        while True:
            kept = self._kept
            credential = kept.credential(credential) if kept else SavedSignIn.load().credential
            try:
                reply = self._cluster.mint(credential, device)
            except Refused as refusal:
                tries += 1
                if not kept or tries == _MOST_SIGN_INS or refusal.code not in _DEAD_SIGN_IN:
                    raise
            else:
                return Token(
                    reply["user"],
                    reply["token"],
                    reply["id"],
                    reply["expires_at"],
                    reply.get("standing_user"),
                    reply.get("stand_in"),
                )

    def close(self) -> None:
        """Closes the connections. The sign-in, and the logins that it opened, go on."""
        self._cluster.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def _variable(name: str) -> str:
    return os.environ.get(name, "").strip()


def _trusting(ca: str | os.PathLike[str]) -> ssl.SSLContext:
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.sslsocket_class = SocketWithDeadline
    try:
        tls.load_verify_locations(ca)
    except OSError as error:
        # The path goes unsaid, since it may be a key that was given in the wrong place.
        raise ConfigurationError(f"cannot read the authority's certificate: {error}") from None
    return tls
