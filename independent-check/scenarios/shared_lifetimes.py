"""Shells that share a line, and stay open past their logins' lifetime."""

import itertools
import time
from dataclasses import replace

from checker.timeline import DENY_S
from clients.devices import Use, ignores_address
from cluster.fleet import Device
from cluster.users import at_once
from record import YES
from scenarios.lifetimes import LIFE_S, SLACK_S
from scenarios.scene import Broken, Scene, expect

PLATFORMS = ("iosxr", "nxos", "eos", "linux")
# What ties a stop record to its login: a start record with its task id, or its elapsed time.
CLUES = (("start", "elapsed"), ("start",), ("elapsed",))
JOINS_AFTER_S, SHORT_SHELL_S = 9, 2
EXPIRED_S = LIFE_S + SLACK_S


def each_shell_keeps_its_own_lifetime(scene):
    def failure(case):
        story, platform, clues = case
        try:
            story(scene, lambda beside=None: _Shell(scene, devices[case], clues, beside))
        except Broken as broken:
            return f"{story.__name__} on {platform}, with {' and '.join(clues)}: {broken}"

    stories = (_long_beside_short, _late_stop, _late_stop_on_a_new_line, _bar_outlives_its_login)
    cases = list(itertools.product(stories, PLATFORMS, CLUES))
    devices = dict(zip(cases, _devices(scene, [platform for _, platform, _ in cases])))
    failures = list(filter(None, at_once(failure, cases)))
    expect(not failures, f"{len(cases)} cases to hold, but {len(failures)} failed", *failures)
    return f"{len(cases)} cases: no expiry was inherited, no late stop misplaced, no bar lifted"


def _devices(scene: Scene, platforms: list[str]) -> list[Device]:
    """Cases keep apart by their addresses, or where those are ignored, by their devices."""
    devices = [scene.fleet.device("west", platform) for platform in platforms]
    for at, device in enumerate(devices):
        if ignores_address(device.platform):
            devices[at] = replace(device, name=f"case-{at}", address=f"127.211.0.{at + 1}")
    added = [device.as_record() for device in devices if ignores_address(device.platform)]
    call = scene.api.apply(scene.server("west"), scene.admin, {"devices": added})
    expect(call.answer == YES, "the devices to be added", call)
    time.sleep(DENY_S)
    return devices


class _Shell:
    def __init__(self, scene, device, clues, beside):
        self._scene, self.has_start = scene, "start" in clues
        same_line = {"line": beside.login.line, "name": beside.login.name} if beside else {}
        self.login = scene.redeem(scene.token_for(device), **same_line)
        self.login.tells_elapsed = "elapsed" in clues
        self.login.note("start")
        if self.has_start:
            scene.account(self.login, "start")

    @property
    def age_s(self):
        return time.time() - self.login.times["start"]

    def wait_until_aged(self, seconds):
        time.sleep(max(0, seconds - self.age_s))

    def stop(self):
        self._scene.account(self.login, "stop")

    def expect_unexpired(self):
        expect(self.age_s < LIFE_S - 1, "the scenario to keep to its times")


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
        _expect_barred(scene, revoked.login)
    revoked.stop()
    if revoked.has_start:
        scene.expect_permitted(open_shell(revoked).login)
    else:  # A stop that matches no start is no evidence of which shell has ended.
        _expect_barred(scene, revoked.login)


def _expect_barred(scene, revoked: Use) -> None:
    """Its own name is refused, and a login under the mint's name works and revives nothing."""
    old, new = (scene.token_for(revoked.device) for _ in range(2))
    newcomer = Use(old, line=revoked.line, name=revoked.name)
    calls = [scene.devices.redeem(scene.server("west"), newcomer)]
    scene.expect_permitted(scene.redeem(new, line=revoked.line))
    calls += scene.commands(revoked)
    expect(all(call.is_verdict for call in calls), "the line to be barred", *calls)
