"""Stories of one job on one box, judged as they run against what the box really has open.

They add what load.py lacks: lost, late and repeated records, second shells, second addresses,
networks, restarts, closes, Junos and RADIUS. Every story is kept in stories.jsonl with its verdicts.
"""


import asyncio
import collections
import json
import os
import random
import struct
import time
import uuid
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from load import World, now, sleep
from wire import Server, access_request, accounting_request, attribute, radius, tacacs


KINDS = ("ios", "iosxr", "nxos", "eos", "linux", "linux", "junos", "radius")
UNDECIDED = ("no_lease", "no_store", "overloaded", "internal", "stale")
SECRET = "a-secret-for-the-stories"


@dataclass(eq=False)
class Login:
    token: dict[str, Any]
    who: dict[str, Any]
    remote: str
    port: str
    minted: float
    opened: float = 0
    struck: float = float("inf")
    revoked: float = float("inf")
    out: float = float("inf")


@dataclass(eq=False)
class Session:
    login: Login
    task: int
    began: int
    start: asyncio.Future | None = None
    denied: bool = False


@dataclass
class Stories:
    w: World
    out: Path
    jobs: collections.deque = field(default_factory=collections.deque)
    boxes: list[dict[str, Any]] = field(default_factory=list)
    cases: collections.Counter = field(default_factory=collections.Counter)
    broken: collections.Counter = field(default_factory=collections.Counter)
    running: set = field(default_factory=set)
    cut_at: dict[str, float] = field(default_factory=dict)

    async def set_up(self, count: int) -> None:
        w, records = self.w, []
        for _ in range(30):
            self.jobs.extend(w.crews.pop()["jobs"])
        for n in range(count):
            kind, shape = w.R.choice(KINDS), w.R.choice(("one", "one", "two", "net"))
            net = f"127.{90 + n // 250}.{n % 250}"
            record = {
                "name": f"story-{n}",
                "address": f"{net}.0/28" if shape == "net" else f"{net}.1",
                "platform": "ios" if kind == "radius" else kind,
                "region": w.R.choice(w.regions),
                "secret": SECRET,
                **({"other_addresses": [f"{net}.2"]} if shape == "two" else {}),
            }
            records.append(record)
            sources = [f"{net}.1"] + [f"{net}.2"] * (shape == "two")
            self.boxes.append({**record, "kind": kind, "shape": shape, "sources": sources})
        done = await w.write("/v1/changes", {"devices": records}, [], insist=True)
        assert done["outcome"] == "saved"
        await sleep(3)

    def begin(self, at_once: int) -> None:
        self.w.go(self.watch_cuts())
        for _ in range(at_once):
            self.w.go(self.teller(), self.running)

    async def watch_cuts(self) -> None:
        while True:
            self.cut_at.update(dict.fromkeys(self.w.cut, now()))
            await sleep(0.1)

    async def teller(self) -> None:
        await sleep(self.w.R.random() * 5)
        while not self.w.stop and self.boxes:
            story = Story(self, self.jobs.popleft(), self.boxes.pop())
            await story.play()
            with open(self.out / "stories.jsonl", "a") as file:
                file.write(json.dumps(story.summary()) + "\n")
            self.jobs.append(story.job)

    async def end(self) -> None:
        self.w.stop = True
        await asyncio.wait(self.running or [self.w.go(sleep(0))], timeout=40)
        lines = [f"{n:8} {self.broken[rule]:5}  {rule}" for rule, n in sorted(self.cases.items())]
        (self.out / "stories.txt").write_text("\n".join(lines) + "\n")
        print("\n".join(lines))


