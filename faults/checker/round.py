#!/usr/bin/env python3
"""One round: starts a lab, runs load and faults, and records both. Run it from the project's root.
usage: round.py OUT PLAN SEED [SECONDS [SESSIONS_A_SECOND]]     PLAN is one of calm, single, cuts, short, grow, mixed"""

import asyncio
import gc
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from claims import Claims
from load import World, now, sleep
from sleepers import Sleepers
from stories import Stories


LONG = {"ceiling": 14400, "token": 60, "login": 28800, "sign_in": 43200}
SHORT = {"ceiling": 15, "token": 15, "login": 30, "sign_in": 50}

# The checkout of an earlier release, with its build. It then founds the lab.
EARLIER = os.environ.get("EARLIER") and str(Path(os.environ["EARLIER"]).resolve())


def read_tree(folder):
    found = {}
    for path in Path(folder).rglob("*"):
        try:
            found[path.relative_to(folder)] = path.read_bytes()
        except OSError:
            pass
    return found


def write_tree(folder, files):
    shutil.rmtree(folder, ignore_errors=True)
    Path(folder).mkdir()
    for name, content in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_bytes(content)


def ballast(regions):
    """Idle devices, which give a growth more steps."""
    return [
        {
            "name": f"idle-{n}",
            "address": f"127.82.{n >> 8}.{n & 255}",
            "platform": "ios",
            "region": regions[n % 3],
            "secret": "a-secret-for-the-idle-boxes",
        }
        for n in range(18000)
    ]


