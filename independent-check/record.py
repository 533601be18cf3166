"""The record of a run: a folder of JSON lines. Every time is in Unix seconds."""

import json
import math
import re
import threading
from dataclasses import dataclass, field, fields
from pathlib import Path

YES = "yes"  # 200, PASS, Access-Accept, saved
NO = "no"  # 401, 403, FAIL, Access-Reject; for a change, refused
UNDECIDED = "undecided"  # 429, 503, ERROR; for a change, unknown
SILENT = "silent"  # sent, and no reply came
UNSENT = "unsent"  # no connection, so the server never saw it
GARBLED = "garbled"  # a reply that the protocol or the docs do not allow

CANNOT_DECIDE = re.compile("Try again|cut off")
CUTS = ("cut", "cut_link")
RECOVERY_S = 30


@dataclass(slots=True)
class Call:
    """One request and its answer. It holds ids, and never a secret."""

    op: str  # key_sign_in, code_sign_in, mint, redeem, exec, command, start, stop, change, status
    server: str
    sent: float
    got: float
    answer: str
    reason: str = ""
    user: str = ""
    device: str = ""
    sign_in: str = ""
    token: str = ""
    request: str = ""  # The same in each copy. For a command, that of its line's redemption.
    text: str = ""  # a command
    step: int = 0  # a code's time step, or 0 for a wrong code
    marks: tuple = ()  # (kind, subject type, subject)
    index: int = 0

    @property
    def says_revoked(self):
        return self.answer == NO and "revoked" in self.reason

    @property
    def is_verdict(self):
        """A refusal on the merits. A device is also told FAIL when the server cannot decide."""
        return self.answer == NO and not CANNOT_DECIDE.search(self.reason)


@dataclass
class Fault:
    """It may hold from `began` to `undone`, and surely holds from `in_force` to `undoing`."""

    do: str
    targets: list  # one region for cut, two for cut_link, otherwise process ids
    began: float
    in_force: float
    undoing: float
    undone: float
    recovered: float = None  # when its processes were seen back at work

    def __post_init__(self):
        if self.recovered is None:
            self.recovered = self.undone + (0 if self.do in CUTS else RECOVERY_S)

    @property
    def restarts(self):
        return self.do not in CUTS and self.do != "pause"

    @property
    def never_recovered(self):
        return math.isinf(self.recovered)


@dataclass
class Run:
    """What the checker must know of the cluster."""

    servers: dict  # id: region
    directories: dict  # region: id
    shards: dict  # region: a list of lists of ids, the witness first
    homes: dict  # device: region
    roles: dict  # principal: role
    ceiling_s: float
    token_lifetime_s: float = 60
    seed: int = 0


@dataclass
class Record:
    run: Run
    calls: list = field(default_factory=list)
    faults: list = field(default_factory=list)


def to_json(entry):
    pairs = ((each, getattr(entry, each.name)) for each in fields(entry))
    return json.dumps({each.name: value for each, value in pairs if value != each.default})


class Writer:
    """Appends entries to one file, from any thread."""

    def __init__(self, path):
        self._file = open(path, "w", encoding="utf-8", buffering=1)
        self._lock = threading.Lock()

    def write(self, entry):
        line = to_json(entry) + "\n"
        with self._lock:
            self._file.write(line)
        return entry


def _read(kind, path):
    with open(path, encoding="utf-8") as lines:
        return [kind(**json.loads(line)) for line in lines if line.strip()]


def read(folder, faults_file=None):
    folder = Path(folder)
    calls = [call for path in folder.glob("calls-*.jsonl") for call in _read(Call, path)]
    faults = _read(Fault, faults_file or folder / "faults.jsonl")
    return Record(_read(Run, folder / "run.json")[0], calls, faults)
