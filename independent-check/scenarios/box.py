"""A made-up device that knows which shells are really open on it, and whose records go astray."""

import itertools
import random
import time
from collections.abc import Callable
from dataclasses import dataclass, field

from clients.api import SignIn
from clients.devices import Use
from cluster.fleet import Device

DAY_S = 86_400
FATES = {"prompt": 6, "repeated": 2, "late": 3, "lost": 2}


@dataclass(eq=False)
class Login:
    """A token that was shown, or is on its way."""

    use: Use
    sign_in: SignIn
    sent: float = 0
    got: float = 0
    revoked: bool = False
    ended: bool = False  # by a logout, or by an edit of its device
    may_be_retired: bool = False


@dataclass(eq=False)
class Shell:
    login: Login
    use: Use


@dataclass
class Box:
    device: Device
    rng: random.Random
    loses_records: bool
    shells: list[Shell] = field(default_factory=list)
    in_flight: list[Callable[[], object]] = field(default_factory=list)
    idle: list[Login] = field(default_factory=list)  # connections that are open with no session

    def free_terminal(self) -> int:
        taken = {shell.use.terminal for shell in self.shells}
        return next(number for number in itertools.count(2) if number not in taken)

    def open(self, shell: Shell) -> None:
        """NX-OS names a task after its terminal, and so uses the names again."""
        reuses = self.device.platform == "nxos"
        shell.use.task_id = str(shell.use.terminal if reuses else self.rng.getrandbits(24))
        self._note(shell.use, "start")
        self.shells.append(shell)

    def end(self, shell: Shell) -> None:
        self._note(shell.use, "stop")
        self.shells.remove(shell)

    def emit(self, send: Callable[[], object]) -> None:
        """Decides what becomes of one record."""
        (fate,) = self.rng.choices(list(FATES), list(FATES.values()))
        if fate == "lost" and not self.loses_records:
            fate = "late"
        if fate in ("prompt", "repeated"):
            send()
        if fate in ("repeated", "late"):
            self.in_flight.append(send)

    def deliver_one(self) -> None:
        self.in_flight.pop(self.rng.randrange(len(self.in_flight)))()

    def _note(self, use: Use, op: str) -> None:
        """One record in four is dated by a clock that is wrong by up to a day."""
        error_s = self.rng.uniform(-DAY_S, DAY_S) * (self.rng.random() < 0.25)
        use.times[op] = max(time.time() + error_s, use.times.get("start", 0))
