"""Stories about the directory's state. Each saves something, and then logs `claim` lines: answers that are owed once that change is due.

check.py works out each deadline from the faults, so nothing is judged here.
"""

import asyncio
import collections
import itertools
import os
import struct

from load import now, sleep
from wire import access_request, attribute, radius, tacacs


SECRET = "a-secret-for-the-claims-"
NOTHING = [{"kind": "none", "held": True}]
UNDECIDED = ("no_lease", "no_store", "overloaded", "internal", "stale")


class Claims:
    def __init__(c, w):
        c.w, c.R, c.probes, c.boxes, c.jobs = w, w.R, [], collections.defaultdict(list), []

    async def set_up(c):
        w = c.w
        for _ in range(len(w.crews) - 70):
            c.jobs += w.crews.pop()["jobs"]
        for n in range(240):
            region = w.regions[n % 3]
            c.boxes[region].append(
                {
                    "name": f"story-c{n}",
                    "address": f"127.80.0.{n + 1}",
                    "platform": "eos",
                    "region": region,
                    "secret": SECRET + "0",
                }
            )
        done = await w.write("/v1/changes", {"devices": sum(c.boxes.values(), [])}, [], insist=True)
        assert done["outcome"] == "saved"

    def begin(c, quiet):
        w = c.w
        w.go(w.every(0.05 if quiet else 0.5, c.for_good))
        w.go(w.every(0.05 if quiet else 0.2, c.local_beside_edits))
        w.go(w.every(12, c.probe))
        if not quiet:
            w.go(c.secrets(c.R.choice(w.regions)))
        if "LARGE" in os.environ:
            w.go(c.large())

    def claim(c, rule, saved, t0, server, holds, note="", **more):
        c.w.log("claim", t0, server, rule=rule, saved=saved, holds=bool(holds), note=note, **more)

    async def token(c, job, box):
        for server in c.w.mixed(c.w.by[box["region"]]):
            st, who = await server.http("/v1/sign-ins", {"key": job["key"]}, limit=3)
            if st == 200:
                st, token = await server.http(
                    "/v1/tokens", {"device": box["name"]}, who["credential"], 3
                )
                if st == 200:
                    return token

    async def shell(c, job, box):
        """Gives what asks a server about a new shell's command."""
        token = await c.token(job, box)
        if not token:
            return None
        names = [x.encode() for x in (token["user"], "tty1", "10.9.9.9")]

        async def ask(server, args=(b"service=shell", b"cmd=show", b"cmd-arg=version")):
            head = bytes([6, 15, 1, 1, *map(len, names), len(args), *map(len, args)])
            body = head + b"".join([*names, *args])
            return await tacacs(server, box["address"], box["secret"], 2, body, c.R.getrandbits(32))

        fields, server = names + [token["token"].encode()], c.R.choice(c.w.by[box["region"]])
        body = bytes([1, 1, 2, 1, *map(len, fields)]) + b"".join(fields)
        got = await tacacs(server, box["address"], box["secret"], 1, body, c.R.getrandbits(32), 1)
        if got[0] == "PASS" and (await ask(server, (b"service=shell", b"cmd=")))[0] == "PASS":
            return ask

    async def probe(c):
        if c.probes:
            at = max(0, len(c.probes) - 1 - int(c.R.expovariate(0.3)))
            await (c.probes[at] if c.R.random() < 0.5 else c.R.choice(c.probes))(
                c.R.choice(c.w.all)
            )

    def watch(c, rule, job, box, ask, on_box, local=None):
        saved = now()

        async def one(server):
            t0 = now()
            if c.R.random() < 0.5:
                res, why, _ = await ask(server)
                note = f"{job['name']} {box['name']} {res} {why}"
                c.claim(rule + ": command", saved, t0, server, res != "PASS", note, local=local)
            elif on_box:
                who = await c.w.kept(c.w.good_jobs[0], server.region)
                t0 = now()
                if who and (not local or server.region == local):
                    body = {"device": box["name"]}
                    st, _ = await server.http("/v1/tokens", body, who["bearer"], 4)
                    c.claim(rule + ": mint", saved, t0, server, st != 200, box["name"], local=local)
            elif not local or server.region == local:
                st, _ = await server.http("/v1/sign-ins", {"key": job["key"]}, limit=4)
                c.claim(rule + ": sign-in", saved, t0, server, st != 200, job["name"], local=local)

        c.probes.append(one)

    async def for_good(c):
        """A lock, a removal or a key's revocation that nobody undoes. It must outlast a restore too."""
        w, region = c.w, c.R.choice(c.w.regions)
        if not c.jobs or not c.boxes[region]:
            return
        job, box = c.jobs.pop(), c.boxes[region].pop()
        ask = await c.shell(job, box)
        if not ask:
            return
        how = c.R.choice(("lock", "device lock", "removal", "device removal", "key"))
        if how == "key":
            server = c.R.choice(w.all)
            _, who = await server.http("/v1/sign-ins", {"key": job["key"]}, limit=3)
            _, me = await server.http("/v1/whoami", None, who.get("credential"), 3)
            if "key" not in me:
                return
            done = await w.marks("revoke", [{"key": me["key"]}], NOTHING)
        elif "lock" in how:
            subject = {"device": box["name"]} if "device" in how else {"principal": job["name"]}
            done = await w.marks("lock", [subject], NOTHING)
        else:
            gone = {"devices": [box["name"]]} if "device" in how else {"principals": [job["name"]]}
            done = await w.write("/v1/changes", {"remove": gone}, [])
        if done["outcome"] == "saved":
            c.watch(f"P5 a {how} lasts", job, box, ask, "device" in how)

    async def local_beside_edits(c):
        """One request locks a job and a box locally, while the box is renamed or a third subject removed elsewhere."""
        w = c.w
        region = c.R.choice(sorted(w.cut) or w.regions)
        if len(c.jobs) < 3 or len(c.boxes[region]) < 2:
            return
        (job, other, third), boxes = [c.jobs.pop() for _ in range(3)], c.boxes[region]
        free, box = boxes.pop(), boxes.pop()
        asks = [await c.shell(job, free), await c.shell(other, box)]
        if not all(asks):
            return
        subjects = [
            {"principal": job["name"]},
            {"device": box["name"]},
            {"principal": third["name"]},
        ]
        renamed, outside = {**box, "name": box["name"] + "-r"}, [
            s for s in w.all if s.region != region
        ]
        edit = c.R.choice(
            (
                {"remove": {"principals": [third["name"]]}},
                {"devices": [renamed], "remove": {"devices": [box["name"]]}},
            )
        )
        if region in w.cut:
            await w.write("/v1/changes", edit, [], outside)
        done = await w.write(
            "/v1/local-marks",
            {"marks": [{"kind": "lock", "reason": "check", **s} for s in subjects]},
            NOTHING,
            w.by[region],
            bearer=w.root["key"],
        )
        if done["outcome"] == "saved":
            c.watch("P15 a local lock lasts", job, free, asks[0], False, region)
            c.watch("P15 a device's local lock lasts", other, box, asks[1], True, region)
            c.watch("P15 it follows a rename", other, renamed, asks[1], True, region)

    async def secrets(c, region):
        """A replaced secret gets no yes, from a server that wakes either (K3)."""
        w, box, job = c.w, c.boxes[region].pop(), c.jobs.pop()
        for version in itertools.count(1):
            tokens = [await c.token(job, box) for _ in w.all]
            old, box = box["secret"], {**box, "secret": SECRET + str(version)}
            done = await w.write("/v1/changes", {"devices": [box]}, [], insist=True)
            if w.stop or done["outcome"] != "saved":
                return
            saved = now()
            await sleep(2.05)

            async def one(server, token):
                t0, names = now(), attribute(1, token["user"].encode())
                names += attribute(5, struct.pack(">I", c.R.getrandbits(20)))
                packet = access_request(old, 1, c.R.randbytes(16), token["token"].encode(), names)
                res, _, _ = await radius(server, box["address"], old, packet, 10)
                c.claim("DEV-4 a replaced secret gets no yes", saved, t0, server, res != "PASS")

            for server, token in zip(w.all, tokens):
                if token:
                    w.go(one(server, token))
            await sleep(2)

    async def large(c):
        """A change that is staged in chunks is seen whole or not at all, and never goes back."""
        w, newest = c.w, [0, 0]

        async def look():
            server, (version, saved) = c.R.choice(w.all), newest
            t0, bearer, seen = now(), await w.admin(server), []
            path = "/v1/devices?snapshot=new&after=zz"
            while True:
                st, page = await server.http(path, None, bearer, 5)
                if st != 200:
                    return
                seen += [int(r["groups"][0].split("-")[-1]) for r in page["records"]]
                if "next" not in page:
                    break
                path = f"/v1/devices?snapshot={page['snapshot']}&after={page['next']}"
            whole = len(seen) in (0, 1500) and len(set(seen)) <= 1
            note = str(collections.Counter(seen))
            c.claim("CORE-5 a large change is seen whole", 0, t0, server, whole, note)
            if version:
                c.claim(
                    "CORE-5 a saved one is seen",
                    saved,
                    t0,
                    server,
                    min(seen or [0]) >= version,
                    note,
                )

        w.go(w.every(0.5, look))
        for version in itertools.count(1):
            await sleep(c.R.uniform(10, 30))
            devices = [
                {
                    "name": f"zz-{n:04}",
                    "address": f"127.81.{n >> 8}.{n & 255}",
                    "platform": "ios",
                    "region": w.regions[n % 3],
                    "secret": SECRET,
                    "groups": [f"{'g' * 50}{k}-{version}" for k in range(3)],
                }
                for n in range(1500)
            ]
            done = await w.write("/v1/changes", {"devices": devices}, [], how="large")
            if w.stop or done["outcome"] == "unknown":
                return
            if done["outcome"] == "saved":
                newest[:] = version, now()

    async def end(c):
        w = c.w
        for probe in c.probes:
            await asyncio.gather(*(probe(server) for server in w.all * 2))
        t0, server = now(), c.R.choice(w.all)
        st, reply = await server.http("/v1/local-locks", None, w.root["key"])
        pending = [x for x in reply.get("locks", []) if x["state"] == "pending"]
        await sleep(4 if pending else 0)
        st, reply = await server.http("/v1/local-locks", None, w.root["key"])
        stuck = [x for x in reply.get("locks", []) if x in pending]
        c.claim(
            "P15 no local lock stays pending",
            0,
            t0,
            server,
            st == 200 and not stuck,
            f"{st} {stuck}",
        )
