#!/usr/bin/env python3
"""Tries emergency access as docs/emergency.md describes it, through two cuts, a loss of power and the ceiling. Everything that the page
rules out must fail, and the rest must work. It takes five minutes."""

import os
import subprocess
import time
import uuid

from blackbox import authorize, check, need, redeem, run, seconds_until
from clients import totp
from traffic import change

CEILING_S = 100
ALICE, BOB, PLAIN, LOCKED, UNGRANTED, LEAVER, KEYLESS = range(7)
KEY_TYPES = ("ed25519", "rsa", "ecdsa")


class Night:
    def __init__(self, lab):
        self.lab, self.people, self.west = lab, lab.facts["engineers"], lab.regions[0]["servers"]
        for who in range(7):
            subprocess.run(
                ["ssh-keygen", "-q", "-t", KEY_TYPES[who % 3], "-N", "", "-f", self.key(who)],
                check=True,
            )
        roles = [{"name": "repair", "privilege": 7, "rules": [{"permit": "(show|clear) .*"}]}]
        grants = [
            {
                "name": "repair",
                "principal_groups": ["on-call"],
                "device_groups": ["*"],
                "role": "repair",
                "emergency": True,
            }
        ]
        self.save(principals=list(map(self.record, range(7))), roles=roles, grants=grants)
        self.save(principals=[{**self.record(KEYLESS), "emergency_keys": []}])
        need("a lock", self.mark("/v1/marks", LOCKED), 200)
        time.sleep(2)

    def key(self, who):
        return self.lab.dir / f"key-{who}"

    def record(self, who):
        return {
            "name": self.people[who]["name"],
            "kind": "engineer",
            "groups": [self.people[who]["role"]] + ["on-call"] * (who != UNGRANTED),
            "admin_rights": ["extend", "read", "revoke"] * (who in (ALICE, BOB, LEAVER)),
            "emergency_keys": [self.key(who).with_suffix(".pub").read_text().strip()],
        }

    def save(self, **records):
        status, reply = change(self.lab, **records)
        need(f"a change: {reply}", status, 200)

    def mark(self, path, who):
        marks = [{"kind": "lock", "principal": self.people[who]["name"], "reason": "check"}]
        key = self.lab.facts["admin_key"]
        credential = key if "local" in path else self.lab.sign_in(self.west[0], key)
        return self.lab.post(
            self.west[0], path, {"request_id": str(uuid.uuid4()), "marks": marks}, credential
        )[0]

    def signed(self, who, key_of=None, namespace="latchkey-emergency"):
        person = self.people[who]
        reply = self.lab.post(self.west[0], "/v1/emergency/challenges", {"user": person["name"]})[1]
        if "challenge" not in reply:
            return None
        words = [
            "ssh-keygen",
            "-q",
            "-Y",
            "sign",
            "-n",
            namespace,
            "-f",
            self.key(who if key_of is None else key_of),
        ]
        signature = subprocess.check_output(words, input=reply["challenge"], text=True)
        return {
            "user": person["name"],
            "password": person["password"],
            "challenge": reply["challenge"],
            "signature": signature,
        }

    def send(self, body, server=None):
        return body and self.lab.post(server or self.west[0], "/v1/emergency/sign-ins", body)[
            1
        ].get("credential")

    def sign_in(self, who):
        credential = self.send(self.signed(who))
        need(f"{self.people[who]['name']} signs in", bool(credential), True)
        return credential

    def mint(self, credential, device, server=None):
        return self.lab.post(
            server or self.west[0], "/v1/tokens", {"device": device["name"]}, credential
        )[1]

    def shell(self, credential, platform, port="tty2"):
        """What each of west's servers says of a command."""
        device = self.lab.device(0, platform)
        minted = self.mint(credential, device)
        need(
            f"a login on {platform}: {minted.get('detail')}",
            "token" in minted
            and redeem(self.west[1], device, minted["user"], minted["token"], port),
            "PASS",
        )
        return lambda line="show clock": {
            authorize(it, device, minted["user"], line, port) for it in self.west
        }

    def extend(self, credential, duration="1h"):
        body = {"request_id": str(uuid.uuid4()), "duration": duration, "reason": "check"}
        reply = self.lab.post(self.west[0], "/v1/emergency/extensions", body, credential)[1]
        return reply.get("state", "refused")

    def until(self, state):
        states = lambda: {self.lab.request(it, "/v1/status")[1]["state"] for it in self.west}
        need(
            f"west is {state}",
            seconds_until(lambda: states() == {state}, CEILING_S + 30) is not None,
            True,
        )

    def lose_power(self, state):
        region = self.lab.regions[0]
        names = [it["id"] for it in (region["directory"], *region["stores"], *self.west)]
        self.lab.do("kill", *names, "--reboot")
        self.lab.do("start", *names)
        self.until(state)

    def command(self, *words, typed=""):
        environment = {**os.environ, "LATCHKEY_HOME": str(self.lab.dir / "home")}
        done = subprocess.run(
            [
                "ssh-agent",
                "sh",
                "-c",
                'ssh-add -q "$0" </dev/null; exec ./latchkey "$@"',
                self.key(ALICE),
                *map(str, words),
            ],
            input=typed,
            env=environment,
            capture_output=True,
            text=True,
        )
        print(f"      {words[0]} exits {done.returncode}: {(done.stdout + done.stderr)[-600:]!r}")
        return done.returncode


