"""The record of a run: a folder of JSON lines. Every time is in Unix seconds."""

import json
import math
import re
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
HALF_FAILURES = ("slow_disk", "isolate", "starve")  # the process goes on running
SERVING = ("current", "cut")
# For each event of the audit log, besides accounting: the field that says which success it records.
AUDITED_IDS = {
    "sign_in": "sign_in",
    "emergency_sign_in": "sign_in",
    "extend": "request_id",
    "mint": "token",
    "redeem": "token",
    "change": "request_id",
}
TASK_PREFIX = "check-"  # begins each accounting record's task id, so that a log can be searched


@dataclass(slots=True)
class Call:
    """One request and its answer. It holds ids, and never a secret."""

    op: str  # one of checker.entitled.OPS, or status, members, probe, list or disconnect
    server: str
    sent: float
    got: float
    answer: str
    reason: str = ""
    user: str = ""  # the principal
    name: str = ""  # the login name that a mint gave or a device sent, if it is not `user`
    device: str = ""
    sign_in: str = ""
    token: str = ""
    request: str = ""  # The same in each copy. For a command, that of its line's redemption.
    joins: str = ""  # for a redemption on another login's line, that login's request
    text: str = ""  # a command, a probed device, a listed state, or the members seen at work
    step: int = 0  # a code's time step, or 0 for a wrong code
    marks: tuple = ()  # (kind, subject type, subject)
    records: tuple = ()  # for an edit: (kind, name), with no name for many of that kind
    index: int = 0
    radius: bool = False
    attributes: str = ""  # a digest of those of an Access-Accept
    listens: bool = False  # for a redemption: its Disconnect-Requests are recorded
    detail: str = ""  # the words with which a change was turned down
    feature: str = ""  # emergency, service, key, revert or proof, whose own rules judge it
    flaw: str = ""  # what its sender got wrong on purpose
    expires: float = 0  # when the password or key that it rests on does, or 0 for never
    seconds: float = 0  # how long an extension was asked for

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
    # When its processes were back at work; by default, as the load saw it.
    recovered: float | None = None

    @property
    def restarts(self):
        return self.do not in (*CUTS, *HALF_FAILURES, "pause")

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
    login_lifetime_s: float = 8 * 3600
    shared: tuple = ()  # the devices on which a user's shells from one address share a line
    by_name: tuple = ()  # those of them on which the address makes no difference
    no_fallback: tuple = ()  # the devices that take ERROR as a reason to ask the next server
    seed: int = 0
    whole_log: bool = False  # whether the records of marks and edits were read back
    features: bool = False  # whether the stories of load/cast.py were played


@dataclass
class Record:
    run: Run
    calls: list = field(default_factory=list)
    faults: list = field(default_factory=list)
    # From the audit log: (server, op, request) of each accounting record, (event, id) of the others.
    audited: set | None = None
    log: list | None = (
        None  # its records, in the order in which one search for each event gave them
    )


def to_json(entry):
    pairs = ((each, getattr(entry, each.name)) for each in fields(entry))
    return json.dumps({each.name: value for each, value in pairs if value != each.default})


class Writer:
    """Appends entries to one file, from any thread, each in one write.

    Under a lock, a thousand threads would queue for it and thin the load.
    """

    def __init__(self, path):
        self._file = open(path, "ab", buffering=0)

    def write(self, entry):
        self._file.write(f"{to_json(entry)}\n".encode())
        return entry


class Labelled:
    """Gives each entry these fields on its way to a Writer."""

    def __init__(self, writer: "Writer | Labelled", **facts: object) -> None:
        self._writer, self._facts = writer, facts

    def write(self, entry: Call) -> Call:
        for name, value in self._facts.items():
            setattr(entry, name, value)
        return self._writer.write(entry)


def _read(kind, path):
    with open(path, encoding="utf-8") as lines:
        return [kind(**json.loads(line)) for line in lines if line.strip()]


def read(folder, faults_file=None):
    folder = Path(folder)
    calls = [call for path in folder.glob("calls-*.jsonl") for call in _read(Call, path)]
    faults = _read(Fault, faults_file or folder / "faults.jsonl")
    record = Record(_read(Run, folder / "run.json")[0], calls, faults)
    if paths := list(folder.glob("audit*.jsonl")):
        record.log = [entry for path in paths for entry in _read(dict, path)]
        record.audited = _audited(record.log)
    return record


def _audited(log):
    found = set()
    for entry in log:
        if task := re.search(TASK_PREFIX + "([0-9a-f]+)", entry.get("details", "")):
            found.add((entry["server"], entry["record"], task[1]))
        elif entry.get("outcome") == "ok" and entry["event"] in AUDITED_IDS:
            found.add((entry["event"], entry.get(AUDITED_IDS[entry["event"]])))
    return found
