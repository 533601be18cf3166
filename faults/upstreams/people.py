"""An uneven load of tokens and old passwords on devices with an upstream, and its record."""

import collections
import ipaddress
import itertools
import random
import time
import uuid

import traffic
from clients import tacacs
from clients.devices import DIALECTS
from minters import Browser, Job
from old_server import GOOD, OldServer
from users import NO_ANSWER, Users

SPELLINGS = (str, str, str.upper, "CORP\\{}".format, "{}@corp.example".format)


class People(Users):
    def __init__(self, lab, file, rate):
        super().__init__(lab, file, rate)
        kinds = itertools.product(self.servers, DIALECTS, ("secret", "proxy"), (False, True))
        self.devices = [
            dict(zip(("region", "platform", "upstream", "no_fallback"), kind))
            | {"name": f"old-{n}", "address": f"127.99.0.{n}", "secret": uuid.uuid4().hex}
            for n, kind in enumerate(kinds, 1)
        ]
        secret = uuid.uuid4().hex
        self.old = [OldServer(self, secret, self.devices) for _ in range(2)]
        servers = [it.address for it in self.old]
        upstreams = [
            {"name": "secret", "servers": servers, "secret": secret},
            {"name": "proxy", "servers": servers, "proxy_protocol": True},
        ]
        status, reply = traffic.change(lab, upstreams=upstreams, devices=self.devices)
        assert status == 200, reply
        time.sleep(3)
        self.devices.sort(key=lambda it: random.random() / (3 if it["region"] == "west" else 1))
        self.engineers = collections.deque(lab.facts["engineers"])
        known = [it["password"] for it in self.engineers] + [it["key"] for it in self.victims]
        self.note("secrets", 0, texts=[secret, self.admin, *known])
        self.jobs = [Job(self, self.victims.pop(), it) for it in self.orders()]
        self.browsers = [Browser(self, self.engineers.pop(), at) for at in [*self.servers] * 2]
        for job in self.jobs:
            self.token(job, self.devices[0])

    def orders(self):
        names = list(self.servers)
        return [names[n:] + names[:n] for n in range(3)]

    def stop(self):
        self.over.set()
        time.sleep(1)
        for job in self.jobs:
            job.process.stdin.close()
        super().stop()

    def arrivals(self):
        stories = [self.with_token] * 10 + [self.with_password] * 7 + [self.marked] * 2
        while not self.over.wait(random.expovariate(self.rate * self.pace())):
            box = self.devices[int(len(self.devices) * random.random() ** 3)]
            self.spawn(random.choice(stories), box)

    def pace(self):
        return 3 if self.time() % 7 < 1.4 else 0.5

    def token(self, minter, box):
        began, reply = self.time(), minter.mint(box["name"])
        facts = {key: reply.get(key) for key in ("id", "user", "stand_in", "token", "detail")}
        facts |= {"via": minter.via, "who": minter.name, "region": box["region"]}
        self.note("mint", began, at=minter.at, got=reply.get("code", "yes"), **facts)
        if "token" in reply:
            return self.shell(box, minter.name, reply["user"], reply["token"], reply["id"])

    def shell(self, box, who, user, password, token=None):
        line = str(ipaddress.IPv4Address(0x0A000000 + next(self.numbers)))
        return dict(box=box, who=who, user=user, password=password, id=token, line=line)

    def elsewhere(self, shell, **changed):
        return shell | {"line": self.shell(*[None] * 4)["line"]} | changed

    def ask(self, op, at, shell, words=(), **facts):
        box, began = shell["box"], self.time()
        dialect, to = DIALECTS[box["platform"]], traffic.hostport(self.servers[at]["tacacs"])
        port = dialect.login_port if op == "login" else dialect.later_port
        port = port.format(int(ipaddress.IPv4Address(shell["line"])) & 0xFFFFFF)
        who = tacacs.Who(shell["user"], port, shell["line"])
        session = random.getrandbits(32)
        try:
            with tacacs.Exchange(to, box["address"], box["secret"], session, False) as exchange:
                if op == "login":
                    reply = exchange.log_in(who, shell["password"], dialect.method)
                elif op == "command":
                    reply = exchange.authorize(who, words)
                else:
                    reply = exchange.account(who, tacacs.STOP, ["task_id=1", *words])
            got, why = {1: "yes", 2: "no", 16: "no"}.get(reply.status, "error"), reply.message
        except NO_ANSWER as error:
            got, why = "silent", type(error).__name__
        facts |= {
            key: value for key, value in (shell | box).items() if key not in ("box", "secret")
        }
        self.note(op, began, at=at, got=got, why=why, words=words, **facts)
        return got

    def enter(self, shell, kind):
        for at in self.route(shell["box"]):
            if (got := self.ask("login", at, shell, kind=kind)) in ("yes", "no"):
                return got == "yes"

    def work(self, shell, seconds, pasted=()):
        end, platform = self.time() + seconds, shell["box"]["platform"]
        while self.time() < end and platform != "junos":
            verb = "/usr/bin/" * (platform == "linux") + "show"
            verb = "debug" if not shell["id"] and random.random() < 0.15 else verb
            words = ["service=shell", f"cmd={verb}", *(f"cmd-arg={it}" for it in pasted)]
            words.append(f"cmd-arg=n{next(self.numbers)}n")
            at = self.route(shell["box"])[0]
            self.ask("command", at, shell, words)
            if random.random() < 0.5:
                self.ask("account", at, shell, words)
            if self.over.wait(random.expovariate(0.5)):
                return

    def with_token(self, box):
        minter = random.choice(self.jobs * 3 + self.browsers)
        if not (shell := self.token(minter, box)):
            return
        if random.random() < 0.3:
            self.slip(shell)
        if random.random() < 0.2:
            for at in self.servers:
                self.spawn(lambda to: self.ask("login", to, self.elsewhere(shell), kind="race"), at)
        if self.enter(shell, "token"):
            self.work(shell, random.choice([2, 5, 30]))
            self.enter(self.elsewhere(shell), "again")

    def slip(self, shell):
        """An unspent token goes where it does not belong, as after a paste in the wrong window."""
        token, plain = shell["password"], self.elsewhere(shell, user=shell["who"], id=None)
        other = random.choice([self.admin, self.victims[0]["key"]])
        text = random.choice([token, token, token.upper(), f" {token} ", f"key={token}", other])
        plain["box"] = random.choice([shell["box"], random.choice(self.devices)])
        self.enter(plain | {"password": text}, "slip")
        self.enter(self.elsewhere(plain, user=token, password="Bad-pw-0"), "slip")
        self.work(plain, 0.01, [text])

    def with_password(self, box, who=None, seconds=None):
        who = who or random.choice([random.choice(self.browsers).name, "rancid", "netops"])
        start = GOOD if random.random() < 0.9 else "Bad-pw-"
        shell = self.shell(box, who, random.choice(SPELLINGS)(who), start + uuid.uuid4().hex[:9])
        if self.enter(shell, "old"):
            self.work(shell, seconds or random.choice([2, 5, 30]))

    def marked(self, box):
        """An engineer has a shell of each kind, gets a mark, and goes on trying both ways in."""
        if not self.engineers:
            return
        engineer = self.engineers.pop()
        browser = Browser(self, engineer, self.anywhere())
        if random.random() < 0.3:
            self.spawn(Browser, self, engineer, self.anywhere())
        shell = browser.cookie and self.token(browser, box)
        if not shell or not self.enter(shell, "token"):
            return
        spare = self.token(browser, box)
        self.spawn(self.work, shell, 45)
        self.spawn(self.with_password, box, browser.name, 45)
        if self.over.wait(random.uniform(1, 8)):
            return
        self.mark(browser, shell)
        for _ in range(4):
            if self.over.wait(random.uniform(2, 10)):
                return
            self.spawn(self.with_password, box, browser.name, 2)
            self.token(browser, box)
        if spare:
            self.enter(spare, "token")

    def mark(self, browser, shell):
        subjects = {"principal": browser.name, "token": shell["id"], "sign_in": browser.id}
        kinds = [("lock", "principal")] * 2 + [("logout", "sign_in")]
        kind, by = random.choice(kinds + [("revoke", it) for it in subjects])
        body = {"request_id": str(uuid.uuid4()), "marks": [{"kind": kind, by: subjects[by]}]}
        began = self.time()
        if kind == "logout":
            reply = browser.post("/v1/marks", body)
        else:
            reply = self.api(random.choice(["central", "east"]), "/v1/marks", body, self.admin)
        facts = {"kind": kind, "by": by, "who": browser.name, "id": shell["id"]}
        self.note("mark", began, got=reply.get("outcome"), **facts)