class Story:
    def __init__(self, all_: Stories, job: dict[str, Any], box: dict[str, Any]) -> None:
        self.all, self.w, self.job, self.box, self.kind = all_, all_.w, job, box, box["kind"]
        self.R = R = random.Random(self.w.R.getrandbits(64))
        self.style = R.choice(("full", "full", "elapsed", "stop_time", "made"))
        self.lost, self.late, self.again = (
            R.choice((0, 0, 0, 0.2)),
            R.choice((0, 0, 0.3)),
            R.choice((0, 0.3)),
        )
        if "LATE" in os.environ:
            self.lost, self.late = 0, 0.35
        self.reuses = self.style == "full" and R.random() < 0.3
        self.servers = R.sample(self.w.by[box["region"]], 2)
        self.logins: list[Login] = []
        self.open: list[Session] = []
        self.sending: list[asyncio.Future] = []
        self.steps: list[str] = []
        self.faults: list[str] = []
        self.zero, self.tasks, self.unsure, self.lost_a_start = now(), 0, False, False
        self.asks = self.kind not in ("junos", "radius")
        self.skew = R.choice((0, 0, -5000, 700))

    def summary(self) -> dict[str, Any]:
        return {
            "box": {k: self.box[k] for k in ("name", "kind", "shape", "region")},
            "job": self.job["name"],
            "at": self.zero,
            "how": [self.style, self.lost, self.late, self.again, self.reuses],
            "faults": self.faults,
            "steps": self.steps,
        }

    def say(self, text: str) -> None:
        self.steps.append(f"{now() - self.zero:.2f} {text}")

    def case(self, rule: str, holds: bool, note: str = "") -> None:
        self.all.cases[rule] += 1
        if not holds:
            self.all.broken[rule] += 1
            self.faults.append(rule)
            self.say(f"!!! {rule}: {note}")

    def clock(self) -> int:
        return int(time.time()) + self.skew

    def name(self, login: Login) -> str:
        return f"L{self.logins.index(login)}"

    def body(self, login: Login, args: list[str], remote: str | None = None) -> bytes:
        remote = login.remote if remote is None else remote
        fields = [x.encode() for x in (login.token["user"], login.port, remote)]
        pairs = [x.encode() for x in args]
        head = [6, 15, 1, 1, *map(len, fields), len(pairs), *map(len, pairs)]
        return bytes(head) + b"".join(fields + pairs)

    async def tac(self, server: Server, kind: int, body: bytes, **more: Any) -> tuple[str, ...]:
        session = more.pop("session", self.R.getrandbits(32))
        source = more.pop("source", None) or self.R.choice(self.box["sources"])
        return await tacacs(server, source, SECRET, kind, body, session, limit=3, **more)

    async def failing_over(self, call: Any, counts: bool = False) -> tuple[str, ...]:
        for server in self.R.sample(self.servers, 2):
            got = await call(server)
            if got[0] in ("PASS", "FAIL"):
                break
            self.say(f"  {server.id}: {got[:2]}")
            self.unsure |= counts
        return got

    def names(self, login: Login) -> bytes:
        port = struct.pack(">I", int(login.port))
        return attribute(1, login.token["user"].encode()) + attribute(5, port)

    async def deliver(self, what: str, call: Any) -> bool:
        if self.R.random() < self.lost:
            self.say(f"  {what} is lost")
            self.unsure = True
            self.lost_a_start |= what.startswith("start")
            return False
        if self.R.random() < self.late:
            await sleep(self.R.choice((0.5, 3, 6)))
        for _ in range(30):
            if (await self.failing_over(call))[0] == "PASS":
                self.say(f"  {what} is kept")
                if self.R.random() < self.again:
                    await sleep(self.R.random() * 6)
                    await self.failing_over(call)
                    self.say(f"  {what} again")
                return True
            await sleep(1)
        self.unsure = True
        return False

    async def record(self, shell: Session, stop: bool) -> asyncio.Future:
        made, login = self.clock(), shell.login
        if self.kind == "radius":
            rest = self.names(login) + attribute(40, struct.pack(">I", 1 + stop))
            rest += attribute(44, b"%d" % shell.task)
            if self.style != "elapsed":
                rest += attribute(55, struct.pack(">I", made))
            if stop:
                rest += attribute(46, struct.pack(">I", made - shell.began))
            packet = accounting_request(SECRET, self.R.getrandbits(8), rest)
            call = lambda s: radius(s, self.R.choice(self.box["sources"]), SECRET, packet)
        else:
            args = [f"task_id={shell.task}", "service=shell"]
            elapsed = [f"elapsed_time={made - shell.began}"] * stop
            args += {
                "full": [f"start_time={shell.began}"] + [f"stop_time={made}"] * stop + elapsed,
                "elapsed": elapsed,
                "stop_time": [f"stop_time={made}" if stop else f"start_time={made}"] + elapsed,
                "made": [f"start_time={made}"] + elapsed,
            }[self.style]
            if self.kind == "junos":
                args.append("cmd=logout" if stop else "cmd=login")
            body = bytes([4 if stop else 2]) + self.body(login, args)
            call = lambda s: self.tac(s, 3, body)
        what = f"{'stop' if stop else 'start'} {shell.task}"
        sending = asyncio.ensure_future(self.deliver(what, call))
        self.sending.append(sending)
        await asyncio.wait([sending], timeout=0.3)
        return sending

    async def sign_in(self) -> dict[str, Any] | None:
        for server in self.servers:
            status, got = await server.http("/v1/sign-ins", {"key": self.job["key"]}, limit=3)
            if status == 200:
                return got
        return None

    async def log_in(self) -> None:
        R, busy = self.R, {s.login.port for s in self.open}
        free = [p for p in "123" if p not in busy] if self.kind in ("ios", "radius") else ["0"]
        who = await self.sign_in()
        if not who or not free:
            return
        minted = now()
        status, token = await R.choice(self.servers).http(
            "/v1/tokens", {"device": self.box["name"]}, who["credential"], 4
        )
        if status != 200:
            return self.say(f"mint: {status} {token.get('code')}")
        login = Login(token, who, R.choice(("10.0.0.1",) * 2 + ("10.0.0.2",)), free[0], minted)
        self.logins.append(login)
        password, source = token["token"].encode(), R.choice(self.box["sources"])
        if self.kind == "radius":
            packet = access_request(SECRET, 1, R.randbytes(16), password, self.names(login))
            call = lambda s: radius(s, source, SECRET, packet)
        else:
            fields = [x.encode() for x in (token["user"], login.port, login.remote)] + [password]
            body, session = bytes([1, 1, 2, 1, *map(len, fields)]), R.getrandbits(32)
            body += b"".join(fields)
            call = lambda s: self.tac(s, 1, body, minor=1, session=session, source=source)
        login.opened = now()
        await self.look_up(login)
        got = await self.failing_over(call)
        self.say(f"login {self.name(login)} {token['user']} {login.remote} {login.port}: {got[:2]}")
        if got[0] == "FAIL" and got[1] not in UNDECIDED and now() - minted < 10:
            self.case("SHELL-2 the mint's name logs in", self.may_be_barred(login), got[1])
        if got[0] != "PASS":
            self.unsure = True
            return
        self.case("SHELL-2 the mint's name logs in", True)
        await self.open_shell(login, True)

    async def look_up(self, login: Login) -> bool:
        if self.kind != "linux":
            return True
        body = self.body(login, ["service=shell", "cmd="])
        got = await self.failing_over(lambda s: self.tac(s, 2, body), counts=True)
        self.say(f"look-up {self.name(login)}: {got[:2]}")
        self.unsure |= got[0] != "PASS"
        return got[0] == "PASS"

    async def open_shell(self, login: Login, first: bool = False) -> None:
        if not first and not await self.look_up(login):
            return
        if self.kind not in ("linux", "radius", "nxos"):
            body = self.body(login, ["service=shell", "cmd="])
            got = await self.failing_over(lambda s: self.tac(s, 2, body), counts=True)
            self.say(f"exec {self.name(login)}: {got[:2]}")
            self.judge(login, got, now() - 0.01, "exec")
            if got[0] != "PASS":
                self.unsure = True
                return
        taken = {s.task for s in self.open}
        self.tasks += 1
        task = min(set(range(1, 99)) - taken) if self.reuses else self.tasks
        if self.reuses:
            await sleep(1.05)
        shell = Session(login, task, self.clock())
        self.open.append(shell)
        self.say(f"shell {task} of {self.name(login)}")
        shell.start = await self.record(shell, False)

    def shares(self, one: Login, other: Login) -> bool:
        return one.token["user"] == other.token["user"] and (
            self.kind == "linux"
            or (one.remote == other.remote and (self.kind != "ios" or one.port == other.port))
        )

    def due(self, saved: float) -> float:
        cut = self.all.cut_at.get(self.box["region"], -99)
        return max(saved + 2, cut + 10.5 if cut > saved - 12 else 0)

    def may_be_of_an_old_era(self, login: Login) -> bool:
        return bool(self.w.era) and login.minted < max(self.all.cut_at.values()) + 12

    def may_be_barred(self, login: Login) -> bool:
        """A mark came too late for the mint, on this line or, after late records, on any."""
        vague = self.unsure or self.late or self.again
        return self.may_be_of_an_old_era(login) or any(
            (vague or self.shares(login, other))
            and other.struck < now()
            and login.minted < self.due(other.revoked)
            for other in self.logins
        )

    def judge(self, login: Login, got: tuple[str, ...], sent: float, what: str) -> None:
        if sent > self.due(login.revoked) and self.asks:
            known = self.kind in ("linux", "nxos") and (self.lost_a_start or self.late)
            rule = "~late start: " * bool(known) + "P6 a revoked shell is denied"
            self.case(rule, got[0] != "PASS", f"{what} of {self.name(login)}")
        elif self.may_be_of_an_old_era(login):
            return
        elif login.struck > now() and login.out > now() and got[0] in ("PASS", "FAIL"):
            if now() - login.opened > self.w.settings["login"] - 2 or got[1] in UNDECIDED:
                return
            if got[0] == "PASS" or got[1] == "no_login" or not self.may_be_barred(login):
                note = f"{what} of {self.name(login)}: {got[1]}"
                self.case("SHELL-3/P11 a good shell is permitted", got[0] == "PASS", note)

    async def probe(self) -> None:
        async def one(shell: Session, server: Server) -> None:
            remote = "elsewhere" if self.kind == "linux" else None
            args, sent = ["service=shell", "cmd=show", "cmd-arg=version"], now()
            got = await self.tac(server, 2, self.body(shell.login, args, remote))
            self.judge(shell.login, got, sent, f"shell {shell.task} at {server.id}")

        if self.asks:
            await asyncio.gather(*(one(s, at) for s in self.open for at in self.servers))

    async def rows(self) -> list[dict[str, Any]] | None:
        server = self.R.choice(self.servers)
        status, _, pages = await self.w.pages(server, "/v1/logins", 4, device=self.box["name"])
        if status != 200 or any(page["unanswered"] for page in pages):
            return None
        return [row for page in pages for row in page["logins"] + page["unnamed"]]

    async def listing(self, closing: bool) -> None:
        if closing:
            await asyncio.gather(*self.sending)
        rows = await self.rows()
        if rows is None:
            return
        tokens = {row.get("token") for row in rows}
        self.say(
            f"listed {[(r['state'], r.get('shells'), r['line'].get('login_name')) for r in rows]}"
        )
        for shell in self.open:
            if now() - shell.login.opened < self.w.settings["login"] and shell.start.done():
                rule = "~late start: " * self.lost_a_start + "SHELL-8 an open shell is listed"
                self.case(rule, bool(tokens & {shell.login.token["id"], None}), str(shell.task))
        for line in {json.dumps(row["line"]) for row in rows} if closing else ():
            line = json.loads(line)
            user = line.get("login_name", line["user"])
            if line["protocol"] == "any" or any(s.login.token["user"] == user for s in self.open):
                continue
            server = self.R.choice(self.servers)
            bearer = await self.w.admin(server)
            status, _ = await server.http("/v1/closed-lines", {"line": line}, bearer, 5)
            self.say(f"close {user} {line.get('remote_address')}: {status}")
            self.unsure = True

    async def mark(self, login: Login, how: str) -> None:
        subject = {"token": login.token["id"]} if how == "token" else {"sign_in": login.who["id"]}
        kind = "logout" if how == "logout" else "revoke"
        body = {"request_id": str(uuid.uuid4()), "marks": [{"kind": kind, **subject}]}
        if how == "logout":
            login.out = now()
        else:
            login.struck = min(login.struck, now())
        for _ in range(4):
            server = self.R.choice(
                [s for s in self.w.all if s.region not in self.w.cut] or self.w.all
            )
            bearer = login.who["credential"] if how == "logout" else await self.w.admin(server)
            status, _ = await server.http("/v1/marks", body, bearer, 5)
            if status in (200, 401):
                break
        self.say(f"{kind} {how} {self.name(login)}: {status}")
        if status == 200 and how != "logout":
            login.revoked = min(login.revoked, now())
        await sleep(2.1)

    async def stop(self, shell: Session) -> None:
        self.open.remove(shell)
        self.say(f"end {shell.task}")
        await self.record(shell, True)

    async def restart(self) -> None:
        self.open.clear()
        await sleep(1.1)
        self.say("the box restarts")
        self.unsure = True
        args = ["task_id=1", "service=system", "event=sys_acct", "reason=reload"]
        pairs = [x.encode() for x in args + [f"start_time={self.clock()}"]]
        body = bytes([2, 6, 15, 1, 1, 0, 0, 0, len(pairs), *map(len, pairs)]) + b"".join(pairs)
        self.sending.append(
            asyncio.ensure_future(self.deliver("restart", lambda s: self.tac(s, 3, body)))
        )
        await sleep(1.1)

    async def play(self) -> None:
        R = self.R
        await self.log_in()
        for _ in range(R.randint(6, 20)):
            if self.w.stop:
                break
            step = R.choices(
                ("login", "second", "stop", "mark", "logout", "list", "close", "restart", "wait"),
                (5, 2, 5, 1.5, 1, 1, 0.5, 0.4, 1),
            )[0]
            shell = R.choice(self.open) if self.open else None
            if step == "login" or not shell and step != "close":
                await self.log_in()
            elif step == "second" and self.kind not in ("ios", "radius"):
                await self.open_shell(shell.login)
            elif step == "stop":
                await self.stop(shell)
                if R.random() < 0.3 and all(s.login is not shell.login for s in self.open):
                    await self.mark(shell.login, "logout")
            elif step in ("mark", "logout"):
                await self.mark(
                    shell.login, R.choice(("token", "sign_in")) if step == "mark" else step
                )
            elif step in ("list", "close"):
                await self.listing(step == "close")
            elif step == "restart":
                await self.restart()
            elif step == "wait":
                await sleep(R.random() * 8)
            await self.probe()
        await self.listing(False)
        for shell in list(self.open):
            await self.stop(shell)
        await asyncio.gather(*self.sending)
        rows = await self.rows()
        if rows is not None and not self.unsure:
            self.case("SHELL-3 a line empties once all its records have come", not rows, str(rows))