def who_may_sign_in(night):
    body = night.signed(ALICE)
    check("a good signature", bool(night.send(body)), True)
    for server in (*night.west, night.lab.server(1)):
        check(f"its replay at {server['id']}", night.send(body, server), None)
    for what, wrong in {
        "a wrong password": {**night.signed(PLAIN), "password": "not-the-password"},
        "no password": {**night.signed(PLAIN), "password": None},
        "another's key": night.signed(UNGRANTED, key_of=BOB),
        "another namespace": night.signed(BOB, namespace="git"),
        "a locked engineer": night.signed(LOCKED),
        "a removed key": night.signed(KEYLESS),
    }.items():
        check(what, night.send(wrong), None)
    return body


def what_it_gives(night, alice):
    lab, shells = night.lab, []
    for platform in ("ios", "nxos", "eos", "iosxr", "linux"):
        shells.append(night.shell(alice, platform))
        check(f"{platform}: the emergency role", shells[-1]("clear counters"), {"PASS"})
        check(f"{platform}: the ordinary role", shells[-1]("configure terminal"), {"FAIL"})
        minted = night.mint(alice, lab.device(0, platform))
        check(
            f"{platform}: the usual name",
            redeem(
                night.west[0],
                lab.device(0, platform),
                night.people[ALICE]["name"],
                minted["token"],
                "tty7",
            ),
            "FAIL",
        )
    night.shell(alice, "junos")
    check("another region's device", "token" in night.mint(alice, lab.device(1)), False)
    for region in (0, 1):
        check(
            "another region's server",
            "token" in night.mint(alice, lab.device(region), lab.server(1)),
            False,
        )
    for path in ("/v1/principals", "/v1/audit", "/v1/logins", "/v1/local-locks"):
        check(path, lab.request(night.west[0], path, None, alice)[0], 401, 403)
    ungranted = night.send(night.signed(UNGRANTED))
    check(
        "only an ordinary grant",
        bool(ungranted) and "token" in night.mint(ungranted, lab.device(0)),
        False,
    )
    return shells


