"""Engineers try their SSH keys all through the run, and work with them wherever a region is cut."""

import random
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from clients.api import Api, SignIn
from clients.devices import Use
from cluster.fleet import Server
from load.stage import Stage
from record import YES

POLICY = {
    "roles": [{"name": "repair", "privilege": 7, "rules": [{"permit": "(show|clear) .*"}]}],
    "grants": [
        {
            "name": "repair",
            "principal_groups": ["on-call"],
            "device_groups": ["*"],
            "role": "repair",
            "emergency": True,
        }
    ],
}
PLATFORMS = ("ios", "iosxr", "nxos", "eos")
SOURCE = "127.0.3.9"  # so that the other stories' wrong codes count against another address
EXTENSIONS_S = (3, 5, 8, 600)


@dataclass(frozen=True)
class Engineer:
    name: str
    password: str
    key_file: Path


class Crew(NamedTuple):
    """Each is an operator too. Only the first two may extend."""

    first: Engineer
    second: Engineer
    clumsy: Engineer  # shows wrong passwords and keys, and may be throttled for it
    leaver: Engineer  # is locked locally, in the first cut in which it opens a shell

    def records(self) -> list[dict]:
        return [
            {
                "name": each.name,
                "kind": "engineer",
                "groups": ["operator", "on-call"],
                "admin_rights": ["extend"] * (each in self[:2]),
                "emergency_keys": [each.key_file.with_suffix(".pub").read_text().strip()],
            }
            for each in self
        ]


def work_nights(stage: Stage, rng: random.Random, crew: Crew, region: str) -> None:
    night = _Night(stage, rng, crew, region)
    visits = threading.Thread(target=night.visit_shells, args=(random.Random(rng.random()),))
    visits.start()
    while stage.sleep(0.3):
        night.take_a_turn()
    visits.join()


class _Night:
    """One region's cuts. Whatever an earlier one gave is tried again in the later ones."""

    def __init__(self, stage: Stage, rng: random.Random, crew: Crew, region: str) -> None:
        self._stage, self._rng, self._crew = stage, rng, crew
        self._api = Api(stage.fleet.ca, stage.writer, SOURCE).labelled(feature="emergency")
        self._servers = stage.fleet.servers_in(region)
        self._devices = [each for each in stage.any_devices if each.platform in PLATFORMS]
        self._region = region
        self._sign_ins: list[SignIn] = []
        self._tonight: dict[str, SignIn] = {}
        self._shells: list[tuple[float, SignIn, Use]] = []
        self._has_locked = False

    def take_a_turn(self) -> None:
        rng, server = self._rng, self._rng.choice(self._servers)
        state = self._stage.api.state(server)
        if state == "current":
            self._tonight.clear()
            if rng.random() < 0.2:
                self._sign_in(server, self._crew.first)
            if self._sign_ins and rng.random() < 0.3:
                self._open_a_shell(server, rng.choice(self._sign_ins[-4:]))
        elif state in ("cut", "stale"):
            engineer = rng.choice(self._crew)
            sign_in = self._tonight.get(engineer.name) or self._sign_in(server, engineer)
            if sign_in:
                self._open_a_shell(server, sign_in)
                if rng.random() < (0.4 if state == "stale" else 0.05):
                    self._extend(server, sign_in)
            rng.choice([self._sign_in_wrongly, self._stray, self._use_an_old_sign_in])(server)

    def visit_shells(self, rng: random.Random) -> None:
        stage = self._stage
        while stage.sleep(0.1):
            oldest = time.time() - stage.plan.login_lifetime_s - 3
            if shells := [each for each in self._shells if each[0] > oldest]:
                _, sign_in, shell = rng.choice(shells)
                text = rng.choice(["clear counters"] * 4 + ["configure terminal"])
                flaw = "" if text.startswith("clear") else "only an ordinary grant permits it"
                devices = stage.devices.labelled(feature="emergency", sign_in=sign_in.id, flaw=flaw)
                devices.command(rng.choice(self._servers), shell, text)

    def _sign_in(self, server: Server, engineer: Engineer) -> SignIn | None:
        body = self._api.signed_challenge(server, engineer, engineer.key_file)
        sign_in = self._api.emergency_sign_in(server, body)[1] if body else None
        if body and sign_in:
            self._tonight[engineer.name] = sign_in
            self._sign_ins.append(sign_in)
            if engineer == self._crew.clumsy:
                replay = self._api.labelled(flaw="the signature is spent")
                replay.emergency_sign_in(self._rng.choice(self._servers), body)
        return sign_in

    def _sign_in_wrongly(self, server: Server) -> None:
        clumsy, draw = self._crew.clumsy, self._rng.random()
        if draw < 0.2 and clumsy.name in self._tonight:
            signer = self._crew.first if draw < 0.1 else clumsy
            if body := self._api.signed_challenge(server, clumsy, signer.key_file):
                body["password"] += "" if signer != clumsy else "x"
                self._api.labelled(flaw="a wrong key or password").emergency_sign_in(server, body)

    def _open_a_shell(self, server: Server, sign_in: SignIn) -> None:
        device = self._rng.choice([each for each in self._devices if each.region == self._region])
        _, token = self._api.mint(server, sign_in, device)
        devices = self._stage.devices.labelled(feature="emergency", sign_in=sign_in.id)
        if token and devices.redeem(server, shell := Use(token)).answer == YES:
            self._shells.append((time.time(), sign_in, shell))
            if sign_in.user == self._crew.leaver.name and not self._has_locked:
                lock = self._api.lock_here(server, self._stage.fleet.admin.key, sign_in.user)
                self._has_locked = lock.answer == YES

    def _extend(self, server: Server, sign_in: SignIn) -> None:
        may = sign_in.user in (self._crew.first.name, self._crew.second.name)
        api = self._api.labelled(flaw="" if may else "no right to extend")
        # The second person's time is short, so that most extensions end inside the cut.
        is_first = sign_in.user == self._crew.first.name
        api.extend(server, sign_in, self._rng.choice(EXTENSIONS_S[: None if is_first else -1]))

    def _stray(self, _: Server) -> None:
        """Another region's device, or another region's server."""
        if sign_in := self._tonight.get(self._crew.first.name):
            device = self._rng.choice(self._devices)
            server = self._rng.choice(self._stage.fleet.servers)
            if {device.region, server.region} != {self._region}:
                self._api.labelled(flaw="another region").mint(server, sign_in, device)

    def _use_an_old_sign_in(self, server: Server) -> None:
        if self._sign_ins:
            self._open_a_shell(server, self._rng.choice(self._sign_ins))
