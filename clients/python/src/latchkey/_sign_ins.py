"""Sign-ins on disk: the one of `latchkey login`, and the one that a job's processes share."""

import hashlib
import json
import os
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import BinaryIO

from ._errors import ConfigurationError
from ._server import is_word

if sys.platform == "win32":
    import msvcrt

    def _set_lock(file: BinaryIO, held: bool) -> None:
        file.seek(0)
        msvcrt.locking(file.fileno(), msvcrt.LK_LOCK if held else msvcrt.LK_UNLCK, 1)

    def _open_private(path: str, flags: int) -> int:
        """The file inherits its folder's rights, which in a user's profile are private."""
        return os.open(path, flags | os.O_CREAT)

else:
    import fcntl

    def _set_lock(file: BinaryIO, held: bool) -> None:
        fcntl.flock(file, fcntl.LOCK_EX if held else fcntl.LOCK_UN)

    def _open_private(path: str, flags: int) -> int:
        descriptor = os.open(path, flags | os.O_CREAT | os.O_NOFOLLOW, 0o600)
        status = os.fstat(descriptor)
        if status.st_uid != os.geteuid() or status.st_mode & 0o077:
            os.close(descriptor)
            raise PermissionError(f"{path} is not private")
        return descriptor


_MAX_KEPT_BYTES = 4096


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
            } if is_word(credential):
                return SavedSignIn([str(url) for url in servers], ca, credential)
        raise ConfigurationError(f"{path} is damaged or from another release. Sign in again.")


class KeptSignIn:
    """A job's sign-in, shared so that all its processes get the same login names.

    It goes only to a file that its owner alone can read. Failing that, it stays in memory.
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
                found = self._kept_in(file)
                if not found or found == refused:
                    found = self._sign_in(self._key)
                    file.seek(0)
                    file.truncate()
                    file.write(f"{found}\n".encode())
        except OSError:
            # Jobs often run with no home that they may write to.
            found = found or self._sign_in(self._key)
        self._held = found
        return found

    @staticmethod
    def _kept_in(file: BinaryIO) -> str | None:
        """Without its newline it was not written in full."""
        kept, newline, _ = file.read(_MAX_KEPT_BYTES).decode("latin-1").partition("\n")
        return kept if newline and is_word(kept) else None

    @contextmanager
    def _locked_file(self) -> Iterator[BinaryIO]:
        _folder().mkdir(0o700, parents=True, exist_ok=True)
        name = hashlib.sha256(f"file of {self._key!a}".encode()).hexdigest()[:16]
        path = str(_folder() / f"python-{name}.sign-in")
        with open(path, "r+b", buffering=0, opener=_open_private) as file:
            _set_lock(file, True)
            try:
                yield file
            finally:
                # Closing would not release it while a forked child has the file open.
                _set_lock(file, False)
