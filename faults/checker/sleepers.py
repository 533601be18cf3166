"""Shells that live as long as the round, so that their state crosses each upgrade, growth and restore.

Each has a box of its own that loses no record, and takes a step every few seconds. Nothing is judged
here: second.py reads the `z` lines.
"""

import asyncio
import hashlib
import random
import struct
import time

from load import now, sleep
from wire import access_request, accounting_request, attribute, attributes, radius, tacacs


KINDS = ("nxos", "nxos", "linux", "linux", "eos", "iosxr", "ios", "radius", "radius")
SECRET = "a-secret-for-the-sleepers"
NOTHING = [{"kind": "none", "held": True}]
STEPS = {"login": 4, "second": 2, "stop": 3, "mark": 2, "plain": 2, "local": 0.3, "wait": 5}


class Sleepers:
    def __init__(s, w):
        s.w, s.all, s.running = w, [], set()

    async def set_up(s, count):
        w = s.w
        jobs = [job for _ in range(10) for job in w.crews.pop()["jobs"]]
        s.all = [Sleeper(w, n, jobs[n % len(jobs)]) for n in range(count)]
        for each in s.all:
            await each.listen()
        done = await w.write("/v1/changes", {"devices": [z.box for z in s.all]}, [], insist=True)
        assert done["outcome"] == "saved"

    def begin(s):
        for each in s.all:
            s.w.go(each.live(), s.running)

    async def end(s):
        s.w.stop = True
        await asyncio.wait(s.running or [s.w.go(sleep(0))], timeout=45)


