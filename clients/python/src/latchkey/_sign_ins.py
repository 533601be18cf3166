"""Sign-ins on disk: the one of `latchkey login`, and the one that a job's processes share."""

import hashlib
import hmac
import json
import os
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import BinaryIO

from ._errors import ConfigurationError

if sys.platform == "win32":
    import msvcrt

    def _set_lock(file: BinaryIO, held: bool) -> None:
        file.seek(0)
        msvcrt.locking(file.fileno(), msvcrt.LK_LOCK if held else msvcrt.LK_UNLCK, 1)

else:
    import fcntl

    def _set_lock(file: BinaryIO, held: bool) -> None:
        fcntl.flock(file, fcntl.LOCK_EX if held else fcntl.LOCK_UN)


_MAX_KEPT_BYTES = 4096
_TAG_BYTES = 32


def _folder() -> Path:
    return Path(os.environ.get("LATCHKEY_HOME") or os.path.expanduser("~/.config/latchkey"))


@dataclass(frozen=True)
class SavedSignIn:
    """What `latchkey login` left."""

    servers: list[str]
    ca: str
    credential: str = field(repr=False)

    @staticmethod
    def load() -> "SavedSignIn":
        path = _folder() / "sign-in.json"
        try:
            saved = json.loads(path.read_bytes())
        except FileNotFoundError:
            raise ConfigurationError(
                "not signed in. Set LATCHKEY_SERVERS, LATCHKEY_CA and LATCHKEY_KEY,"
                " or run: latchkey login USER"
            ) from None
        except OSError as error:
            raise ConfigurationError(f"cannot read {path}: {error.strerror}") from None
        except ValueError:
            saved = None
        match saved:
            case {
                "version": 1,
                "servers": list(servers),
                "ca": str(ca),
                "sign_in": {"credential": str(credential)},
            } if credential.isascii() and credential.isprintable():
                return SavedSignIn([str(url) for url in servers], ca, credential)
        raise ConfigurationError(f"{path} is damaged or from another release. Sign in again.")


class KeptSignIn:
    """A job's sign-in, shared so that all its processes get the same login names.

    The file is sealed with the job's key, and so is of no use to anyone who lacks that.
    """

    def __init__(self, key: str, sign_in: Callable[[str], str]) -> None:
        self._key = key
        self._sign_in = sign_in
        self._held: str | None = None

    def credential(self, refused: str | None) -> str:
        """Processes take turns to replace a refused one, so they all get the same."""
        if self._held and self._held != refused:
            return self._held
        found = None
        try:
            with self._locked_file() as file:
                kept = self._unseal(file.read(_MAX_KEPT_BYTES))
                found = kept if kept and kept != refused else self._sign_in(self._key)
                if found != kept:
                    file.seek(0)
                    file.write(self._seal(found))
                    file.truncate()
        except OSError:
            # Jobs often run with no home that they may write to.
            found = found or self._sign_in(self._key)
        self._held = found
        return found

    @contextmanager
    def _locked_file(self) -> Iterator[BinaryIO]:
        _folder().mkdir(0o700, parents=True, exist_ok=True)
        path = _folder() / f"python-{self._mac(b'name', b'')[:8].hex()}.sign-in"
        path.touch(0o600)
        with path.open("r+b", buffering=0) as file:
            _set_lock(file, True)
            try:
                yield file
            finally:
                # Closing would not release it while a forked child has the file open.
                _set_lock(file, False)

    def _seal(self, credential: str) -> bytes:
        """The standard library has no cipher, so this is SIV over HMAC-SHA256 and SHAKE256."""
        tag = self._mac(b"tag", credential.encode())
        return tag + self._mask(tag, credential.encode())

    def _unseal(self, sealed: bytes) -> str | None:
        tag = sealed[:_TAG_BYTES]
        plain = self._mask(tag, sealed[_TAG_BYTES:])
        return plain.decode() if hmac.compare_digest(tag, self._mac(b"tag", plain)) else None

    def _mask(self, tag: bytes, data: bytes) -> bytes:
        stream = hashlib.shake_256(self._mac(b"mask", tag)).digest(len(data))
        return bytes(a ^ b for a, b in zip(data, stream))

    def _mac(self, purpose: bytes, data: bytes) -> bytes:
        return hmac.digest(f"kept sign-in {self._key}".encode(), purpose + b" " + data, "sha256")
