#!/usr/bin/env python3
"""A second judge, which shares no code with check.py and has fewer excuses. usage: second.py ROUND... [-v RULE]

It judges the sleepers, counts every command of a shell that nothing ever marked, by its outcome and by what
was wrong at the time, checks the brief's own promises once more, and reads the processes' logs.
"""

import collections
import json
import re
import sys
from pathlib import Path


INF = float("inf")
UNDECIDED = ("no_lease", "no_store", "overloaded", "internal", "no_audit", "not_kept", "conflict")


def by(rows, key):
    found = collections.defaultdict(list)
    for row in rows:
        found[key(row)].append(row)
    return found


def at(e):
    return e["srv"].split("-")[0]


class Second:
    def __init__(j, folder, events=None):
        events = events or map(json.loads, open(Path(folder, "record.jsonl")))
        j.of, j.folder = by(events, lambda e: e["k"]), Path(folder)
        j.zero, j.cases, j.bad = j.of["begin"][0]["t0"], collections.Counter(), by((), None)
        j.life, j.commands = j.of["fleet"][0]["settings"], collections.Counter()
        ends = {k: {e["n"]: e for e in j.of[k]} for k in ("mended", "well")}
        j.faults = [
            {**f, "undo": ends["mended"][f["n"]], "well": ends["well"][f["n"]]["t1"]}
            for f in j.of["fault"]
        ]
        j.cuts = [f for f in j.faults if f["do"] == "cut"]
        j.commit = min((e["t1"] for e in j.of["commit"]), default=-INF)
        j.failed = collections.defaultdict(collections.Counter)
        j.brief(), j.plain_shells()
        for rows in by(j.of["z"], lambda e: e["box"]).values():
            j.sleeper(by(rows, lambda e: e["do"]))

    def case(j, rule, holds, e):
        rule += " (level 3)" * (e["t0"] < j.commit)
        j.cases[rule] += 1
        if not holds:
            j.bad[rule].append(e)

    def due(j, saved, region):
        due = saved + 2
        for cut in j.cuts:
            if cut["targets"] == [region] and cut["t0"] < due < cut["undo"]["t1"] + 10:
                due = cut["undo"]["t1"] + 10
        return due

    def is_cut(j, e):
        return any(
            c["targets"] == [at(e)] and c["t1"] < e["t0"] and e["t1"] < c["undo"]["t0"]
            for c in j.cuts
            if "blips" not in c.get("how", "")
        )

    def near(j, e):
        return [f for f in j.faults if f["t0"] < e["t1"] and e["t0"] < f["well"] + 2]

    def good_command(j, e, home):
        near = j.near(e)
        wan = [f["targets"] for f in near if f["do"] in ("cut", "link")]
        if any(e["srv"] in f["targets"] for f in near):
            setting = "~at a server that was itself faulted"
        elif any(
            (f["do"] == "power" or f.get("how", "").startswith("region"))
            and f["targets"][0].startswith(home)
            for f in near
        ):
            setting = "~home without power"
        elif home != at(e) and any({home, at(e)} >= set(t) for t in wan):
            setting = "~across a cut"
        elif j.life["ceiling"] < 100 and wan:
            setting = "~near the ceiling"
        else:
            setting = "in a cut or beside faults" if near else "with no fault"
        late = e["t1"] - e["t0"] > 2
        outcome = {"PASS": "late" if late else "permitted", "FAIL": "denied", "ERROR": "error"}
        j.commands[setting[0] == "~", outcome.get(e["res"], "unanswered")] += 1
        if e["res"] != "PASS" or late:
            cause = " + ".join(
                f"{f['do']} {f['targets'][0]} {f.get('was', '')} {f.get('how', '')} @{f['t1'] - j.zero:.0f}"
                for f in near
            )
            j.failed[setting, cause][
                f"{outcome.get(e['res'], 'unanswered')} {e['why'] or e['res']}"
            ] += 1
        j.case(f"{setting}: a good command is permitted in 2 s", e["res"] == "PASS" and not late, e)

    def brief(j):
        shells = {e["sh"]: e for e in j.of["shell"]}
        for tries in by(j.of["redeem"], lambda e: shells[e["sh"]]["tok"]).values():
            asked = by(tries, lambda e: e["sh"])
            if len(asked) > 1:
                j.case("B1 once", len({e["sh"] for e in tries if e["res"] == "PASS"}) < 2, tries[0])
            for copies in asked.values():
                end = min(e["t0"] for e in copies) + 60
                said = [e for e in copies if e["res"] in ("PASS", "FAIL") and e["t1"] < end]
                if len(said) > 1:
                    j.case(
                        "B2 same answer", len({(e["res"], e["attrs"]) for e in said}) == 1, said[-1]
                    )
        codes = [e for e in j.of["signin"] if "step" in e]
        for tries in by(codes, lambda e: (e["who"], e["step"])).values():
            if len({e["rid"] for e in tries}) > 1:
                j.case(
                    "B3 a step once", len({e["rid"] for e in tries if e["st"] == 200}) < 2, tries[0]
                )
        for e in filter(j.is_cut, codes):
            j.case("B4 no code in a cut", e["st"] != 200, e)
        for e in filter(j.is_cut, j.of["write"]):
            j.case("B8 nothing is saved in a cut", e["outcome"] != "saved", e)

    def plain_shells(j):
        """The load's shells whose principal and box nothing ever named."""
        named = set(j.of["fleet"][0]["policy"])
        mints = {e["id"]: e for e in j.of["mint"] if e["st"] == 200}
        signed = {e["id"]: e for e in j.of["signin"] if e["st"] == 200}
        for effect in (x for e in j.of["intent"] for x in e["effects"]):
            named |= {effect.get("principal"), effect.get("box")}
            named |= {mints.get(effect.get("token"), {}).get("who")}
            named |= {signed.get(effect.get("sign_in"), {}).get("who")}
        homes = {b["id"]: b["region"] for b in j.of["fleet"][0]["boxes"]}
        shells, closed = ({e["sh"]: e for e in j.of[k]} for k in ("shell", "closed"))
        for e in j.of["ask"]:
            shell = shells[e["sh"]]
            mint = mints[shell["tok"]]
            if (
                not {mint["who"], shell["box"]} & named
                and e["cmd"] != "reload"
                and e["t1"]
                < min(closed.get(e["sh"], {"t0": INF})["t0"], mint["t0"] + j.life["login"] - 1)
                and not any(
                    x["t0"] < e["t1"] and signed[mint["si"]]["t0"] < j.era_end(x)
                    for x in j.of["era"]
                )
            ):
                j.good_command({**e, "box": shell["box"]}, homes[shell["box"]])

    def era_end(j, era):
        return j.due(era["t1"], era["cut"])

    def sleeper(j, z):
        logins, home = {e["id"]: e for e in z["mint"]}, next(iter(z.values()))[0]["home"]
        kind = z["mint"] and z["mint"][0]["kind"]
        outcome = lambda do, e: next((x for x in z[do] if x["t0"] == e["t0"]), {"outcome": "?"})
        # For each login: when a mark may first have hit it, and when one surely was saved.
        for login in logins.values():
            login["hits"] = []
            for e in z["marking"] + z["locking"]:
                done = outcome("mark" if "login" in e else "lock", e)
                saved = done["t1"] if done["outcome"] == "saved" else INF
                if done["outcome"] == "refused":
                    continue
                if e.get("login") == login["id"]:
                    login["hits"].append((e["t0"], saved, "mark"))
                elif "login" not in e:
                    lifts = [
                        x["t1"]
                        for x in z["unlock"]
                        if x["outcome"] == "saved" and x["t0"] > e["t0"]
                    ]
                    if login["t0"] < j.due(min(lifts, default=INF), home) + 5:
                        login["hits"].append(
                            (e["t0"], saved if login["t1"] < e["t0"] else INF, "local")
                        )
            for era in j.of["era"]:
                if login["t0"] < j.era_end(era):
                    login["hits"].append(
                        (era["t0"], era["t1"] if login["t1"] < era["t0"] else INF, "era")
                    )

        def owed(login, t, region):
            for _, saved, how in login["hits"]:
                if how != "local" and j.due(saved, region) < t:
                    return {"mark": "B5/B6", "era": "OPS-3"}[how]
                if how == "local" and (
                    saved + 2 < t and region == home or max(saved, j.commit) + 7 < t
                ):
                    return "P15"

        def emptied(name, after, before):
            """Whether every shell of that name had a kept stop at some moment in between."""
            mine = lambda do: [e for e in z[do] if logins[e["login"]]["user"] == name]
            if any(e["res"] != "PASS" and e["t0"] < before for e in mine("exec") + mine("redeem")):
                return False
            kept = lambda task: min(
                (e["t1"] for e in z["stop"] if e["task"] == task and e["res"] == "PASS"),
                default=INF,
            )
            return any(
                after < t < before
                and all(kept(s["task"]) <= t for s in mine("start") if s["t0"] < t)
                for t in (kept(s["task"]) for s in mine("stop"))
            )

        def good(login, t):
            return not any(first < t for first, _, _ in login["hits"]) and all(
                login["user"] == login["given"]
                and owed(other, login["t0"], home)
                or emptied(other["user"], other["t1"], login["t0"])
                or kind == "radius"
                and other["port"] != login["port"]
                for other in logins.values()
                if other is not login
                and other["user"] == login["user"]
                and other["t0"] < t
                and any(first < t for first, _, _ in other["hits"])
            )

        for e in z["ask"] + [e for e in z["exec"] if kind != "linux"]:
            login = logins[e["login"]]
            if promise := owed(login, e["t0"], at(e)):
                j.case(f"{promise} a revoked {kind} shell is denied", e["res"] != "PASS", e)
            elif (
                e["t1"] > login["t0"] + j.life["login"] - 1
                or e["why"] == "stale"
                and j.life["ceiling"] < 100
            ):
                continue  # check.py judges expiry and the ceiling.
            elif good(login, e["t1"]):
                j.good_command(e, home)
                j.case(
                    f"a good {kind} shell is not denied on the merits",
                    e["res"] != "FAIL" or e["why"] in UNDECIDED,
                    e,
                )
        for e in z["redeem"]:
            login = logins[e["login"]]
            if (
                good(login, e["t1"])
                and login["user"] == login["given"]
                and e["res"] in ("PASS", "FAIL")
                and not (e["why"] == "stale" and j.life["ceiling"] < 100)
            ):
                j.case("SHELL-2 the mint's name logs in", e["res"] == "PASS", e)
        for login in logins.values():
            hit = [
                o
                for o in logins.values()
                if o["t0"] < login["t0"] and any(h[0] < login["t1"] for h in o["hits"])
            ]
            if not login["hits"] and all(emptied(o["user"], o["t1"], login["t0"]) for o in hit):
                j.case(
                    "SHELL-2 the plain name, unless a marked line is open",
                    login["given"] == login["who"],
                    login,
                )
        for e in z["disconnect"]:
            j.case(
                "SHELL-11 no good shell is disconnected", not good(logins[e["login"]], e["t1"]), e
            )
        for e in z["list"]:
            if (
                not e["open"]
                and all(x["res"] == "PASS" for x in z["exec"] + z["redeem"])
                and not j.of["era"]
            ):
                j.case(f"SHELL-3 a {kind} box empties", not e["rows"], e)
            for login in map(logins.get, e["open"]):
                if kind == "ios" and e["t1"] > login["t0"] + j.life["login"]:
                    continue  # IOS ends it at the session time, and the manual takes it off the list.
                j.case(
                    "SHELL-8 an open shell is listed",
                    {login["id"], None} & {r[0] for r in e["rows"]},
                    e,
                )
                if kind == "radius" and owed(login, e["t0"] - 40, home):
                    j.case("SHELL-11 a revoked shell is disconnected in 40 s", False, e)
        for e in z["disconnect"]:
            j.case("SHELL-11 a revoked shell is disconnected in 40 s", True, e)

    def logs(j):
        found = collections.Counter()
        for path in (j.folder / "logs").glob("*.log"):
            for line in path.read_text(errors="replace").splitlines():
                if re.search(r"\bERROR\b|^\S*(Exception|Error)\b", line):
                    found[re.sub(r"\d+|west|east|central", "N", line)[:230]] += 1
        return found

    def show(j, e):
        near = "; ".join(
            f"{f['do']} {f['targets'][0]} {f.get('was', '')} {f['t1'] - j.zero:.1f}"
            for f in j.near(e)
        )
        rest = " ".join(f"{k}={v}" for k, v in e.items() if k not in ("t0", "t1", "k", "hits"))
        return f"{e['t0'] - j.zero:.2f}+{e['t1'] - e['t0']:.2f} {rest} | {near}"[:400]


