"""Shells of one sign-in that share a line, and stay open past their logins' lifetime."""

import itertools
import time
from collections.abc import Callable
from dataclasses import replace

from checker.timeline import DENY_S
from clients.devices import Use
from cluster.fleet import Device, Principal
from cluster.users import at_once
from record import YES
from scenarios.lifetimes import LIFE_S, SLACK_S
from scenarios.scene import Broken, Scene, expect

PLATFORMS = ("iosxr", "nxos", "eos", "linux")
# What ties a stop record to its login: a start record with its task id, or its elapsed time.
CLUES = (("start", "elapsed"), ("start",), ("elapsed",))
JOINS_AFTER_S, SHORT_SHELL_S = 9, 2
EXPIRED_S = LIFE_S + SLACK_S
FIRST_JOB = 20


def a_line_lives_as_long_as_its_logins(scene: Scene) -> str:
    """Each case has a job and a device of its own, so that no mark retires another's name."""
    stories = (_long_beside_short, _late_stop, _revocation_outlives_its_login)
    cases = list(itertools.product(stories, PLATFORMS, CLUES))
    devices = [
        replace(scene.fleet.device("west", platform), name=f"case-{at}", address=f"127.211.0.{at}")
        for at, (_, platform, _) in enumerate(cases, 1)
    ]
    added = {"devices": [device.as_record() for device in devices]}
    call = scene.api.apply(scene.server("west"), scene.admin, added)
    expect(call.answer == YES, "the devices to be added", call)
    time.sleep(DENY_S)

    def failure(at: int) -> str | None:
        story, platform, clues = cases[at]
        try:
            story(scene, _Line(scene, scene.fleet.jobs[FIRST_JOB + at], devices[at], clues))
        except Broken as broken:
            return f"{story.__name__} on {platform}, with {' and '.join(clues)}: {broken}"
        return None

    failures = [each for each in at_once(failure, range(len(cases))) if each]
    expect(not failures, f"{len(cases)} cases to hold, but {len(failures)} failed", *failures)
    return f"{len(cases)} cases: each line ended with its last login, and no stop changed an answer"


class _Line:
    def __init__(self, scene: Scene, job: Principal, device: Device, clues: tuple) -> None:
        self._scene, self._device, self._clues = scene, device, clues
        self.new_sign_in: Callable = lambda: scene.sign_in("west", job)
        self.sign_in = self.new_sign_in()
        self._first: Use | None = None

    def open_shell(self) -> Use:
        same_line = {"line": self._first.line, "name": self._first.name} if self._first else {}
        shell = self._scene.redeem(self._scene.token_for(self._device, self.sign_in), **same_line)
        shell.tells_elapsed = "elapsed" in self._clues
        shell.note("start")
        if "start" in self._clues:
            self._scene.account(shell, "start")
        self._first = self._first or shell
        return shell


def _wait_until_aged(shell: Use, seconds: float) -> None:
    time.sleep(max(0, shell.times["start"] + seconds - time.time()))


def _expect_denied(scene: Scene, shell: Use) -> None:
    calls = scene.commands(shell, scene.fleet.servers)
    expect(all(call.is_verdict for call in calls), "the shell to be denied", *calls)


def _long_beside_short(scene: Scene, line: _Line) -> None:
    long = line.open_shell()
    _wait_until_aged(long, JOINS_AFTER_S)
    short = line.open_shell()
    _wait_until_aged(short, SHORT_SHELL_S)
    scene.account(short, "stop")
    scene.expect_permitted(long, scene.fleet.servers)
    _wait_until_aged(long, EXPIRED_S)
    scene.expect_permitted(short.another_shell(), scene.fleet.servers)
    _wait_until_aged(short, EXPIRED_S)
    _expect_denied(scene, long)


def _late_stop(scene: Scene, line: _Line) -> None:
    """The first question goes to a region that cannot have the line cached."""
    expired = line.open_shell()
    _wait_until_aged(expired, JOINS_AFTER_S)
    later = line.open_shell()
    _wait_until_aged(expired, EXPIRED_S)
    scene.account(expired, "stop")
    scene.expect_permitted(later, scene.fleet.servers_in("central"))
    _wait_until_aged(later, EXPIRED_S)
    _expect_denied(scene, later)


def _revocation_outlives_its_login(scene: Scene, line: _Line) -> None:
    """A revoked shell goes on typing. Neither its expiry nor any stop brings its name back."""
    revoked = line.open_shell()
    _wait_until_aged(revoked, SHORT_SHELL_S)
    neighbour = line.open_shell()
    scene.revoke("west", revoked)
    time.sleep(DENY_S)
    scene.account(neighbour, "stop")
    _wait_until_aged(revoked, JOINS_AFTER_S)
    scene.expect_retired(revoked, line.sign_in)
    _wait_until_aged(revoked, EXPIRED_S + SHORT_SHELL_S)
    scene.expect_retired(revoked, line.new_sign_in())
    scene.account(revoked, "stop")
    scene.expect_retired(revoked, line.new_sign_in())
