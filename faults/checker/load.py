"""The load and its recorder. It judges nothing: each request and its answer become one JSON line, on one monotonic clock."""

import asyncio
import collections
import hashlib
import itertools
import json
import os
import random
import re
import ssl
import struct
import time
import traceback
import uuid
from urllib.parse import urlencode

from wire import (
    Server,
    access_request,
    accounting_request,
    attribute,
    attributes,
    radius,
    tacacs,
    totp,
)


now, sleep = time.monotonic, asyncio.sleep
ASKS = ("ios", "iosxr", "nxos", "eos", "linux")


class World:
    def __init__(w, lab, out, seed, settings):
        w.lab, w.facts, w.R, w.settings = (
            lab,
            json.loads((lab / "lab.json").read_text()),
            random.Random(seed),
            settings,
        )
        tls = ssl.create_default_context(cafile=lab / w.facts["ca"])
        w.by = {
            r["name"]: [Server(s, r["name"], tls) for s in r["servers"]] for r in w.facts["regions"]
        }
        w.all, w.regions = sum(w.by.values(), []), list(w.by)
        w.file, w.tasks, w.count, w.stop = (
            open(out / "record.jsonl", "w", buffering=1 << 16),
            set(),
            itertools.count(1),
            False,
        )
        w.cut, w.held, w.signing, w.dead, w.dead_sign_ins, w.engineers, w.secrets = (
            set(),
            {},
            {},
            [],
            [],
            [],
            [],
        )
        w.stories, w.flooded, w.era, w.pace, w.hot = set(), [], 0, 1, None

    def log(w, k, t0, server=None, **fields):
        w.file.write(
            json.dumps(
                {
                    "k": k,
                    "t0": round(t0, 4),
                    "t1": round(now(), 4),
                    "srv": server and server.id,
                    **fields,
                },
                separators=(",", ":"),
            )
            + "\n"
        )

    def go(w, work, among=None):
        task = asyncio.ensure_future(work)
        for group in (w.tasks, among) if among is not None else (w.tasks,):
            group.add(task)
            task.add_done_callback(group.discard)
        task.add_done_callback(w.ended)
        return task

    def ended(w, task):
        if not task.cancelled() and task.exception():
            traceback.print_exception(task.exception())
            w.log("bug", now(), what=repr(task.exception()))

    async def later(w, delay, call, *args):
        await sleep(delay)
        return await call(*args)

    def mixed(w, items):
        return w.R.sample(items, len(items))

    # ---- the API
    async def sign_in(w, job, servers):
        for server in servers:
            t0 = now()
            st, reply = await server.http("/v1/sign-ins", {"key": job["key"]}, limit=5)
            w.log(
                "signin",
                t0,
                server,
                who=job["name"],
                st=st,
                code=reply.get("code"),
                id=reply.get("id"),
                ra=reply.get("_retry_after"),
            )
            if st == 200:
                w.secrets.append(reply["credential"])
                return {
                    "who": job["name"],
                    "id": reply["id"],
                    "bearer": reply["credential"],
                    "at": t0,
                }
            if st in (401, 403):
                return None

    async def kept(w, job, region):
        """A sign-in from that region, renewed at half of its life."""
        slot = job["name"], region
        old = w.held.get(slot)
        if (not old or now() - old["at"] > w.settings["sign_in"] / 2) and now() - w.signing.get(
            slot, -9
        ) > 3:
            w.signing[slot] = now()
            w.held[slot] = await w.sign_in(job, w.mixed(w.by[region])) or old
        return w.held.get(slot)

    async def admin(w, server):
        found = await w.kept(w.root, server.region)
        return found["bearer"] if found else None

    async def mint(w, who, box, servers):
        for server in servers:
            t0, name = now(), box["name"]
            st, reply = await server.http("/v1/tokens", {"device": name}, who["bearer"], 6)
            w.log(
                "mint",
                t0,
                server,
                si=who["id"],
                who=who["who"],
                dev=name,
                box=box["id"],
                st=st,
                code=reply.get("code"),
                id=reply.get("id"),
                user=reply.get("user"),
                ra=reply.get("_retry_after"),
            )
            if st == 200:
                w.secrets.append(reply["token"])
                return {**reply, "who": who["who"]}
            if st in (401, 403):
                w.forget(who["bearer"], st)
                return None

    def forget(w, bearer, st):
        """A new era ends every sign-in."""
        for slot, held in list(w.held.items()):
            if st == 401 and held and held["bearer"] == bearer:
                w.dead_sign_ins.append(w.held.pop(slot))
                w.signing.pop(slot, None)

    async def attempt(w, write, server):
        if write["era"] != w.era and "index" in write:
            return None  # A restore forgets request ids.
        bearer = write.get("bearer") or await w.admin(server)
        t0 = now()
        st, reply = await server.http(write["path"], write["body"], bearer, 9)
        w.log(
            "write",
            t0,
            server,
            rid=write["rid"],
            st=st,
            outcome=reply.get("outcome"),
            index=reply.get("index"),
            code=reply.get("code"),
            members=reply.get("members"),
            region=reply.get("region"),
            detail=None if st in (200, 503, 504) else reply.get("detail"),
        )
        w.forget(bearer, st)
        if st == 200:
            write.setdefault("index", reply.get("index"))
        return st

    async def write(w, path, body, effects, servers=None, insist=False, bearer=None, **notes):
        """Sends a mark or a change, and repeats it while its outcome is unknown. `effects` tell the checker what it means."""
        rid, servers, doubt = str(uuid.uuid4()), servers or w.all, False
        write = {
            "rid": rid,
            "path": path,
            "body": {"request_id": rid, **body},
            "bearer": bearer,
            "outcome": "unknown",
            "servers": servers,
            "era": w.era,
        }
        w.log("intent", now(), rid=rid, path=path, effects=effects, **notes)
        for tries in itertools.count():
            first = w.go(w.attempt(write, w.R.choice(servers)))
            both = [first] + (
                [w.go(w.later(w.R.random() * 0.1, w.attempt, write, w.R.choice(servers)))]
                if w.R.random() < 0.15
                else []
            )
            statuses = await asyncio.gather(*both)
            doubt |= any(st in (504, 500, "TIMEOUT", "CLOSED") for st in statuses)
            if 200 in statuses:
                write["outcome"] = "saved"
            elif not doubt and (not insist or 400 in statuses or 404 in statuses):
                write["outcome"] = "refused"
            elif tries < 150 and not (w.stop and tries > 5):
                await sleep(0.4)
                continue
            return write

    async def marks(w, kind, subjects, effects=None, **more):
        effects = effects or [{"kind": kind, **s} for s in subjects]
        return await w.write(
            "/v1/marks",
            {"marks": [{"kind": kind, "reason": "check", **s} for s in subjects]},
            effects,
            **more,
        )

    async def pages(w, server, path, patience=20, **query):
        found = []
        while True:
            bearer = await w.admin(server)
            st, page = await server.http(path + "?" + urlencode(query), None, bearer, patience)
            if st != 200:
                w.forget(bearer, st)
                return st, page.get("code"), found
            found.append(page)
            if "next" not in page:
                return st, None, found
            query["after"] = page["next"]

    async def listing(w, who, server):
        t0 = now()
        st, code, pages = await w.pages(server, "/v1/logins", principal=who)
        w.log(
            "list",
            t0,
            server,
            who=who,
            st=st,
            code=code,
            rows=[[r["token"], r["state"]] for p in pages for r in p["logins"]],
            unnamed=[[r["line"], r["state"]] for p in pages for r in p.get("unnamed", [])],
            unanswered=sorted({r for p in pages for r in p["unanswered"]}),
        )

    async def locks(w, subject, server):
        t0 = now()
        st, reply = await server.http(
            "/v1/locks?" + urlencode(subject), None, await w.admin(server)
        )
        w.log("locks", t0, server, subject=subject, st=st, locks=reply.get("locks"))
        return reply.get("locks")

    async def search(w):
        server, kind = w.R.choice(w.all), w.R.choice(("all", "all", "user", "device"))
        back, t0 = 7 if kind == "all" else 60, now()
        query = (
            {"user": w.R.choice(w.good_jobs)["name"]}
            if kind == "user"
            else {"device": w.R.choice(w.good_boxes[w.R.choice(w.regions)])["name"]}
            if kind == "device"
            else {}
        )
        since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - back - 1))
        st, code, pages = await w.pages(server, "/v1/audit", since=since, limit=10000, **query)
        records = [r for p in pages for r in p["records"]]
        w.log(
            "search",
            t0,
            server,
            st=st,
            code=code,
            since=t0 - back + 1,
            query=query,
            unanswered=sorted({r for p in pages for r in p["unanswered"]}),
            **digest(records),
        )

    async def status(w, server):
        t0 = now()
        st, reply = await server.http("/v1/status", limit=2)
        w.log(
            "status",
            t0,
            server,
            st=st,
            state=reply.get("state"),
            index=reply.get("mark_index"),
            age=reply.get("confirmation_age_ms"),
        )

    # ---- set-up
    async def set_up(w):
        w.root = {"name": "admin", "key": w.facts["admin_key"]}
        jobs = [j for j in w.facts["jobs"] if j["key"] != w.facts["admin_key"]]
        w.good_jobs, w.policy_jobs, w.wardens, rest = (
            jobs[:12],
            jobs[12:15],
            collections.deque(jobs[15:45]),
            jobs[45:],
        )
        w.crews = collections.deque(
            {"name": f"crew-{n}", "jobs": rest[n * 2 : n * 2 + 2]} for n in range(len(rest) // 2)
        )
        w.good_boxes, w.racks, w.spare, boxes = {}, {}, itertools.count(1), []
        for region in w.regions:
            mine = w.mixed(
                [
                    {**d, "id": d["name"], "no_fallback": w.R.random() < 0.5, "groups": []}
                    for d in w.facts["devices"]
                    if d["region"] == region
                ]
            )
            mine = [d for d in mine if d["platform"] in ASKS + ("junos",)]
            w.good_boxes[region], marked = mine[:40], [
                d for d in mine[40:] if d["platform"] in ASKS
            ]
            w.racks[region] = collections.deque(marked)
            for box in marked:
                box["groups"] = ["rack-" + box["id"]]
            for box in w.good_boxes[region][:12]:
                await w.take_disconnects(box)
            boxes += mine
        w.log(
            "fleet",
            now(),
            settings=w.settings,
            wall=time.time(),
            boxes=[{k: v for k, v in b.items() if k != "secret"} for b in boxes],
            roles={p["name"]: p["role"] for p in w.facts["jobs"] + w.facts["engineers"]},
            policy=[j["name"] for j in w.policy_jobs],
        )
        principals = [
            {"name": j["name"], "kind": "job", "groups": [j["role"], c["name"]]}
            for c in w.crews
            for j in c["jobs"]
        ]
        principals += [
            {"name": j["name"], "kind": "job", "groups": [j["role"]], "admin_rights": ["revoke"]}
            for j in w.wardens
        ]
        principals += [
            {"name": j["name"], "kind": "job", "groups": ["of-" + j["name"]]} for j in w.policy_jobs
        ]
        done = await w.write(
            "/v1/changes",
            {"devices": [spec(b) for b in boxes], "principals": principals},
            [],
            insist=True,
        )
        assert done["outcome"] == "saved"
        await sleep(2.5)
        for region in w.regions:
            await asyncio.gather(*(w.kept(job, region) for job in w.good_jobs + [w.root]))
        w.people = collections.deque(w.mixed(w.facts["engineers"]))

    async def take_disconnects(w, box):
        class Listener(asyncio.DatagramProtocol):
            def datagram_received(self, packet, sender):
                found = dict(attributes(packet))
                w.log(
                    "disconnect",
                    now(),
                    box=box["id"],
                    user=found.get(1, b"").decode(),
                    port=str(int.from_bytes(found.get(5, b""), "big")),
                )
                head = struct.pack(">BBH", 41, packet[1], 20)
                link.sendto(
                    head + hashlib.md5(head + packet[4:20] + box["secret"].encode()).digest(),
                    sender,
                )

        link, _ = await asyncio.get_running_loop().create_datagram_endpoint(
            Listener, local_addr=(box["address"], 0)
        )
        box["disconnect_port"] = link.get_extra_info("sockname")[1]

    # ---- stories
    async def session(w):
        R = w.R
        region = R.choice(w.regions)
        box, at = R.choice(w.good_boxes[region]), region if R.random() < 0.75 else R.choice(
            w.regions
        )
        if w.hot and R.random() < 0.7:
            box = R.choice(w.hot)
            region = at = box["region"]
        fresh = [
            e
            for e in w.engineers[-40:]
            if now() - e["at"] < w.settings["sign_in"] / 2 and e["region"] == at
        ]
        who = (
            R.choice(fresh)
            if fresh and R.random() < 0.2
            else await w.kept(R.choice(w.good_jobs), at)
        )
        token = who and await w.mint(who, box, w.mixed(w.by[at]))
        if not token:
            return
        shell, luck = (
            Shell(
                w,
                box,
                token,
                rad=R.random() < 0.2,
                remote="198.51.100.1" if R.random() < 0.3 else None,
            ),
            R.random(),
        )
        if luck < 0.02:
            wrong = (
                Shell(w, box, token, user="job-0" if who["who"] != "job-0" else "job-1")
                if luck < 0.01
                else Shell(w, R.choice([b for b in w.good_boxes[region] if b is not box]), token)
            )
            await wrong.redeem(R.choice(w.by[region]))
            w.go(w.later(R.random() * 20, wrong.redeem, R.choice(w.all)))
        elif luck < 0.10:
            for _ in range(R.choice((1, 1, 3))):
                w.go(
                    w.later(
                        R.choice((0, 0, R.random() * 0.2, R.random() * 70)),
                        Shell(w, box, token, rad=R.random() < 0.3).redeem,
                        R.choice(w.all),
                    )
                )
        elif luck < 0.16:
            await sleep(R.random() * w.settings["token"] * 1.1)
        if R.random() < 0.15:
            for delay in (R.choice((0, R.random() * 0.2)), R.random() * 57):
                w.go(w.later(delay, shell.redeem, R.choice(w.by[region] + w.all)))
        if not await shell.open():
            for delay in (R.random() * 5, R.random() * 50):
                w.go(w.later(delay, shell.redeem, R.choice(w.by[region] + w.all)))
            return
        for _ in range(R.choice((1, 1, 2, 4))):
            await sleep(min(R.lognormvariate(0, 1.3), 20))
            if (
                shell.asks
                and await shell.failing_over(
                    shell.ask, "reload" if R.random() < 0.04 else "show version"
                )
                == "PASS"
                and R.random() < 0.5
            ):
                await shell.failing_over(shell.account, "cmd", next(w.count))
        await shell.close()
        if shell.asks and R.random() < 0.08:
            await w.later(5.3, shell.ask, R.choice(w.by[region]), "show version")

    def asking_box(w, region):
        return w.R.choice([b for b in w.good_boxes[region] if b["platform"] in ASKS])

    async def log_in(w, who, box, at=None, **line):
        token = await w.mint(who, box, w.mixed(w.by[at or box["region"]]))
        if token and await (shell := Shell(w, box, token, **line)).open():
            return shell

    async def canary(w, region):
        while not w.stop:
            who = await w.kept(w.R.choice(w.good_jobs), region)
            shell = who and await w.log_in(who, w.asking_box(region))
            until = now() + min(90, w.settings["login"] + 8)
            while shell and not w.stop and now() < until:
                for server in w.by[region]:
                    w.go(shell.ask(server, "show version"))
                await sleep(0.15 + w.R.random() * 0.3)
            await (shell.close() if shell else sleep(1))

    async def typist(w, region):
        """Its commands are over 5 s apart, so that each needs the shard."""
        await sleep(w.R.random() * 10)
        while not w.stop:
            who = await w.kept(w.R.choice(w.good_jobs), region)
            shell = who and await w.log_in(who, w.asking_box(region))
            until, era = now() + w.R.uniform(0.3, 1) * min(120, w.settings["login"]), w.era
            while shell and not w.stop and now() < until and era == w.era:
                for server in w.by[region]:
                    w.go(shell.ask(server, "show version"))
                await sleep(5.1 + w.R.random())
            await (shell.close() if shell else sleep(3))

    async def code(w):
        R, person, step = w.R, w.people[0], int(time.time() // 30) + w.R.choice((0, 0, 0, 1))
        w.people.rotate(-1)

        async def one(server):
            body = {
                "user": person["name"],
                "password": person["password"],
                "code": totp(person["totp_secret"], step),
                "request_id": str(uuid.uuid4()),
            }
            for _ in range(3):
                t0 = now()
                st, reply = await server.http("/v1/sign-ins", body, limit=10)
                w.log(
                    "signin",
                    t0,
                    server,
                    who=person["name"],
                    st=st,
                    code=reply.get("code"),
                    id=reply.get("id"),
                    step=step,
                    rid=body["request_id"],
                    ra=reply.get("_retry_after"),
                )
                if st == 200:
                    w.engineers.append(
                        {
                            "who": person["name"],
                            "id": reply["id"],
                            "bearer": reply["credential"],
                            "at": now() - 10,
                            "region": server.region,
                        }
                    )
                if st in (401, 429) or st == 200 and R.random() < 0.6:
                    return
                server = R.choice(w.all)
                await sleep(R.random())

        regions = w.mixed(w.regions)
        w.go(one(R.choice(w.by[regions[0]])))
        if R.random() < 0.5:
            w.go(one(R.choice(w.by[regions[1]])))
        if R.random() < 0.5:
            w.go(w.later(R.random() * 25, one, R.choice(w.all)))

    async def policy(w, job):
        """Version N of a job's two roles permits `show a N` and `show b N`, at a privilege of its own. A version may have no grant."""
        R, name, shell, earlier = w.R, job["name"], None, []
        for version in itertools.count(1):
            if w.stop:
                return
            region = R.choice(w.regions)
            who, resent = await w.kept(job, region), []
            for rad in (True, False) if who and earlier else ():
                token = await w.mint(
                    who, box := R.choice(w.good_boxes[region]), w.mixed(w.by[region])
                )
                if token:
                    resent.append(Shell(w, box, token, rad=rad))
                    w.go(
                        w.later(
                            R.choice((0, 0, R.random() * 0.5)),
                            resent[-1].redeem,
                            R.choice(w.by[region]),
                        )
                    )
            granted = version == 1 or not earlier or not earlier[-1]["granted"] or R.random() < 0.8
            roles = [
                {
                    "name": f"{half}-{name}",
                    "privilege": 1 + version % 15,
                    "rules": [{"permit": f"show {half} {version}"}],
                }
                for half in "ab"
            ]
            body = {
                "roles": roles,
                "grants": [
                    {
                        "name": r["name"],
                        "role": r["name"],
                        "principal_groups": ["of-" + name if granted else "nobody"],
                        "device_groups": ["*"],
                    }
                    for r in roles
                ],
            }
            done = await w.write(
                "/v1/changes",
                body,
                [{"kind": "policy", "principal": name, "version": version, "granted": granted}],
            )
            if done["outcome"] == "unknown":
                return
            if done["outcome"] == "saved":
                earlier.append({**done, "granted": granted})
            for each in resent:
                for _ in range(3):
                    w.go(w.later(R.random() * 30, each.redeem, R.choice(w.all)))
            if len(earlier) > 2 and R.random() < 0.4:
                w.go(w.attempt(R.choice(earlier[-6:-1]), R.choice(w.all)))
            await sleep(2.05)
            if who and (not shell or now() - shell.began > w.settings["login"] / 2):
                shell = await w.log_in(who, w.asking_box(region)) or shell
            for server in w.all if shell else ():
                for v in (version, version - R.choice((1, 1, 2, 4))):
                    w.go(shell.ask(server, f"show {R.choice('ab')} {v}"))
            t0, server = now(), R.choice(w.all)
            st, reply = await server.http("/v1/roles", None, await w.admin(server))
            w.log(
                "roles",
                t0,
                server,
                st=st,
                who=name,
                rules=[
                    r["rules"][0]["permit"]
                    for r in reply.get("records", [])
                    if r["name"][2:] == name
                ],
            )
            await sleep(1 + R.random() * 3)

    async def victim(w):
        R = w.R
        how = R.choices(list(w.hows), list(w.hows.values()))[0]
        region = R.choice(sorted(w.cut)) if w.cut and R.random() < 0.6 else R.choice(w.regions)
        if w.cut and region in w.cut and R.random() < 0.35:
            how = R.choice(("local", "local_device", "local_group", "local_held"))
        on_box = how in (
            "device",
            "device_lock",
            "device_group",
            "rename",
            "move",
            "readd",
            "readdress",
            "local_device",
        )
        if not w.crews or on_box and not w.racks[region] or how == "local_held" and not w.wardens:
            return
        crew, box = w.crews.popleft(), w.racks[region].popleft() if on_box else None
        if await Victim(w, how, region, crew, box).play() is not False:
            w.crews.append(crew)
            if box:
                w.racks[box["region"]].append(box)

    hows = {
        "token": 10,
        "sign_in": 8,
        "principal": 8,
        "lock": 8,
        "key": 3,
        "device": 3,
        "device_lock": 3,
        "group": 4,
        "group_lock": 4,
        "device_group": 2,
        "logout": 6,
        "logout_revoke": 4,
        "rename": 5,
        "move": 6,
        "readd": 3,
        "readdress": 3,
        "local": 3,
        "local_device": 2,
        "local_group": 1,
    }

    async def recheck(w):
        R = w.R
        recent = (
            lambda items: items[max(0, len(items) - 1 - int(R.expovariate(0.08)))]
            if R.random() < 0.6
            else R.choice(items)
        )
        if w.dead and R.random() < 0.8:
            shell = recent(w.dead)
            if not shell.closed:
                await shell.ask(R.choice(w.by[shell.box["region"]] + w.all), "show version")
        elif w.dead_sign_ins:
            server = R.choice(w.all)
            await w.mint(recent(w.dead_sign_ins), R.choice(w.good_boxes[server.region]), [server])

    async def flood(w, region, count):
        """Marks outside a cut, a few of them on shells that are open inside it."""
        crew = w.crews.popleft()
        who = await w.sign_in(crew["jobs"][0], w.mixed(w.by[region]))
        shells = (
            [
                s
                for s in await asyncio.gather(
                    *(w.log_in(who, w.asking_box(region)) for _ in range(40))
                )
                if s
            ]
            if who
            else []
        )
        for part in range(count // 1000):
            real = [{"token": s.token["id"]} for s in shells[part :: count // 1000]]
            made = [
                {
                    "token": f"token:{w.R.getrandbits(63):016x}:{crew['jobs'][1]['name']}:{w.R.choice(w.good_boxes[region])['name']}"
                }
                for _ in range(1000 - len(real))
            ]
            await w.marks(
                "revoke",
                made + real,
                [{"kind": "revoke", **s} for s in real] or [{"kind": "none"}],
                servers=[s for s in w.all if s.region != region],
                insist=True,
                flood=True,
            )
        w.dead += shells
        while region in w.cut:
            await sleep(0.2)
        for _ in range(14):
            for shell in shells[::3]:
                w.go(shell.ask(w.R.choice(w.by[region]), "show version"))
            await sleep(1)

    async def tides(w):
        """Lulls and bursts of sessions, often on a few boxes of one region."""
        while True:
            w.pace, boxes = w.R.choice((0.1, 0.3, 1, 1, 2, 4)), w.good_boxes[w.R.choice(w.regions)]
            w.hot = w.R.choice((None, boxes, w.R.sample(boxes, 2)))
            await sleep(w.R.uniform(1, 3) if w.pace > 2 else w.R.uniform(3, 10))

    async def every(w, rate, call, among=None):
        due = now()
        while not w.stop:
            due = max(due + w.R.expovariate(rate * (w.pace if call == w.session else 1)), now() - 1)
            await sleep(max(0, due - now()))
            if not w.stop:
                w.go(call(), among)

    async def lag(w):
        while True:
            t0 = now()
            await sleep(0.05)
            if now() - t0 > 0.2:
                w.log("lag", t0)

    def begin(w, rate):
        w.go(w.lag())
        if "TIDES" in os.environ:
            w.go(w.tides())
        quiet = "QUIET" in os.environ
        scale = float(os.environ.get("SCALE", 1))
        for each, call in (
            (rate, w.session),
            (0.4 * scale, w.code),
            (20 * scale, w.recheck),
            (0.3 * scale**2, w.search),
        ):
            w.go(w.every(each, call))
        w.go(w.every(0.05 if quiet else 0.9 * scale, w.victim, w.stories))
        for server in w.all:
            w.go(w.every(3, lambda server=server: w.status(server)))
        for region in w.regions * (2 if scale >= 1 else 1):
            w.go(w.canary(region))
        for region in w.regions * int(os.environ.get("TYPISTS", 0)):
            w.go(w.typist(region))
        for job in w.policy_jobs[: 0 if quiet else 3 if scale >= 1 else 1]:
            w.go(w.policy(job))

    async def end(w, out):
        """Asks every server about every revoked shell once more, and reads the whole audit log."""
        w.stop = True
        if w.stories:
            await asyncio.wait(w.stories, timeout=14)
        slots = asyncio.Semaphore(16)

        async def limited(work):
            async with slots:
                await work

        await asyncio.gather(
            *(
                limited(s.ask(server, "show version"))
                for s in w.dead
                if not s.closed
                for server in w.all
            )
        )
        await asyncio.gather(
            *(limited(w.listing(j["name"], w.R.choice(w.all))) for j in w.good_jobs)
        )
        t0, server = now(), w.R.choice(w.all)
        st, code, pages = await w.pages(server, "/v1/audit", 60, limit=10000)
        records = [r for p in pages for r in p["records"]]
        text = "".join(json.dumps(r) + "\n" for r in records)
        (out / "audit.jsonl").write_text(text)
        words = set(WORD.findall(text))
        w.log(
            "search",
            t0,
            server,
            st=st,
            code=code,
            since=0,
            query={},
            final=True,
            unanswered=sorted({r for p in pages for r in p["unanswered"]}),
            secrets=len(w.secrets),
            leaked=sum(s in words for s in w.secrets),
            **digest(records),
        )
        for task in list(w.tasks):
            task.cancel()
        await sleep(0.2)
        w.file.close()


WORD, UID = re.compile(r"[\w.:~+/=-]{20,}"), re.compile(r"UID(\w+)")


def digest(records):
    """What the checker needs of a search's records."""
    keys = []
    for r in records:
        ok, event = r.get("outcome") == "ok", r["event"]
        if event == "account":
            keys += [
                "a" + uid for uid in UID.findall(r.get("details", "") + r.get("attributes", ""))
            ]
        elif ok and event in ("mint", "redeem"):
            keys.append(event[0] + r["token"].split(":")[1])
        elif ok and event == "sign_in":
            keys.append("s" + r["sign_in"])
        elif ok and event in ("change", "lock_here"):
            keys.append("w" + r.get("request_id", ""))
    times = [r["time"] for r in records]
    return {
        "keys": keys,
        "n": len(records),
        "twice": len(records) - len({(r["server"], r["run"], r["seq"]) for r in records}),
        "unordered": sum(a > b for a, b in zip(times, times[1:])),
    }


def spec(box):
    return {
        k: box[k]
        for k in (
            "name",
            "address",
            "platform",
            "region",
            "secret",
            "groups",
            "no_fallback",
            "disconnect_port",
        )
        if k in box
    }


class Shell:
    """One login request, and the shell that it would open."""

    def __init__(s, w, box, token, rad=False, remote=None, user=None):
        s.w, s.box, s.token, s.rad, s.id, s.user = (
            w,
            box,
            token,
            rad,
            next(w.count),
            user or token["user"],
        )
        s.remote = remote or f"10.{s.id >> 16 & 255}.{s.id >> 8 & 255}.{s.id & 255}"
        s.port, s.session, s.nonce = (
            str(s.id) if rad else f"tty{s.id}",
            w.R.getrandbits(32) | 1,
            w.R.randbytes(16),
        )
        s.asks, s.closed, s.began, s.wall = (
            not rad and box["platform"] in ASKS,
            False,
            now(),
            int(time.time()),
        )
        s.order, s.address = w.mixed(w.by[box["region"]]), box["address"]
        if w.R.random() < 0.04:
            s.order.insert(0, w.R.choice(w.all))
        w.log(
            "shell",
            now(),
            sh=s.id,
            box=box["id"],
            tok=token["id"],
            user=s.user,
            port=s.port,
            remote=s.remote,
            rad=rad,
        )

    def names(s):
        return (
            attribute(1, s.user.encode())
            + attribute(5, struct.pack(">I", s.id))
            + attribute(31, s.remote.encode())
        )

    def body(s, args):
        fields, args = [x.encode() for x in (s.user, s.port, s.remote)], [x.encode() for x in args]
        return bytes([6, 15, 1, 1, *map(len, fields), len(args), *map(len, args)]) + b"".join(
            fields + args
        )

    async def redeem(s, server):
        t0, password, secret = now(), s.token["token"].encode(), s.box["secret"]
        if s.rad:
            res, why, attrs = await radius(
                server,
                s.address,
                secret,
                access_request(secret, s.session >> 8 & 255, s.nonce, password, s.names()),
            )
        else:
            pap = s.box["platform"] in ("nxos", "linux")
            fields = [s.user.encode(), s.port.encode(), s.remote.encode(), password if pap else b""]
            res, why, attrs = await tacacs(
                server,
                s.address,
                secret,
                1,
                bytes([1, 1, 1 + pap, 1, *map(len, fields)]) + b"".join(fields),
                s.session,
                int(pap),
                password,
            )
        s.w.log("redeem", t0, server, sh=s.id, res=res, why=why, attrs=attrs)
        return res

    async def ask(s, server, command):
        t0, words = now(), command.split()
        args = (
            [
                "service=shell",
                "cmd=" + words[0],
                *("cmd-arg=" + x for x in words[1:]),
                "cmd-arg=<cr>",
            ]
            if words
            else ["service=shell", "cmd="]
        )
        res, s.why, attrs = await tacacs(
            server, s.box["address"], s.box["secret"], 2, s.body(args), s.w.R.getrandbits(32)
        )
        s.w.log("ask", t0, server, sh=s.id, cmd=command, res=res, why=s.why, attrs=attrs)
        return res

    async def account(s, server, what, n=0):
        t0, uid, box = now(), f"{s.id}{what}{n}", s.box
        if s.rad:
            rest = (
                s.names()
                + attribute(40, struct.pack(">I", 1 if what == "start" else 2))
                + attribute(44, b"%d" % s.id)
                + attribute(32, b"UID" + uid.encode())
            )
            rest += attribute(25, s.token["id"].encode()) if "disconnect_port" in box else b""
            res, why, _ = await radius(
                server,
                box["address"],
                box["secret"],
                accounting_request(box["secret"], s.id & 255, rest),
            )
        else:
            args = [f"task_id={n if what == 'cmd' else s.id}", "service=shell", "note=UID" + uid]
            args += {
                "cmd": ["cmd=show version <cr>"],
                "start": [f"start_time={s.wall}"],
                "stop": [f"start_time={s.wall}", f"stop_time={s.wall + n}", f"elapsed_time={n}"],
            }[what]
            res, why, _ = await tacacs(
                server,
                box["address"],
                box["secret"],
                3,
                bytes([2 if what == "start" else 4]) + s.body(args),
                s.w.R.getrandbits(32),
            )
        s.w.log("acct", t0, server, sh=s.id, what=what, uid=uid, res=res, why=why)
        return res

    async def failing_over(s, call, *args):
        for server in list(s.order):
            res = await call(server, *args)
            if res in ("PASS", "FAIL"):
                break
            s.order.append(s.order.pop(s.order.index(server)))
        return res

    async def open(s):
        if await s.failing_over(s.redeem) != "PASS":
            return False
        if not s.rad and s.box["platform"] != "linux" and await s.failing_over(s.ask, "") != "PASS":
            return False
        s.began, s.wall = now(), int(time.time())
        s.w.log("opened", now(), sh=s.id)
        await s.failing_over(s.account, "start")
        if s.w.R.random() < 0.05:
            s.w.go(s.w.later(s.w.R.random() * 10, s.account, s.w.R.choice(s.order), "start"))
        return True

    async def close(s):
        if not s.closed:
            s.closed, elapsed = True, int(time.time()) - s.wall
            s.w.log("closed", now(), sh=s.id)
            await s.failing_over(s.account, "stop", elapsed)
            if s.w.R.random() < 0.05:
                s.w.go(
                    s.w.later(
                        s.w.R.random() * 10, s.account, s.w.R.choice(s.order), "stop", elapsed
                    )
                )


class Victim:
    """Opens shells, revokes them in one of many ways, and then tries to bring them back."""

    def __init__(v, w, how, region, crew, box):
        v.w, v.how, v.region, v.crew, v.box, v.job = w, how, region, crew, box, crew["jobs"][0]

    async def play(v):
        w, R, how = v.w, v.w.R, v.how
        v.who = await w.sign_in(v.job, w.mixed(w.by[v.region]))
        v.first = v.who and await w.log_in(v.who, v.box or w.asking_box(v.region))
        if not v.first:
            return
        box, others = v.first.box, []
        if R.random() < 0.4:
            twin = await w.sign_in(v.job, w.mixed(w.by[v.region])) if R.random() < 0.6 else v.who
            others.append(twin and await w.log_in(twin, box, remote=v.first.remote))
        if R.random() < 0.4:
            others.append(await w.log_in(v.who, w.asking_box(R.choice(w.regions))))
        if R.random() < 0.3:
            others.append(await w.log_in(v.who, R.choice(w.good_boxes[v.region][:12]), rad=True))
        if "group" in how or R.random() < 0.2:
            mate = await w.sign_in(v.crew["jobs"][1], w.mixed(w.by[v.region]))
            others.append(mate and await w.log_in(mate, box, remote=v.first.remote))
        v.shells = [v.first] + [s for s in others if s]
        spares = [
            Shell(w, box, t, rad=R.random() < 0.3)
            for t in [await w.mint(v.who, box, w.mixed(w.by[v.region])) for _ in range(2)]
            if t
        ]
        await v.probe(w.all, 1)
        if spares:
            racer = spares.pop()
            for delay in (R.random() * 0.4, R.random() * 10, R.random() * 40):
                w.go(w.later(delay, racer.redeem, R.choice(w.by[v.region] + w.all)))
        await sleep(R.choice((0, 0, 1, 4)))
        done = await v.strike()
        if done["outcome"] != "saved":
            await sleep(4)
            await v.probe(w.all)
            if done["outcome"] == "unknown":
                return False
            await asyncio.gather(*(s.close() for s in v.shells))
            return
        for _ in range(6):
            for server in w.by[v.region] + [R.choice(w.all)]:
                w.go(v.first.ask(server, "show version"))
            await sleep(0.335)
        w.go(v.probe(w.all))
        w.dead += [s for s in v.shells if s.asks]
        w.dead_sign_ins += [] if v.box or how == "token" else [v.who]
        w.go(w.later(R.random() * 30, v.first.redeem, R.choice(w.all)))
        for spare in spares:
            for delay in (0, R.random() * 30):
                w.go(w.later(delay, spare.redeem, R.choice(w.by[v.region])))
        w.go(w.later(R.random() * 4, w.listing, v.job["name"], R.choice(w.all)))
        if "lock" in how or "local" in how or how in ("key", "device_group"):
            for _ in range(2):
                await v.revive(once=True)
                await sleep(R.random() * 3)
            if not await v.release(done):
                return False
            await sleep(2.1)
        if R.random() < 0.5 and not done.get("bearer"):
            if how == "group_relock":
                return await v.relock(done)
            w.go(w.attempt(done, R.choice(done["servers"])))
        if how == "logout_revoke":
            await w.marks("revoke", [{"sign_in": v.who["id"]}], insist=True)
            await sleep(2.05)
        for _ in range(2):
            if not w.stop:
                await v.revive()
                await sleep(R.random() * 8)
        if R.random() < 0.6 and not w.stop:
            await asyncio.gather(*(s.close() for s in v.shells))
            await sleep(R.random() * 2)
            who = await w.sign_in(v.job, w.mixed(w.by[box["region"]]))
            again = who and await w.log_in(who, box, remote=v.first.remote)
            if again:
                await again.failing_over(again.ask, "show version")
                await again.close()
        await w.listing(v.job["name"], R.choice(w.all))

    async def probe(v, servers, patience=5):
        await asyncio.wait(
            [
                v.w.go(s.ask(server, "show version"))
                for s in v.shells
                if s.asks and not s.closed
                for server in servers
            ]
            or [v.w.go(sleep(0))],
            timeout=patience,
        )

    async def strike(v):
        w, how, box, name = v.w, v.how, v.first.box, v.job["name"]
        crew = [{"principal": j["name"]} for j in v.crew["jobs"]]
        v.subjects = (
            crew
            if how in ("group", "group_lock", "group_relock", "local_group")
            else [{"device": box["name"]}]
            if v.box
            else [{"principal": name}]
        )
        meaning = lambda kind: [
            {"kind": kind, **({"box": box["id"]} if "device" in s else s)} for s in v.subjects
        ]
        asked = (
            [{"group": v.crew["name"]}]
            if v.subjects is crew
            else [{"device_group": "rack-" + box["id"]}]
            if how == "device_group"
            else v.subjects
        )
        if how == "token":
            return await w.marks(
                "revoke",
                [{"token": s.token["id"]} for s in v.shells if s is v.first or w.R.random() < 0.5],
                how=how,
            )
        if how == "sign_in":
            return await w.marks("revoke", [{"sign_in": v.who["id"]}], how=how)
        if how.startswith("logout"):
            return await w.marks(
                "logout", [{"sign_in": v.who["id"]}], bearer=v.who["bearer"], how=how
            )
        if how == "key":
            st, me = await w.R.choice(w.by[v.region]).http("/v1/whoami", None, v.who["bearer"])
            asked = v.subjects = [{"key": me["key"]}] if st == 200 else v.subjects
            return await w.marks("lock", asked, [{"kind": "lock", "principal": name}], how=how)
        if how.startswith("local"):
            bearer, v.warden = w.R.choice((w.root["key"], None)), None
            if how == "local_held":
                v.warden = w.wardens.popleft()
                author = await w.sign_in(v.warden, w.mixed(w.by[v.region]))
                if not author:
                    return {"outcome": "refused"}
                bearer = author["bearer"]
                await w.marks(
                    "revoke",
                    [{"principal": v.warden["name"]}],
                    servers=[s for s in w.all if s.region != v.region],
                )
            effects = [
                {**e, "region": v.region, "held": how == "local_held"} for e in meaning("local")
            ]
            return await w.write(
                "/v1/local-marks",
                {"marks": [{"kind": "lock", "reason": "check", **s} for s in asked]},
                effects,
                w.by[v.region],
                bearer=bearer,
                how=how,
            )
        if how in ("rename", "move", "readd", "readdress"):
            return await v.edit(box)
        kind = "lock" if "lock" in how or how == "device_group" else "revoke"
        return await w.marks(kind, asked, meaning(kind), how=how)

    async def edit(v, box):
        w, how, n = v.w, v.how, next(v.w.spare)
        after = {
            **box,
            **{
                "rename": {"name": f"{box['id']}-r{n}"},
                "move": {"region": w.R.choice([r for r in w.regions if r != box["region"]])},
                "readdress": {"address": f"127.77.{n >> 8}.{n & 255}"},
                "readd": {},
            }[how],
        }
        effect = lambda kind: [
            {
                "kind": kind,
                "box": box["id"],
                "region": after["region"],
                "name": after["name"],
                "how": how,
            }
        ]
        if how != "readdress" and w.R.random() < 0.3:
            await w.marks("revoke", [{"token": v.first.token["id"]}])
        if how == "readd":
            done = await w.write(
                "/v1/changes", {"remove": {"devices": [box["name"]]}}, effect("edit"), how=how
            )
            if done["outcome"] != "saved":
                return done
            await sleep(w.R.random() * 3)
        body = {
            "devices": [spec(after)],
            **({"remove": {"devices": [box["name"]]}} if how == "rename" else {}),
        }
        done = await w.write(
            "/v1/changes",
            body,
            effect("readdress" if how == "readdress" else "edit"),
            insist=how == "readd",
            how=how,
        )
        if done["outcome"] == "saved":
            box.update(after)
            if how == "readdress":
                await sleep(2.1)
                await v.probe(w.all)
                return await w.marks(
                    "revoke", [{"token": v.first.token["id"]}], insist=True, how=how
                )
        return done

    async def release(v, done):
        w = v.w
        for subject in v.subjects:
            lock = done.get("index")
            for tries in range(400):
                if lock or w.stop:
                    break
                found = await w.locks(subject, w.R.choice(w.all)) or []
                lock = next(
                    (
                        x["index"]
                        for x in found
                        if x["cause"] == "operator"
                        or v.how == "local_held"
                        and not w.cut
                        and tries > 8
                    ),
                    None,
                )
                await sleep(0 if lock else 1)
                if tries % 4 == 0:
                    w.go(v.probe(w.by[v.region]))
                    w.go(v.revive(once=True))
            if not lock:
                return False
            meant = (
                {"box": v.first.box["id"]}
                if "device" in subject
                else {"principal": subject.get("principal", v.job["name"])}
            )
            lifted = await w.marks(
                "unlock",
                [{**subject, "lock": lock}],
                [{"kind": "unlock", **meant, "undoes": done["rid"]}],
                insist=True,
            )
            if lifted["outcome"] != "saved":
                return False
        if getattr(v, "warden", None):
            w.wardens.append(v.warden)
        return True

    async def relock(v, done):
        """The group loses a member, and then a copy of its lock arrives."""
        w, leaver = v.w, v.crew["jobs"][1]
        await w.write(
            "/v1/changes",
            {"principals": [{"name": leaver["name"], "kind": "job", "groups": [leaver["role"]]}]},
            [],
            insist=True,
        )
        await w.attempt(done, w.R.choice(w.all))
        return False

    async def revive(v, once=False):
        w, old = v.w, v.first
        twin = next(
            (
                s
                for s in v.shells[1:]
                if s.box is old.box and s.remote == old.remote and not s.closed
            ),
            None,
        )
        servers = w.by[old.box["region"]]
        if twin and not once and w.R.random() < 0.5:
            await twin.close()
            await v.probe(servers)
        who = await w.sign_in(v.job, w.mixed(servers))
        for user in w.mixed([None, old.user])[: 1 if once else 2] if who else ():
            fresh = await w.log_in(
                who,
                old.box,
                w.R.choice((None, None, w.R.choice(w.regions))),
                remote=old.remote,
                user=user,
            )
            if fresh:
                await fresh.failing_over(fresh.ask, "show version")
            await v.probe(servers + [w.R.choice(w.all)], 2)
            if fresh:
                await sleep(w.R.random() * 2)
                await fresh.close()