def main(*args):
    rule = args[args.index("-v") + 1] if "-v" in args else None
    cases, bad = collections.Counter(), collections.Counter()
    for folder in args[: args.index("-v")] if rule else args:
        j = Second(folder)
        busy = sorted(e["busy"] for e in j.of["cpu"]) or [0]
        print(
            f"== {folder}: CPUs {busy[len(busy) // 2]:.0%} busy, over 95% for {sum(b > 0.95 for b in busy)} of {len(busy)} s"
        )
        for reachable in (False, True):
            counts = {k[1]: n for k, n in j.commands.items() if k[0] == reachable}
            print(
                "   good commands",
                "at a faulted server or across a cut" if reachable else "",
                counts,
            )
        for (setting, cause), counts in sorted(j.failed.items()):
            print(f"   failed {setting} | {cause} | {dict(counts)}")
        cases.update(j.cases)
        for name, found in sorted(j.bad.items()):
            bad[name] += len(found)
            if rule in name if rule else name[0] != "~":
                print(f"-- {name}: {len(found)}")
                for e in found[:80] if rule else found[:: max(1, len(found) // 3)][:3]:
                    print("    ", j.show(e))
        for line, count in j.logs().most_common(0 if rule else 6):
            print(f"   log {count} x {line}")
    for name in () if rule else sorted(cases):
        print(f"{cases[name]:9} {bad[name]:6}  {name}")
    return any(name[0] != "~" for name in +bad)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
