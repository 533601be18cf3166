"""Which login names a revocation retires, and which names a mint may offer."""

import collections
import math
from collections.abc import Iterator
from typing import TYPE_CHECKING

from checker.tally import Tally
from clients.names import is_standing
from record import NO, UNSENT, YES, Call

if TYPE_CHECKING:
    from checker.history import History

NXOS_NAMES = 16


class Retirements:
    def __init__(self, history: "History") -> None:
        self._history = history
        self._shared = set(history.run.shared)
        self._changes = collections.defaultdict(list)
        for change in history.marks.changes:
            owners = {each for mark in change.marks for each in self._owners(*mark)}
            for owner in () if change.refused else owners:
                self._changes[owner].append(change)
        self._first_over_radius: dict[tuple[str, str], float] = {}
        for call in history.of("redeem"):
            if call.radius and call.answer not in (NO, UNSENT):
                self._first_over_radius.setdefault((call.user, call.device), call.sent)

    def may_end(self, call: Call) -> bool:
        """Whether a mark on something else may have ended this login, or refused its name."""
        mint = self._history.mints.get(call.token)
        if not mint or call.radius:
            return False
        owners: list[tuple] = [("principal", call.user)]
        if call.device not in self._shared:
            if call.got < self._first_over_radius.get((call.user, call.device), math.inf):
                return False
        elif is_standing(call.name):
            # A mark on a token for another device refuses new logins, and ends no shell.
            if call.op == "command":
                owners = [("sign_ins", call.user), ("tokens", call.user, call.device)]
            owners.append(("device", call.device))
        else:
            owners = [("sign_in", mint.sign_in, call.device)]
        # The load closes nothing, so a plain name that is retired stays so.
        for_good = call.op == "redeem" and not call.name and call.device in self._shared
        return any(
            for_good or mint.sent < self._history.marks.known_by(mint, change.saved)
            for owner in owners
            for change in self._changes.get(owner, ())
            if change.sent < call.got
        )

    def _owners(self, kind: str, field: str, subject: str) -> list[tuple]:
        if kind not in ("revoke", "lock"):
            return []
        if field == "device":
            return [("device", subject)]
        if field in ("principal", "key"):
            return _of_a_principal(subject)
        if mint := self._history.mints.get(subject):
            return [
                *_of_a_principal(mint.user, mint.device),
                ("sign_in", mint.sign_in, mint.device),
            ]
        if sign_in := self._history.sign_ins.get(subject):
            return _of_a_principal(sign_in.user)
        names = subject.split(":")[2:4]
        return _of_a_principal(*names) if names else []


def _of_a_principal(user: str, tokens_device: str = "") -> list[tuple]:
    scope = ("tokens", user, tokens_device) if tokens_device else ("sign_ins", user)
    return [("principal", user), scope]


def retired(history: "History") -> Iterator[Tally]:
    tally = Tally("M5", "a revoked login's name takes no further login")
    for call in history.of("redeem"):
        if call.joins and call.answer in (YES, NO):
            change = history.marks.killer(history.copies("redeem")[call.joins][0])
            if (
                change
                and change.revokes
                and call.sent > history.timeline.deadline(history.region(call), change.saved)
            ):
                tally.case(call.answer == NO, "a new login joined it", change.saves[0], call)
    yield tally


def offered(history: "History") -> Iterator[Tally]:
    tally = Tally("M6", "a mint offers no name that a revoked login has had on a shared line")
    retired_since: dict = collections.defaultdict(dict)
    for call in history.of("redeem"):
        if call.answer == YES and call.device in history.run.shared and not call.radius:
            if (change := history.marks.killer(call)) and change.revokes:
                since = max(call.got, history.timeline.deadline(history.home(call), change.saved))
                names = retired_since[call.user, call.device]
                if since < names.get(call.name, (math.inf,))[0]:
                    names[call.name] = since, call
    for mint in history.mints.values():
        names = retired_since[mint.user, mint.device]
        if any(since < mint.sent for since, _ in names.values()):
            since, login = names.get(mint.name, (math.inf, None))
            tally.case(mint.sent < since, "a revoked shell may have that name", login, mint)
    yield tally


def sign_in_names(history: "History") -> Iterator[Tally]:
    tally = Tally("M7", "a sign-in is offered a name of its own just where lines are shared")
    devices = set(history.run.shared) - set(history.run.by_name)
    mints = collections.defaultdict(list)
    for mint in history.of("mint"):
        if mint.device in devices and mint.answer not in (NO, UNSENT):
            mints[mint.user, mint.device].append(mint)
        elif mint.name and mint.device not in history.run.shared:
            tally.case(False, "it did not get the plain name", mint)
    for alike in mints.values():
        owners: dict[str, Call] = {}
        for mint in (each for each in alike if each.answer == YES):
            if is_standing(mint.name):
                earlier = (each for each in alike if each is not mint and each.sent < mint.got)
                had = {each.name if each.answer == YES else each.sent for each in earlier}
                tally.case(len(had) >= NXOS_NAMES, "it got the standing name too soon", mint)
            else:
                first = owners.setdefault(mint.name, mint)
                tally.case(first.sign_in == mint.sign_in, "two sign-ins share it", first, mint)
    yield tally
