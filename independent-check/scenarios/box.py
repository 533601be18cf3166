"""A made-up device that knows which shells are really open on it, and whose records go astray."""

import itertools
import random
import time
from collections.abc import Callable
from dataclasses import dataclass, field

from clients.api import SignIn
from clients.devices import Use
from cluster.fleet import Device

# Records carry whole seconds, so no two shells have one task id within a second.
TASK_ID_REST_S = 1.1
FATES = {"prompt": 6, "repeated": 2, "late": 3, "lost": 2}


@dataclass(eq=False)
class Login:
    """A token that was shown, or is on its way."""

    use: Use
    sign_in: SignIn
    sent: float = 0
    got: float = 0
    revoked: bool = False
    logged_out: bool = False


@dataclass(eq=False)
class Shell:
    login: Login
    use: Use
    marks_before: int
    start_was_prompt: bool = False


@dataclass
class Box:
    device: Device
    rng: random.Random
    loses_records: bool
    shells: list[Shell] = field(default_factory=list)
    in_flight: list[Callable[[], object]] = field(default_factory=list)
    all_accounted_for: bool = True
    _task_ids: dict[str, float] = field(default_factory=dict)  # when each may be used again

    def free_terminal(self) -> int:
        taken = {shell.use.terminal for shell in self.shells}
        return next(number for number in itertools.count(2) if number not in taken)

    def open(self, shell: Shell) -> None:
        """NX-OS names a task after its terminal, and so uses the names again."""
        ids = (str(number) for number in itertools.count(1))
        shell.use.task_id = next(each for each in ids if self._task_ids.get(each, 0) < time.time())
        self._task_ids[shell.use.task_id] = float("inf")
        shell.use.note("start")
        self.shells.append(shell)

    def end(self, shell: Shell) -> None:
        shell.use.note("stop")
        self.shells.remove(shell)
        if self.device.platform == "nxos":
            self._task_ids[shell.use.task_id] = time.time() + TASK_ID_REST_S

    def emit(self, send: Callable[[], object]) -> str:
        """Decides what becomes of one record, and returns that."""
        (fate,) = self.rng.choices(list(FATES), list(FATES.values()))
        if fate == "lost" and not self.loses_records:
            fate = "late"
        if fate in ("prompt", "repeated"):
            send()
        if fate in ("repeated", "late"):
            self.in_flight.append(send)
        self.all_accounted_for &= fate != "lost"
        return fate

    def deliver_one(self) -> None:
        self.in_flight.pop(self.rng.randrange(len(self.in_flight)))()