class Nemesis:
    """Each fault is two lines of the record: `fault` spans the command that causes it, and `mended` the one that undoes it. `well` follows."""

    def __init__(n, w, seed):
        n.w, n.R, n.busy, n.copies, n.number = w, random.Random(f"faults {seed}"), set(), {}, 0

    async def lab(n, *args):
        child = await asyncio.create_subprocess_exec(
            "./latchkey",
            "lab",
            *map(str, args),
            "--dir",
            n.w.lab,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        said = (await child.communicate())[0]
        if child.returncode:
            n.w.log("bug", now(), what=f"lab {args}: {said.decode()[-300:]}")
            print("lab", args, said.decode()[-300:])

    def signal(n, name, number):
        os.kill(
            json.loads((n.w.lab / "control" / f"{name}.pid.json").read_text())["number"], number
        )

    async def picture(n, region=None):
        for server in n.w.mixed(
            n.w.by[region] if region else [s for s in n.w.all if s.region not in n.w.cut]
        ):
            st, reply = await server.http("/v1/cluster", None, await n.w.admin(server), 4)
            if st == 200:
                return {p["id"]: p for r in reply["regions"] for p in r["processes"]}
        return {}

    async def until_well(n, names):
        servers = [name for name in names if "-server-" in name]
        if 0 < len(servers) < len(names):
            return await n.until_well(servers) and await n.until_well(sorted({*names} - {*servers}))
        for _ in range(90):
            if all("-server-" in name for name in names):
                good = all(
                    [
                        (await s.http("/readyz", limit=1))[0] == 200
                        or s.region in n.w.cut
                        and (await s.http("/healthz", limit=1))[0] == 200
                        for s in n.w.all
                        if s.id in names
                    ]
                )
            else:
                seen = [(await n.picture(name.split("-")[0])).get(name, {}) for name in names]
                good = all(
                    p.get("state") in ("leader", "follower")
                    and not p.get("copies", {}).get("refilling")
                    and not p.get("copies", {}).get("owed", 0) > 500
                    for p in seen
                )
            if good:
                return True
            await sleep(0.7)

    async def fault(n, do, targets, begin, undo, seconds, **notes):
        n.number += 1
        number, t0 = n.number, now()
        await begin()
        n.w.log("fault", t0, n=number, do=do, targets=targets, **notes)
        print(f"{now() - n.start:6.1f} {do} {targets} {notes}", flush=True)
        await (sleep(seconds) if isinstance(seconds, (int, float)) else seconds())
        t0 = now()
        await undo()
        n.w.log("mended", t0, n=number)
        well = do in ("cut", "link") or await n.until_well(targets)
        n.w.log("well", now(), n=number, well=bool(well))
        return well

    async def copy_disks(n):
        while True:
            for region in n.w.facts["regions"]:
                for server in region["servers"]:
                    n.copies.setdefault(server["id"], []).append(
                        read_tree(n.w.lab / server["id"] / "snapshots")
                    )
            await sleep(25)

    async def member(n, region=None, role=None, kinds=None):
        R = n.R
        region, role = (
            region or R.choice(n.w.regions),
            role or R.choices(("store", "directory", "server"), (6, 2, 2))[0],
        )
        seen = await n.picture(region if role != "directory" else None)
        among = [
            p
            for p in seen.values()
            if p["role"] == role and (role == "directory" or p["id"].startswith(region))
        ]
        leaders = [p for p in among if p["state"] == "leader"]
        if not among:
            return await sleep(1)
        chosen = R.choice(leaders if leaders and R.random() < 0.65 else among)
        name = chosen["id"]
        group = "directory" if role == "directory" else name.split("-")[0] + role
        do = R.choice(
            kinds
            or (
                ("kill", "kill", "pause", "isolate", "slow", "starve", "destroy")
                if role == "server"
                else (
                    "kill",
                    "reboot",
                    "pause",
                    "isolate",
                    "isolate",
                    "slow",
                    "hang",
                    "starve",
                    "wipe",
                    "rollback",
                    "destroy",
                )
            )
        )
        # At most one machine of a region loses its audit files at a time, and at most one member of a group is bad.
        claims = {group} | (
            {name.split("-")[0] + "store", name.split("-")[0] + "server"}
            if do == "destroy"
            else set()
        )
        if claims & n.busy:
            return await sleep(1)
        n.busy |= claims
        folder, seconds, notes, lab = (
            n.w.lab / name,
            R.uniform(3, 9),
            {"was": chosen["state"]},
            n.lab,
        )
        reboot = (
            ["--reboot"]
            if role == "store"
            and (do in ("reboot", "destroy") or do in ("wipe", "rollback") and R.random() < 0.6)
            else []
        )
        old = {}
        if do == "rollback":
            n.signal(name, signal.SIGSTOP)
            old = read_tree(folder / "data")
            n.signal(name, signal.SIGCONT)
            await sleep(4)

        async def down():
            await lab("kill", name, *reboot)
            if do in ("wipe", "rollback"):
                write_tree(folder / "data", old)
            for part in ("data", "audit", "snapshots") if do == "destroy" else ():
                if (folder / part).exists():
                    write_tree(folder / part, {})

        async def signalled(number):
            n.signal(name, number)

        if do == "pause":
            begin, undo, seconds = (
                lambda: signalled(signal.SIGSTOP),
                lambda: signalled(signal.SIGCONT),
                R.choice((0.5, 1.5, seconds, seconds)),
            )
        elif do in ("isolate", "slow", "hang", "starve"):
            how = {
                "isolate": [
                    "isolate",
                    name,
                    "--from",
                    R.choice(("servers", "peers", "all") if role != "server" else ("all",)),
                ]
                + R.choice(([], ["--one-way"])),
                "slow": ["slow-disk", name, "--sync-ms", R.choice((60, 150, 400, 1500))],
                "hang": ["slow-disk", name, "--sync-ms", -1],
                "starve": ["starve", name, "--cpu-share", R.choice((0.01, 0.03, 0.1))],
            }[do]
            begin, undo, notes["how"] = (
                lambda: lab(*how),
                lambda: lab("mend", name),
                " ".join(map(str, how[2:])),
            )
        else:
            begin, undo, seconds = down, lambda: lab("start", name), R.choice((0, 2, seconds))
        if await n.fault(do, [name], begin, undo, seconds, **notes):
            await sleep(4 if do == "destroy" else 0)
            n.busy -= claims

    async def storm(n, region):
        names = [s.id for s in n.w.by[region]]
        if region + "server" in n.busy:
            return
        n.busy.add(region + "server")
        harms = {name: n.R.choice(("delete", "replay", "replay", "flip", "keep")) for name in names}

        async def down():
            await n.lab("kill", *names)
            for name, harm in harms.items():
                folder = n.w.lab / name / "snapshots"
                files = (
                    {}
                    if harm == "delete"
                    else n.R.choice(n.copies[name])
                    if harm == "replay"
                    else read_tree(folder)
                )
                write_tree(
                    folder,
                    {
                        k: v[: len(v) // 2] + bytes([v[len(v) // 2] ^ 1]) + v[len(v) // 2 + 1 :]
                        if harm == "flip" and v
                        else v
                        for k, v in files.items()
                    },
                )

        await n.fault("storm", names, down, lambda: n.lab("start", *names), 0, harms=harms)
        n.busy.discard(region + "server")

    async def cut(n, seconds, inside=None, region=None):
        region = region or n.R.choice(n.w.regions)
        if "wan" in n.busy:
            return await sleep(1)
        n.busy.add("wan")

        async def begin():
            await n.lab("cut", region)
            n.w.cut.add(region)

        async def undo():
            await n.lab("heal", region)
            n.w.cut.discard(region)

        async def meanwhile():
            await asyncio.gather(sleep(seconds), *([inside(region)] if inside else []))

        await n.fault("cut", [region], begin, undo, meanwhile)
        n.busy.discard("wan")

    async def link(n):
        (a, b), one_way = n.R.sample(n.w.regions, 2), n.R.choice(([], ["--one-way"]))
        if "wan" in n.busy:
            return await sleep(1)
        n.busy.add("wan")
        await n.fault(
            "link",
            [a, b],
            lambda: n.lab("cut", a, "--peer", b, *one_way),
            lambda: n.lab("heal", a, "--peer", b),
            n.R.uniform(6, 18),
            one_way=bool(one_way),
        )
        n.busy.discard("wan")

    async def power(n):
        """A whole region loses power."""
        region = n.R.choice(n.w.regions)
        if n.busy:
            return await sleep(1)
        claims = {"wan", "directory", region + "store", region + "server"}
        n.busy |= claims
        facts = next(
            r
            for r in json.loads((n.w.lab / "lab.json").read_text())["regions"]
            if r["name"] == region
        )
        members = [facts["directory"]["id"]] + [s["id"] for s in facts["stores"]]
        names = members + [s["id"] for s in facts["servers"]]
        n.number += 1
        number, t0 = n.number, now()
        await n.lab("kill", *names, "--reboot")
        n.w.log("fault", t0, n=number, do="power", targets=names)
        print(f"{now() - n.start:6.1f} power {region}", flush=True)
        await sleep(n.R.uniform(0, 4))
        t0 = now()
        await n.lab("start", *names)
        n.w.log("mended", t0, n=number)
        well = await n.until_well(names[len(members) :]) and await n.until_well(members)
        n.w.log("well", now(), n=number, well=bool(well))
        n.busy -= claims

    async def inside_a_cut(n, region):
        what = n.R.choice(("storm", "storm", "flood", "member", "both", "witness"))
        await sleep(n.R.uniform(4, 9))
        if what in ("flood", "both"):
            n.w.go(n.w.flood(region, 20000))
            await sleep(12)
        if what in ("storm", "both"):
            await n.storm(region)
        if what in ("member", "witness"):
            await n.member(region, "store", ("kill", "pause", "isolate", "hang", "wipe", "reboot"))

    async def grow(n):
        for region, shards in zip(n.R.sample(n.w.regions, 2), (2, 2)):
            await sleep(n.R.uniform(12, 25))
            t0 = now()
            print(f"{now() - n.start:6.1f} grow {region}", flush=True)
            await n.lab("grow", region, "--shards", shards)
            n.w.log("grew", t0, region=region, shards=shards)
            print(f"{now() - n.start:6.1f} grown", flush=True)

    async def grow_and_kill(n):
        """Kills or pauses the leaders of both ends of a move, and of the directory, while it is under way."""
        for region, shards in zip(n.R.sample(n.w.regions, 2), (2, 2)):
            await sleep(n.R.uniform(5, 10))
            t0, growing = now(), asyncio.ensure_future(n.lab("grow", region, "--shards", shards))
            while not growing.done():
                server = n.R.choice(n.w.by[region])
                st, reply = await server.http("/v1/cluster", None, await n.w.admin(server), 4)
                mine = next((r for r in reply.get("regions", []) if r["name"] == region), {})
                if "growth" not in mine:
                    await sleep(0.2)
                    continue
                group = n.R.choice(
                    ("-store-0-", "-store-1-", "-store-0-", "-store-1-", "directory")
                )
                leaders = [
                    p["id"]
                    for r in reply["regions"]
                    for p in r["processes"]
                    if p.get("state") == "leader"
                    and group in p["id"]
                    and (r is mine or group == "directory")
                ]
                print(mine["growth"], flush=True)
                for name in leaders[:1]:
                    do = n.R.choice(("kill", "pause", "pause", "isolate"))
                    begin, undo = {
                        "kill": (("kill", name), ("start", name)),
                        "pause": (("pause", name), ("resume", name)),
                        "isolate": (("isolate", name, "--from", "all"), ("mend", name)),
                    }[do]
                    await n.fault(
                        do,
                        [name],
                        lambda: n.lab(*begin),
                        lambda: n.lab(*undo),
                        n.R.uniform(1, 3),
                        was="leader",
                    )
                await sleep(n.R.uniform(0, 1))
            n.w.log("grew", t0, region=region, shards=shards)
            print(f"{now() - n.start:6.1f} grown", flush=True)

    async def grow_under_fire(n, region):
        """While devices move, the leaders of both ends and of the directory are killed or paused, each again once it is back."""
        growing = asyncio.ensure_future(n.grow_one(region))

        async def harry(group):
            while not growing.done():
                server = n.R.choice(n.w.by[region])
                _, reply = await server.http("/v1/cluster", None, await n.w.admin(server), 4)
                mine = next((r for r in reply.get("regions", []) if r["name"] == region), {})
                leaders = [
                    p["id"]
                    for r in reply.get("regions", [])
                    for p in r["processes"]
                    if p.get("state") == "leader" and group in p["id"]
                ]
                await sleep(n.R.uniform(0.3, 1.5))
                if not leaders or not mine.get("growth", {}).get("steps_done"):
                    continue
                name, do = leaders[0], n.R.choice(("kill", "kill", "pause"))

                async def signalled(number):
                    n.signal(name, number)

                await n.fault(
                    do,
                    [name],
                    lambda: signalled(signal.SIGKILL if do == "kill" else signal.SIGSTOP),
                    lambda: n.lab("start", name) if do == "kill" else signalled(signal.SIGCONT),
                    n.R.uniform(1, 3),
                    was="leader",
                    step=mine["growth"]["steps_done"],
                )

        await asyncio.gather(*map(harry, (f"{region}-store-0-", f"{region}-store-1-", "directory")))

    async def grow_in_cuts(n, region, until):
        """The growing region is cut off in the middle of its move, and has faults inside each cut."""
        growing = asyncio.ensure_future(n.grow_one(region))
        while not growing.done():
            server = n.R.choice(n.w.by[region])
            _, reply = await server.http("/v1/cluster", None, await n.w.admin(server), 4)
            if any(r.get("growth", {}).get("steps_done") for r in reply.get("regions", [])):
                break
            await sleep(0.3)

        async def inside(_):
            await sleep(4)
            await n.storm(region)
            await n.member(region, "store", ("kill", "pause", "wipe", "rollback", "reboot"))

        await n.loop(until, lambda: n.cut(15, inside, region), (3, 5))
        await growing

    async def cli(n, *args):
        child = await asyncio.create_subprocess_exec(
            "./latchkey", *map(str, args), stdout=subprocess.PIPE, stderr=subprocess.STDOUT
        )
        said = (await child.communicate())[0].decode()
        n.w.log(
            "cli", now(), args=[str(a) for a in args], status=child.returncode, said=said[-3000:]
        )
        print(f"{now() - n.start:6.1f} {args[0]}: {child.returncode} {said[-900:]}", flush=True)
        return child.returncode

    def processes(n, region):
        facts = json.loads((n.w.lab / "lab.json").read_text())["regions"]
        it = next(r for r in facts if r["name"] == region)
        return [p["id"] for p in [it["directory"], *it["stores"], *it["servers"]]]

    async def restore(n, blind=None, before=None, fresh=True):
        """Loses all three directory disks, and follows the runbook. With `blind`, one region is cut off
        first, and the restore runs `outside` it or `inside` it."""
        w, region = n.w, n.R.choice(n.w.regions)
        backup, out, members = (
            w.lab / "backup",
            w.lab / "restored",
            [r + "-directory" for r in w.regions],
        )
        while n.busy & {"wan", "directory"}:
            await sleep(0.1)
        n.busy |= {"directory", "wan"}
        if fresh:
            await n.cli("backup", backup, "--lab", w.lab)

        async def lose(_=None):
            await sleep(n.R.uniform(4, 10))
            others = [r for r in w.regions if r != region]
            await (before(others[0]) if before else sleep(0))
            hit = others if blind else w.regions
            numbers, t0 = range(n.number + 1, n.number + 1 + len(hit)), now()
            n.number += len(hit)
            await n.lab("kill", *members, "--reboot")
            for number, each in zip(numbers, hit):
                w.log("fault", t0, n=number, do="cut", targets=[each], how="directory lost")
            w.cut |= set(hit)
            for each in members:
                shutil.rmtree(w.lab / each / "data")
            shutil.rmtree(out, ignore_errors=True)
            at = others[0] if blind == "outside" else region
            config = w.lab / f"{at}-server-0" / "config.yaml"
            assert not await n.cli("restore", backup, "--config", config, "--out", out)
            for each in members:
                shutil.copytree(out / each / "data", w.lab / each / "data")
            t0, old = now(), (await w.by[others[0]][0].http("/v1/status"))[1].get("mark_index", 0)
            w.era += 1
            await n.lab("start", *members)
            began, waiting = None, set(hit)
            while waiting and now() < t0 + 90:
                for server in w.all:
                    st, it = await server.http("/v1/status", limit=0.5)
                    if it.get("state") == "current" and it["mark_index"] >> 30 > old >> 30:
                        began = began or now()
                        waiting.discard(server.region)
                await sleep(0.1)
            w.log("era", t0, began=began, cut=region if blind else None)
            print(f"{now() - n.start:6.1f} new era after {now() - t0:.1f} s {waiting}", flush=True)
            for number in numbers:
                w.log("mended", t0, n=number)
                w.log("well", now(), n=number, well=not waiting)
            w.cut -= set(hit)
            await sleep(n.R.uniform(3, 10))

        if blind:
            n.busy.discard("wan")
            await n.cut(1, lose, region)
        else:
            await lose()
        n.busy -= {"directory", "wan"}

    async def rewind(n, cut=False):
        """A whole region goes back to a copy of its disks (K4)."""
        region = n.R.choice(n.w.regions)
        names = n.processes(region)

        async def signalled(number):
            for name in names:
                n.signal(name, number)

        async def copy():
            old.update({name: read_tree(n.w.lab / name / "data") for name in names})

        old = {}
        await n.fault(
            "pause",
            names[:-2],
            lambda: signalled(signal.SIGSTOP),
            lambda: signalled(signal.SIGCONT),
            copy,
        )
        await sleep(n.R.uniform(5, 12))

        async def down():
            await n.lab("kill", *names, "--reboot")
            for name in names[:-2]:
                write_tree(n.w.lab / name / "data", old[name])

        await n.fault("power", names, down, lambda: n.lab("start", *names), 0, how="rewind")

    async def flap(n):
        """Links of several pairs go down and up within seconds, one way or both. A region that has lost both counts as cut."""
        region = n.R.choice(n.w.regions)
        if "wan" in n.busy:
            return await sleep(1)
        n.busy.add("wan")
        way = n.R.choice(("out", "in", "mixed", "both", "both"))
        others = [r for r in n.w.regions if r != region]
        pairs = {
            "out": [(region, r) for r in others],
            "in": [(r, region) for r in others],
            "mixed": [(region, others[0]), (others[1], region)],
        }.get(way)

        async def begin():
            if pairs:
                for a, b in pairs:
                    await n.lab("cut", a, "--peer", b, "--one-way")
            else:
                await n.lab("cut", region)
            n.w.cut.add(region)

        async def undo():
            for a, b in pairs or ():
                await n.lab("heal", a, "--peer", b)
            await (sleep(0) if pairs else n.lab("heal", region))
            n.w.cut.discard(region)

        seconds = n.R.uniform(4, 12) if pairs else n.R.choice((0, 0.3, 1, 2, 4))
        await n.fault("cut", [region], begin, undo, seconds, how=way)
        n.busy.discard("wan")

    def pid(n, name):
        return json.loads((n.w.lab / "control" / f"{name}.pid.json").read_text())["number"]

    async def in_bursts(n, do, targets, args, seconds, **notes):
        child = []

        async def begin():
            script = Path(__file__).with_name("bursts.py")
            child.append(
                await asyncio.create_subprocess_exec(
                    sys.executable, script, *map(str, args), stdin=subprocess.PIPE
                )
            )

        async def undo():
            child[0].stdin.close()
            if await child[0].wait():
                n.w.log("bug", now(), what="bursts.py failed")

        return await n.fault(do, targets, begin, undo, seconds, **notes)

    async def stutter(n, what=None, region=None):
        """One process, the processes of one machine, or a whole region, run only in bursts."""
        R, region = n.R, region or n.R.choice(n.w.regions)
        what = what or R.choices(("store", "directory", "server", "machine"), (5, 2, 2, 3))[0]
        seen = await n.picture(None if what == "directory" else region)
        among = [
            p
            for p in seen.values()
            if p["role"] == ("store" if what in ("machine", "region") else what)
            and (what == "directory" or p["id"].startswith(region))
        ]
        leaders = [p for p in among if p["state"] == "leader"]
        if not among:
            return await sleep(1)
        chosen = R.choice(leaders if leaders and R.random() < 0.75 else among)
        names, claims = [chosen["id"]], {"directory" if what == "directory" else region + what}
        if what in ("machine", "region"):
            mine, claims = n.processes(region), {"directory", region + "store", region + "server"}
            names = [p for p in mine if what == "region" or p[-2:] == chosen["id"][-2:]]
            names += [region + "-directory"] * (what == "machine")
        if claims & n.busy:
            return await sleep(1)
        n.busy |= claims
        bad = R.choice((100, 200, 300, 380, 480, 650, 900, 1400))
        good, how = R.choice((3, 10, 25, 60, 150, 400)), R.choice(
            os.environ.get("BURSTS", "stop stop stop hog").split()
        )
        if what == "region":
            bad, good, how = R.choice((600, 1200, 2200, 3500, 8000)), 4000, "stop"
        await n.in_bursts(
            "stutter",
            names,
            [how, bad, good, *map(n.pid, names)],
            R.uniform(5, 9),
            was=chosen["state"],
            how=f"{what} {how} {bad}/{good}",
        )
        n.busy -= claims

    async def blips(n):
        """A region's links pass traffic only in bursts. It counts as cut."""
        R, region = n.R, n.R.choice(n.w.regions)
        if "wan" in n.busy:
            return await sleep(1)
        n.busy.add("wan")
        bad, good = R.choice((400, 700, 1000, 1300, 2000, 3000)), R.choice((25, 45, 80, 150, 400))
        if "BLIPS" in os.environ:
            choices = os.environ["BLIPS"].split(",")
            bad, good = choices[n.number % len(choices)].split("/")
        n.w.cut.add(region)
        args = ["cut", bad, good, n.w.lab, region]
        await n.in_bursts("cut", [region], args, R.uniform(12, 18), how=f"blips {bad}/{good}")
        n.w.cut.discard(region)
        n.busy.discard("wan")

    async def machine(n):
        """The processes that would share a machine are killed, rebooted, paused or isolated together."""
        R, region = n.R, n.R.choice(n.w.regions)
        claims = {"directory", region + "store", region + "server"}
        seen = (await n.picture(region)).values()
        leaders = [
            p["id"]
            for p in seen
            if p["state"] == "leader" and p["id"].startswith(region + "-store")
        ]
        if claims & n.busy or not leaders:
            return await sleep(1)
        n.busy |= claims
        end = R.choice(leaders)[-2:]
        names = [p for p in n.processes(region) if p[-2:] == end] + [region + "-directory"]
        do = R.choice(("kill", "reboot", "pause", "pause", "isolate", "hang"))
        begin, undo = {
            "kill": (("kill", *names), ("start", *names)),
            "reboot": (("kill", *names, "--reboot"), ("start", *names)),
            "pause": (("pause", *names), ("resume", *names)),
            "isolate": (("isolate", *names, "--from", "all"), ("mend", *names)),
            "hang": (("slow-disk", *names, "--sync-ms", -1), ("mend", *names)),
        }[do]
        kind = "kill" if do == "reboot" else do
        await n.fault(
            kind,
            names,
            lambda: n.lab(*begin),
            lambda: n.lab(*undo),
            R.uniform(2, 7),
            how="machine " + do,
        )
        n.busy -= claims

    async def quorum(n):
        """Two or three members of a shard are out at once, and lose nothing. Service may stop, but no answer may be wrong."""
        R, region = n.R, n.R.choice([*n.w.cut] * 3 + n.w.regions)
        if region + "store" in n.busy:
            return await sleep(1)
        n.busy.add(region + "store")
        stores = [p for p in n.processes(region) if "-store-" in p]
        shard = R.choice(stores)[:-1]
        names = R.sample([p for p in stores if p.startswith(shard)], R.choice((2, 2, 3)))
        do = R.choice(("kill", "pause", "pause", "isolate", "hang"))
        begin, undo = {
            "kill": (("kill", *names), ("start", *names)),
            "pause": (("pause", *names), ("resume", *names)),
            "isolate": (
                ("isolate", *names, "--from", R.choice(("peers", "all"))),
                ("mend", *names),
            ),
            "hang": (("slow-disk", *names, "--sync-ms", -1), ("mend", *names)),
        }[do]
        await n.fault(
            do,
            names,
            lambda: n.lab(*begin),
            lambda: n.lab(*undo),
            R.uniform(0, 6),
            how="region quorum",
        )
        n.busy.discard(region + "store")

    async def apart(n):
        """No region has a majority: all three are cut apart, or two directory members are out."""
        R, w = n.R, n.w
        if n.busy & {"wan", "directory"}:
            return await sleep(1)
        n.busy |= {"wan", "directory"}
        a, b, c = w.mixed(w.regions)
        how, both = R.choice(("cut", "cut", "kill", "pause")), [a + "-directory", b + "-directory"]
        numbers, t0 = dict(zip((a, b, c), range(n.number + 1, n.number + 4))), now()
        n.number += 3
        for args in [("cut", a), ("cut", b)] if how == "cut" else [(how, *both)]:
            await n.lab(*args)
        for region, number in numbers.items():
            w.log("fault", t0, n=number, do="cut", targets=[region], how="apart " + how)
        print(f"{now() - n.start:6.1f} apart {how} {a} {b}", flush=True)
        w.cut |= {a, b, c}
        await sleep(R.uniform(4, 12))
        for healed in ([a, c], [b]) if how == "cut" else ([a, b, c],):
            t0 = now()
            if how == "cut":
                await n.lab("heal", healed[0])
            else:
                await n.lab("start" if how == "kill" else "resume", *both)
                w.cut -= {a, b, c}
                await n.until_well(both)
            w.cut -= {*healed}
            for region in healed:
                w.log("mended", t0, n=numbers[region])
                w.log("well", now(), n=numbers[region], well=True)
            await sleep(R.uniform(0, 8))
        n.busy -= {"wan", "directory"}

    async def in_turn(n, *steps):
        for step in steps:
            await step()
            await sleep(n.R.uniform(8, 14))

    async def grow_one(n, region, shards=2):
        t0 = now()
        await n.lab("grow", region, "--shards", shards)
        n.w.log("grew", t0, region=region, shards=shards)
        print(f"{now() - n.start:6.1f} grown {region}", flush=True)

    def link_to(n, name, checkout):
        """The process's next start runs that checkout's build. Says whether that is a change."""
        file = n.w.lab / "control" / "plan.json"
        plan = json.loads(file.read_text())
        launch, wanted = plan["processes"][name], f"{checkout}/target/latchkey"
        before = launch["command"]
        linked = lambda words: [re.sub(r"/.*/target/latchkey", wanted, word) for word in words]
        launch["command"] = linked(before)
        added = next(key for key in plan if key.lower().replace("_", "") == "memberjava")
        plan[added] = linked(plan[added])
        file.with_suffix(".new").write_text(json.dumps(plan))
        file.with_suffix(".new").replace(file)
        return launch["command"] != before

    async def roll(n, checkout, share=1.0):
        """Restarts that share of the processes with that build, two at a time, and never two of one group."""
        names = n.w.mixed([p for r in n.w.regions for p in n.processes(r)])
        names = names[: round(len(names) * share)]
        group = lambda p: "directory" if "directory" in p else "".join(p.split("-")[:2])

        async def stop(name):
            if n.R.random() < 0.5:
                n.signal(name, signal.SIGTERM)
                await sleep(1)
            await n.lab("kill", name)

        async def worker():
            while names:
                name = next((p for p in names if group(p) not in n.busy), None)
                if not name:
                    await sleep(0.2)
                    continue
                names.remove(name)
                if n.link_to(name, checkout):
                    n.busy.add(group(name))
                    how = "back" if checkout == EARLIER else "forward"
                    await n.fault(
                        "kill", [name], lambda: stop(name), lambda: n.lab("start", name), 0, how=how
                    )
                    n.busy.discard(group(name))

        await asyncio.gather(worker(), worker())

    async def commit(n, then=None):
        for _ in range(20):
            t0 = now()
            if not await n.cli("upgrade", "--lab", n.w.lab):
                n.w.log("commit", t0)
                return await (then() if then else sleep(0))
            await sleep(2)
        n.w.log("bug", now(), what="the level was never committed")

    async def upgrade(n):
        """Mixed releases with a cut, all new, back again, all new, the commit, and faults after it."""
        await n.roll(Path.cwd(), 0.5)
        await n.cut(12, n.storm)
        await n.roll(Path.cwd())
        await n.roll(EARLIER, float(os.environ.get("BACK", 1)))
        await sleep(5)
        await n.roll(Path.cwd())
        await n.commit(lambda: n.cut(15, n.storm))
        await n.loop(now() + 25, n.member, (1, 3))

    async def upgrade_in_a_move(n):
        """The level is committed while devices move, and their leaders are killed."""
        await n.roll(Path.cwd())
        await n.cli("backup", n.w.lab / "backup", "--lab", n.w.lab)
        region = n.R.choice(n.w.regions)
        growing = asyncio.ensure_future(n.grow_one(region))
        while not growing.done():
            server = n.R.choice(n.w.by[region])
            _, reply = await server.http("/v1/cluster", None, await n.w.admin(server), 4)
            if any(r.get("growth", {}).get("steps_done") for r in reply.get("regions", [])):
                break
            await sleep(0.3)
        await n.commit(lambda: n.member(region, "store", ("kill",)))
        while not growing.done():
            await n.member(region, "store", ("kill", "pause", "wipe"))
        await n.cut(15, n.storm, region)

    async def restore_across_the_commit(n):
        """The backup is from before the commit and the growth."""
        await n.upgrade_in_a_move()
        await sleep(15)
        await n.restore("outside", fresh=False)
        await sleep(20)

    async def restore_in_a_move(n):
        """The directory is lost while devices move, and the backup is from before the growth."""
        region = n.R.choice(n.w.regions)
        await n.cli("backup", n.w.lab / "backup", "--lab", n.w.lab)
        growing = asyncio.ensure_future(
            n.cli("lab", "grow", region, "--shards", 2, "--dir", n.w.lab)
        )
        while not growing.done():
            server = n.R.choice(n.w.by[region])
            _, reply = await server.http("/v1/cluster", None, await n.w.admin(server), 4)
            if any(r.get("growth", {}).get("steps_done") for r in reply.get("regions", [])):
                break
            await sleep(0.3)
        await n.restore(os.environ.get("BLIND"), fresh=False)
        await asyncio.wait([growing], timeout=50)
        await n.cut(12, n.storm, region)
        await n.loop(now() + 25, lambda: n.member(region, "store"), (1, 3))
        _, reply = await n.w.all[0].http("/v1/cluster", None, await n.w.admin(n.w.all[0]), 4)
        print("growths left:", [r.get("growth") for r in reply["regions"]], flush=True)

    async def commit_into_a_cut(n):
        """A region is cut off between the upgrade's checks and its commit, and so stays a level behind."""
        w, file = n.w, n.w.lab / "control" / "cuts.json"
        await n.roll(Path.cwd())
        await sleep(4)
        seen = await n.picture()
        home = next(p for p in seen if "directory" in p and seen[p]["state"] == "leader")
        server = w.by[home.split("-")[0]][0]
        region, took = n.R.choice([r for r in w.regions if r != server.region]), []
        for _ in range(5):
            bearer, t0 = await w.admin(server), now()
            await server.http("/v1/upgrades", {"dry_run": True}, bearer)
            took.append(now() - t0)

        async def begin():
            asked = w.go(server.http("/v1/upgrades", {}, bearer))
            await sleep(sorted(took)[2] + 0.08)
            number = json.loads(file.read_text())["number"] + 1 if file.exists() else 1
            cuts = {"number": number, "cuts": {"regions": [region], "links": []}}
            file.with_suffix(".b").write_text(json.dumps(cuts))
            file.with_suffix(".b").replace(file)
            w.cut.add(region)
            st, reply = await asked
            print("upgrade:", st, reply, flush=True)
            await sleep(1)

        async def inside():
            await sleep(15)
            for each in (server, w.by[region][0]):
                print(each.id, await each.http("/v1/status"), flush=True)
            await n.storm(region)
            await n.member(region, "store", ("kill",))
            await sleep(10)

        async def undo():
            await n.lab("heal", region)
            w.cut.discard(region)

        await n.fault("cut", [region], begin, undo, inside)
        await sleep(3)
        await n.commit(lambda: sleep(15))

    async def flooded(n, region):
        await sleep(4)
        n.w.go(n.w.flood(region, 20000))
        await sleep(16)
        await n.storm(region)

    async def loop(n, until, step, rest):
        while now() < until:
            await step()
            await sleep(n.R.uniform(*rest))

    async def run(n, plan, seconds):
        n.start, R = now(), n.R
        until, copier = now() + seconds, asyncio.ensure_future(n.copy_disks())
        await sleep(12)
        wan = (
            lambda: n.link()
            if R.random() < 0.3
            else n.cut(R.uniform(3, 25), R.choice((None, n.inside_a_cut)))
        )
        await asyncio.gather(
            *{
                "calm": lambda: [sleep(seconds - 12)],
                "single": lambda: [n.loop(until, n.member, (3, 5))],
                "cuts": lambda: [
                    n.loop(
                        until,
                        lambda: n.link()
                        if R.random() < 0.25
                        else n.cut(R.uniform(14, 25), n.inside_a_cut),
                        (9, 14),
                    )
                ],
                "short": lambda: [
                    n.loop(
                        until,
                        lambda: n.cut(R.choice((12, 18, 25, 35)), R.choice((None, n.inside_a_cut))),
                        (8, 14),
                    )
                ],
                "grow": lambda: [
                    n.grow(),
                    n.loop(
                        until,
                        lambda: n.member() if R.random() < 0.75 else n.cut(R.uniform(4, 12)),
                        (1, 4),
                    ),
                ],
                "upgrade": lambda: [n.upgrade()],
                "growlost": lambda: [n.restore_in_a_move()],
                "upcut": lambda: [n.commit_into_a_cut()],
                "floodpower": lambda: [n.in_turn(lambda: n.cut(25, n.flooded), n.power)],
                "upgrow": lambda: [n.upgrade_in_a_move()],
                "uprestore": lambda: [n.restore_across_the_commit()],
                "growrestore": lambda: [
                    n.in_turn(
                        lambda: n.grow_under_fire(n.w.regions[0]),
                        lambda: n.cut(15, n.storm, n.w.regions[0]),
                        lambda: n.restore("outside"),
                        lambda: n.loop(now() + 25, n.member, (1, 3)),
                    )
                ],
                "stutter": lambda: [n.loop(until, n.stutter, (1.5, 4))],
                "chase": lambda: [n.loop(until, lambda: n.stutter("store", "west"), (0, 0.5))],
                "freeze": lambda: [n.loop(until, lambda: n.stutter("region"), (3, 6))],
                "blips": lambda: [n.loop(until, n.blips, (5, 8))],
                "machines": lambda: [n.loop(until, n.machine, (2, 5))],
                "stuttercut": lambda: [
                    n.loop(until, lambda: n.cut(R.uniform(6, 20)), (2, 6)),
                    n.loop(until, lambda: n.stutter(region=R.choice([*n.w.cut, None])), (0.5, 3)),
                ],
                "stuttergrow": lambda: [
                    n.in_turn(lambda: n.grow_one("west"), lambda: n.grow_one("west", 3)),
                    n.loop(
                        until,
                        lambda: n.stutter(
                            R.choice(("store", "store", "directory", "machine")), "west"
                        ),
                        (1, 3),
                    ),
                ],
                "stutterrestore": lambda: [
                    n.in_turn(n.restore, lambda: n.restore("outside")),
                    n.loop(until, lambda: n.stutter(R.choice(("store", "server"))), (3, 8)),
                ],
                "upstutter": lambda: [
                    n.in_turn(
                        n.power,
                        lambda: n.roll(Path.cwd()),
                        lambda: asyncio.gather(n.commit(), n.stutter("store")),
                        lambda: n.cut(15, n.storm),
                        n.power,
                        lambda: n.loop(now() + 25, n.stutter, (1, 3)),
                    )
                ],
                "quorum": lambda: [
                    n.loop(until, n.quorum, (4, 8)),
                    n.loop(until, lambda: n.cut(R.uniform(6, 15)), (15, 25)),
                ],
                "apart": lambda: [
                    n.loop(until, n.apart, (4, 9)),
                    n.loop(
                        until,
                        lambda: n.stutter("store") if R.random() < 0.5 else n.member(role="store"),
                        (3, 8),
                    ),
                ],
                "servers": lambda: [n.loop(until, lambda: n.stutter("server"), (1, 2))],
                "all": lambda: [
                    n.loop(until, lambda: R.choice((wan, wan, n.blips, n.flap))(), (2, 10)),
                    n.loop(until, lambda: R.choice((n.member, n.stutter, n.machine))(), (0, 4)),
                    n.loop(until, lambda: R.choice((n.member, n.stutter, n.power))(), (2, 8)),
                ],
                "flap": lambda: [n.loop(until, n.flap, (0, 6))],
                "rewind": lambda: [n.loop(until, n.rewind, (10, 15))],
                "restore": lambda: [
                    n.in_turn(n.restore, lambda: n.restore("outside")),
                    n.loop(
                        until,
                        lambda: n.member(
                            role=R.choice(("store", "server")), kinds=("pause", "kill", "isolate")
                        ),
                        (8, 16),
                    ),
                ],
                "blind": lambda: [n.in_turn(lambda: n.restore("inside"), lambda: sleep(20))],
                "blindgrow": lambda: [
                    n.in_turn(lambda: n.restore("inside", n.grow_one), lambda: sleep(30))
                ],
                "growfire": lambda: [n.grow_under_fire(R.choice(n.w.regions))],
                "linkdir": lambda: [
                    n.loop(until, n.link, (0, 2)),
                    n.loop(
                        until,
                        lambda: n.member(role="directory", kinds=("pause", "kill", "hang", "wipe")),
                        (3, 7),
                    ),
                ],
                "restorestorm": lambda: [
                    n.in_turn(
                        n.restore,
                        lambda: n.cut(12, n.storm),
                        n.rewind,
                        lambda: n.cut(12, n.storm),
                    )
                ],
                "growcut": lambda: [n.grow_in_cuts(R.choice(n.w.regions), until)],
                "growkill": lambda: [n.grow_and_kill()],
                "pauses": lambda: [
                    n.loop(
                        until,
                        lambda: n.member(role="server", kinds=("pause", "pause", "starve", "kill")),
                        (1, 3),
                    ),
                    n.loop(
                        until,
                        lambda: n.member(role="store", kinds=("pause", "kill", "isolate")),
                        (4, 9),
                    ),
                ],
                "directory": lambda: [
                    n.loop(
                        until,
                        lambda: n.member(
                            role="directory", kinds=("pause", "kill", "isolate", "hang", "slow")
                        )
                        if R.random() < 0.7
                        else n.link(),
                        (5, 8),
                    )
                ],
                "mixed": lambda: [
                    n.loop(until, wan, (1, 10)),
                    n.loop(until, n.member, (0, 4)),
                    n.loop(until, lambda: n.power() if R.random() < 0.2 else n.member(), (2, 8)),
                ],
            }[plan.split("+")[0]]()
        )
        copier.cancel()
        await sleep(11)


async def watch_cpus(w):
    def read():
        mine = {f"cpu{n}" for n in os.sched_getaffinity(0)}
        rows = [x.split() for x in Path("/proc/stat").read_text().splitlines()]
        rows = [[*map(int, row[1:9])] for row in rows if row[0] in mine]
        return sum(map(sum, rows)), sum(row[3] + row[4] for row in rows)

    while True:
        t0, (total, idle) = now(), read()
        await sleep(1)
        after = read()
        w.log("cpu", t0, busy=round(1 - (after[1] - idle) / max(1, after[0] - total), 2))


async def play(lab, out, plan, seed, seconds, rate, settings):
    w = World(lab, out, seed, settings)
    await w.set_up()
    stories = Stories(w, out)
    await stories.set_up(int(os.environ.get("BOXES", 1500)))
    if plan.startswith(
        ("growfire", "growcut", "upgrow", "uprestore", "growrestore", "stuttergrow", "growlost")
    ):
        idle = ballast(w.regions)
        idle = idle[:6000] if plan.startswith("stutter") else idle
        for at in range(0, len(idle), 3000):
            await w.write("/v1/changes", {"devices": idle[at : at + 3000]}, [], insist=True)
    sleepers = Sleepers(w)
    await sleepers.set_up(int(os.environ.get("SLEEPERS", 200)))
    claims = Claims(w)
    await claims.set_up()
    await sleep(2)
    gc.collect(), gc.freeze(), gc.set_threshold(50000, 50, 1000)
    w.log("begin", now(), plan=plan, seed=seed)
    w.begin(rate)
    w.go(watch_cpus(w))
    sleepers.begin()
    stories.begin(int(os.environ.get("STORIES", 40)))
    claims.begin("QUIET" in os.environ)
    await Nemesis(w, seed).run(plan, seconds)
    await asyncio.gather(stories.end(), claims.end(), sleepers.end())
    await w.end(out)


def main(out, plan, seed, seconds=180, rate=25):
    out, settings = Path(out).resolve(), SHORT if "short" in plan else LONG
    out.mkdir(parents=True, exist_ok=True)
    lab = Path(os.environ.get("LABS", out)) / f"lab-{seed}"
    names = {
        "ceiling": "staleness_ceiling",
        "token": "token_lifetime",
        "login": "login_lifetime",
        "sign_in": "sign_in_lifetime",
    }
    options = [x for k, v in settings.items() for x in ("--set", f"{names[k]}={v}s")] + [
        "--set",
        "snapshot_interval=5s",
    ]
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        subprocess.run(
            [
                f"{EARLIER or '.'}/latchkey",
                "lab",
                "up",
                "--dir",
                lab,
                "--brief",
                "--servers",
                "2",
                "--devices",
                "900",
                "--engineers",
                "200",
                "--jobs",
                "505",
                "--wan-rtt",
                os.environ.get("RTT", "60ms"),
                *options,
                *os.environ.get("LAB", "").split(),
            ],
            check=True,
        )
        asyncio.run(play(lab, out, plan, seed, float(seconds), float(rate), settings))
    finally:
        subprocess.run(["./latchkey", "lab", "down", "--dir", lab])
        shutil.copytree(lab / "logs", out / "logs", dirs_exist_ok=True)
        shutil.rmtree(lab, ignore_errors=True)


main(*sys.argv[1:])