def past_the_ceiling(night, shells, ordinary):
    router = night.lab.device(0)
    alice, bob, leaver = map(night.sign_in, (ALICE, BOB, LEAVER))
    check("a command past the ceiling", shells[0](), {"FAIL"})
    check("a mint past the ceiling", "token" in night.mint(alice, router), False)
    check(
        "an extension by one with no right",
        night.extend(night.send(night.signed(PLAIN))),
        "refused",
    )
    check("one person", night.extend(leaver), "waiting")
    check("the same under another sign-in", night.extend(night.sign_in(LEAVER)), "waiting")
    need("a local lock", night.mark("/v1/local-marks", LEAVER), 200)
    time.sleep(2)
    check("a locally locked engineer signs in", night.send(night.signed(LEAVER)), None)
    check("a second person, once the first is locked", night.extend(alice, "12s"), "waiting")
    check("two people", night.extend(bob), "extended")
    time.sleep(2)
    check("an emergency shell goes on", shells[0](), {"PASS"})
    check("an ordinary shell", ordinary(), {"FAIL"})
    time.sleep(12)
    check("once the shorter time is over", shells[0](), {"FAIL"})
    check("one person renews it", night.extend(bob), "waiting")
    check("and it stays over", shells[0](), {"FAIL"})
    check("two people again", night.extend(alice), "extended")
    night.lose_power("stale")
    seconds_until(lambda: night.send(night.signed(PLAIN)), 20)
    check(
        "a new shell after a loss of power",
        night.shell(night.sign_in(PLAIN), "ios", "tty9")(),
        {"PASS"},
    )
    check("an older one", shells[0](), {"PASS"})
    check("a request that waits at the heal", night.extend(night.sign_in(BOB)), "waiting")


def scenario(lab):
    night, router = Night(lab), lab.device(0)
    person = night.people[ALICE]
    code = totp.code(person["totp_secret"], int(time.time() // 30))
    body = {"user": person["name"], "password": person["password"], "code": code, "request_id": "a"}
    ordinary = night.shell(
        lab.post(night.west[0], "/v1/sign-ins", body)[1]["credential"], "ios", "tty3"
    )
    check("a region that is well", night.send(night.signed(ALICE)), None)
    lab.do("cut", "west", "--peer", "central")
    time.sleep(4)
    check("one link is down", night.send(night.signed(ALICE)), None)

    lab.do("cut", "west")
    night.until("cut")
    spent = who_may_sign_in(night)
    alice = night.sign_in(ALICE)
    shells = what_it_gives(night, alice)
    check("her ordinary shell beside them", ordinary("configure terminal"), {"PASS"})
    night.lose_power("cut")
    check("a replay after a loss of power", night.send(spent), None)
    where = ("--server", night.west[0]["api"], "--ca", lab.dir / lab.facts["ca"])
    check(
        "the command",
        night.command(
            "login",
            person["name"],
            "--emergency",
            "--ssh-key",
            f"{night.key(ALICE)}.pub",
            *where,
            typed=person["password"] + "\n",
        ),
        0,
    )
    for words in (["token", router["name"]], ["whoami"]):
        check(f"then {words[0]}", night.command(*words), 0)
    night.command("status")
    night.until("stale")
    past_the_ceiling(night, shells, ordinary)

    alice = night.sign_in(ALICE)
    unspent, unsent = night.mint(alice, router), night.signed(BOB)
    lab.do("heal", "west")
    night.until("current")
    for when in ("after the heal", "in the next cut"):
        check(f"the shells, {when}", set().union(*(shell() for shell in shells)), {"FAIL"})
        check(f"the sign-in, {when}", "token" in night.mint(alice, router), False)
        check(f"its request to extend, {when}", night.extend(alice), "refused")
        check(f"the ordinary shell, {when}", ordinary(), {"PASS"})
        if when == "after the heal":
            lab.do("cut", "west")
            night.until("cut")
    check(
        "a token of the last cut",
        redeem(night.west[0], router, unspent["user"], unspent["token"], "tty8"),
        "FAIL",
    )
    print("      a challenge of the last cut signs in:", bool(night.send(unsent)))
    alice = night.sign_in(ALICE)
    check("a new shell on the same line", night.shell(alice, "eos")(), {"PASS"})
    check("the old ones beside it", set().union(*(shell() for shell in shells)), {"FAIL"})
    check("a request of the last cut counts", night.extend(alice), "waiting")


run(scenario, "--servers", "2,1,1", "--set", f"staleness_ceiling={CEILING_S}s")
