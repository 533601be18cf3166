"""Shells that share a line, and stay open past their logins' lifetime."""

import itertools
import time

from checker.timeline import DENY_S
from clients.devices import Use
from cluster.users import at_once
from record import YES
from scenarios.lifetimes import LIFE_S, SLACK_S
from scenarios.scene import Broken, expect

PLATFORMS = ("iosxr", "nxos", "eos", "linux")
# What ties a stop record to its login: a start record with its task id, or its elapsed time.
CLUES = (("start", "elapsed"), ("start",), ("elapsed",))
JOINS_AFTER_S, SHORT_SHELL_S = 9, 2
EXPIRED_S = LIFE_S + SLACK_S


def each_shell_keeps_its_own_lifetime(scene):
    def failure(case):
        story, platform, clues = case
        try:
            story(scene, lambda beside=None: _Shell(scene, platform, clues, beside))
        except Broken as broken:
            return f"{story.__name__} on {platform}, with {' and '.join(clues)}: {broken}"

    scene.sign_in_as_admin()
    stories = (_long_beside_short, _late_stop, _late_stop_on_a_new_line, _bar_outlives_its_login)
    cases = list(itertools.product(stories, PLATFORMS, CLUES))
    failures = list(filter(None, at_once(failure, cases)))
    expect(not failures, f"{len(cases)} cases to hold, but {len(failures)} failed", *failures)
    scene.sign_in_as_admin()  # The first sign-in has expired too.
    return f"{len(cases)} cases: no expiry was inherited, no late stop misplaced, no bar lifted"


class _Shell:
    def __init__(self, scene, platform, clues, beside):
        self._scene, self._clues = scene, clues
        self.login = scene.redeem(scene.token("west", platform), line=beside and beside.login.line)
        self._opened = time.time()
        if "start" in clues:
            self._account("start")

    @property
    def age_s(self):
        return time.time() - self._opened

    def wait_until_aged(self, seconds):
        time.sleep(max(0, seconds - self.age_s))

    def stop(self):
        self._account("stop", self.age_s if "elapsed" in self._clues else None)

    def expect_unexpired(self):
        expect(self.age_s < LIFE_S - 1, "the scenario to keep to its times")

    def _account(self, *record):
        call = self._scene.devices.account(self._scene.server("west"), self.login, *record)
        expect(call.answer == YES, "the record to be kept", call)


def _long_beside_short(scene, open_shell):
    long = open_shell()
    long.wait_until_aged(JOINS_AFTER_S)
    short = open_shell(long)
    short.wait_until_aged(SHORT_SHELL_S)
    short.stop()
    scene.expect_permitted(long.login)
    long.wait_until_aged(EXPIRED_S)
    calls = scene.commands(long.login, scene.fleet.servers)
    short.expect_unexpired()
    expect(all(call.is_verdict for call in calls), "the expired shell to be denied", *calls)


def _late_stop(scene, open_shell, joins_after_s=JOINS_AFTER_S):
    """Each question goes to a region that cannot have the line cached."""
    expired = open_shell()
    expired.wait_until_aged(joins_after_s)
    later = open_shell(expired)
    expired.wait_until_aged(EXPIRED_S)
    expired.stop()
    scene.expect_permitted(later.login, scene.fleet.servers_in("central"))
    later.stop()
    calls = scene.commands(later.login, scene.fleet.servers_in("east"))
    later.expect_unexpired()
    expect(all(call.is_verdict for call in calls), "its own stop record to end it", *calls)


def _late_stop_on_a_new_line(scene, open_shell):
    _late_stop(scene, open_shell, EXPIRED_S)


def _bar_outlives_its_login(scene, open_shell):
    """A revoked shell goes on typing. Neither its expiry nor a neighbour's stop lifts the bar."""
    revoked = open_shell()
    revoked.wait_until_aged(SHORT_SHELL_S)
    neighbour = open_shell(revoked)
    scene.revoke("west", revoked.login)
    time.sleep(DENY_S)
    neighbour.stop()
    for age_s in (JOINS_AFTER_S, EXPIRED_S + SHORT_SHELL_S):
        revoked.wait_until_aged(age_s)
        newcomer = Use(scene.token("west", revoked.login.device.platform), line=revoked.login.line)
        calls = [scene.devices.redeem(scene.server("west"), newcomer)]
        calls += scene.commands(revoked.login)
        expect(all(call.is_verdict for call in calls), "the line to be barred", *calls)
    revoked.stop()
    scene.expect_permitted(open_shell(revoked).login)