class Sleeper:
    def __init__(z, w, n, job):
        z.w, z.job, z.R = w, job, random.Random(w.R.getrandbits(64))
        z.kind, z.logins, z.open, z.tasks, z.lock = z.R.choice(KINDS), [], [], 0, None
        z.box = {
            "name": f"story-z{n}",
            "address": f"127.83.{n // 250}.{n % 250 + 1}",
            "platform": "ios" if z.kind == "radius" else z.kind,
            "region": z.R.choice(w.regions),
            "secret": SECRET,
        }
        z.servers = w.mixed(w.by[z.box["region"]])

    def log(z, do, t0, server=None, **more):
        box = z.box
        z.w.log("z", t0, server, do=do, box=box["name"], home=box["region"], kind=z.kind, **more)

    async def listen(z):
        class Listener(asyncio.DatagramProtocol):
            def datagram_received(self, packet, sender):
                found = dict(attributes(packet))
                port = str(int.from_bytes(found.get(5, b""), "big"))
                hit = [
                    s
                    for s in z.open
                    if found.get(1, b"").decode() in ("", s["login"]["user"])
                    and port in ("0", s["login"]["port"])
                    and found.get(44, b"%d" % s["task"]) == b"%d" % s["task"]
                ]
                for shell in hit:
                    z.log("disconnect", now(), login=shell["login"]["id"], task=shell["task"])
                    z.w.go(z.stop(shell))
                rest = b"" if hit else attribute(101, struct.pack(">I", 503))
                head = struct.pack(">BBH", 41 if hit else 42, packet[1], 20 + len(rest))
                proof = hashlib.md5(head + packet[4:20] + rest + SECRET.encode()).digest()
                link.sendto(head + proof + rest, sender)

        if z.kind == "radius":
            link, _ = await asyncio.get_running_loop().create_datagram_endpoint(
                Listener, local_addr=(z.box["address"], 0)
            )
            z.box["disconnect_port"] = link.get_extra_info("sockname")[1]

    def body(z, login, args):
        fields = [x.encode() for x in (login["user"], login["port"], login["remote"])]
        args = [x.encode() for x in args]
        return bytes([6, 15, 1, 1, *map(len, fields), len(args), *map(len, args)]) + b"".join(
            fields + args
        )

    def names(z, login):
        return attribute(1, login["user"].encode()) + attribute(
            5, struct.pack(">I", int(login["port"]))
        )

    async def send(z, do, login, server, kind, body, session=None, **notes):
        t0, address = now(), z.box["address"]
        if z.kind == "radius":
            res, why, _ = await radius(server, address, SECRET, body)
        else:
            session = session or z.R.getrandbits(32)
            res, why, _ = await tacacs(server, address, SECRET, kind, body, session, int(kind == 1))
        z.log(do, t0, server, login=login["id"], res=res, why=why, **notes)
        return res

    async def failing_over(z, do, login, *args, **notes):
        for server in list(z.servers):
            res = await z.send(do, login, server, *args, **notes)
            if res in ("PASS", "FAIL"):
                break
            z.servers.reverse()
        return res

    async def exec(z, login):
        body = z.body(login, ["service=shell", "cmd="])
        return await z.failing_over("exec", login, 2, body) == "PASS"

    async def log_in(z, user=None):
        t0, server = now(), z.R.choice(z.servers)
        st, who = await server.http("/v1/sign-ins", {"key": z.job["key"]}, limit=4)
        if st == 200:
            body = {"device": z.box["name"]}
            st, token = await server.http("/v1/tokens", body, who["credential"], 4)
        if st != 200:
            return z.log("no mint", t0, server, st=st)
        busy = {s["login"]["port"] for s in z.open}
        own = z.kind in ("ios", "radius")
        login = {
            "id": token["id"],
            "sign_in": who["id"],
            "given": token["user"],
            "user": user or token["user"],
            "port": next(str(p) for p in range(1, 99) if str(p) not in busy) if own else "0",
            "remote": z.R.choice(("10.0.0.1", "10.0.0.1", "10.0.0.2")),
        }
        z.log("mint", t0, server, who=z.job["name"], **login)
        if z.kind == "linux" and not await z.exec(login):
            return
        password = token["token"].encode()
        if z.kind == "radius":
            body = access_request(SECRET, 1, z.R.randbytes(16), password, z.names(login))
        else:
            fields = [login[k].encode() for k in ("user", "port", "remote")] + [password]
            body = bytes([1, 1, 2, 1, *map(len, fields)]) + b"".join(fields)
        if await z.failing_over("redeem", login, 1, body, z.R.getrandbits(32) | 1) == "PASS":
            z.logins.append(login)
            await z.open_shell(login, z.kind not in ("linux", "nxos", "radius"))

    async def open_shell(z, login, asks):
        if not asks or await z.exec(login):
            z.tasks += 1
            z.open.append(shell := {"login": login, "task": z.tasks, "began": int(time.time())})
            await z.record(shell, False)

    async def record(z, shell, stop):
        login, task, made = shell["login"], shell["task"], int(time.time())
        if z.kind == "radius":
            rest = z.names(login) + attribute(40, struct.pack(">I", 1 + stop))
            rest += attribute(44, b"%d" % task) + attribute(55, struct.pack(">I", made))
            rest += attribute(46, struct.pack(">I", made - shell["began"])) * stop
            body = accounting_request(SECRET, z.R.getrandbits(8), rest)
        else:
            args = [f"task_id={task}", "service=shell", f"start_time={shell['began']}"]
            args += [f"stop_time={made}", f"elapsed_time={made - shell['began']}"] * stop
            body = bytes([4 if stop else 2]) + z.body(login, args)
        for _ in range(60):
            if (
                await z.failing_over("stop" if stop else "start", login, 3, body, task=task)
                == "PASS"
            ):
                return
            await sleep(1)

    async def stop(z, shell):
        if shell in z.open:
            z.open.remove(shell)
            z.log("end", now(), login=shell["login"]["id"], task=shell["task"])
            await z.record(shell, True)

    async def probe(z, servers):
        for shell in list(z.open) if z.kind != "radius" else ():
            body = z.body(shell["login"], ["service=shell", "cmd=show", "cmd-arg=version"])
            await asyncio.gather(*(z.send("ask", shell["login"], s, 2, body) for s in servers))

    async def mark(z, login):
        w, t0 = z.w, now()
        subject = z.R.choice(({"token": login["id"]}, {"sign_in": login["sign_in"]}))
        z.log("marking", t0, login=login["id"])
        done = await w.marks("revoke", [subject], NOTHING)
        z.log("mark", t0, login=login["id"], outcome=done["outcome"])
        await sleep(2.05)

    async def local(z):
        w, t0, subject = z.w, now(), {"device": z.box["name"]}
        if z.lock:
            done = await w.marks("unlock", [subject], NOTHING, how="sleeper")
            z.lock = done["outcome"] != "saved"
            return z.log("unlock", t0, outcome=done["outcome"])
        z.log("locking", t0)
        body = {"marks": [{"kind": "lock", "reason": "check", **subject}]}
        done = await w.write("/v1/local-marks", body, NOTHING, z.servers, bearer=w.root["key"])
        z.lock = done["outcome"] != "refused"
        z.log("lock", t0, outcome=done["outcome"])
        await sleep(2.05)

    async def rest(z, seconds):
        until = now() + seconds
        while now() < until and not z.w.stop:
            await sleep(1)

    async def live(z):
        R, w = z.R, z.w
        await sleep(R.random() * 12)
        await z.log_in()
        while True:
            await z.rest(R.uniform(3, 30))
            if w.stop:
                break
            step = R.choices(list(STEPS), list(STEPS.values()))[0]
            shell = R.choice(z.open) if z.open else None
            if step == "local" or z.lock and step == "wait":
                await z.local()
            elif step == "login" or not shell:
                await z.log_in()
            elif step == "plain":
                await z.log_in(shell["login"]["user"])
            elif step == "second" and z.kind not in ("ios", "radius"):
                await z.open_shell(shell["login"], z.kind != "nxos")
            elif step == "stop":
                await z.stop(shell)
            elif step == "mark":
                await z.mark(shell["login"] if R.random() < 0.7 else R.choice(z.logins))
            await z.probe(z.servers + [R.choice(w.all)] * (R.random() < 0.3))
        await sleep(R.random() * 10)
        await z.probe(z.servers)
        await z.listing()
        for shell in list(z.open):
            await z.stop(shell)
        await z.listing()

    async def listing(z):
        t0, server = now(), z.R.choice(z.servers)
        st, _, pages = await z.w.pages(server, "/v1/logins", 4, device=z.box["name"])
        if st == 200 and not any(p["unanswered"] for p in pages):
            rows = [[r.get("token"), r["state"]] for p in pages for r in p["logins"] + p["unnamed"]]
            z.log("list", t0, server, rows=rows, open=[s["login"]["id"] for s in z.open])
