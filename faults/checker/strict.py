#!/usr/bin/env python3
"""Judges what check.py excuses or passes over in silence.
usage: strict.py ROUND... [-v RULE]     Exits 1 if a rule that starts with ! is broken. The others are counts."""

import collections
import sys

from check import UNDECIDED, Judge, load, region

WAN = ("cut", "link")


class Strict(Judge):
    def __init__(j, *record):
        j.mine, j.hit, j.judged = collections.Counter(), collections.defaultdict(list), set()
        super().__init__(*record)
        j.census(), j.changes(), j.hang_ups()

    def rule(j, name, holds, e, note=""):
        j.mine[name] += 1
        if not holds:
            j.hit[name].append((e, note))

    def case(j, rule, holds, e=None, note=""):
        j.judged.add(id(e))
        super().case(rule, holds, e, note)

    def near(j, e, after=0):
        return [f for f in j.faults if f.sent < e.t1 and e.t0 < f.well + after]

    def served(j, what, ok, e, homes, why=""):
        super().served(what, ok, e, homes, why)
        setting, took, where = j.setting(e, homes), e.t1 - e.t0, {region(e.srv), *homes}
        good, note = ok and took < 2.2, f"{what} {why} {took:.2f}s"
        kind = "command" if what == "command" else "other request"
        if took > 2 and j.stalled(e):
            return
        near = j.near(e)
        if setting == "~across a cut":
            cuts = [f for f in j.near(e, 2) if f.do == "cut" and f.targets[0] in where]
            links = [f for f in j.near(e, 2) if f.do == "link" and set(f.targets) <= where]
            if links and not cuts:
                j.rule(f"a good {kind} across one cut link", good, e, note)
            elif not cuts and not near:
                j.rule(
                    f"! a good {kind} from another region, 2 to 10 s after a heal", good, e, note
                )
        elif setting == "~past the ceiling":
            if what == "accounting" and len(where) == 1 and all(f.do == "cut" for f in near):
                j.rule("! CORE-6 accounting is kept past the ceiling", good, e, note)
            elif not j.near(e, 3):
                j.rule(f"! CORE-6 a good {kind} 3 s after the heal", good, e, note)
        elif setting.startswith(("~server", "~region")) and not near and why != "CLOSED":
            j.rule(f"! a good {kind} at a server that is well again", good, e, note)
        elif setting in ("P12 one bad member", "P11 several faults") and what != "command":
            bad = [
                f
                for f in j.near(e, 1)
                if f.do not in WAN
                and any("directory" in t or region(t) in where for t in f.targets)
            ]
            if setting[:3] == "P12" and any(e.t0 < f.on + 2 for f in bad):
                j.rule(
                    "P12 a request in a member's first 2 s of fault is held, not failed",
                    ok,
                    e,
                    note,
                )
            elif setting[:3] == "P12":
                j.rule(
                    "! P12 a request is served after those 2 s, and while the member returns",
                    good,
                    e,
                    note,
                )

    def census(j):
        """Every command of an open shell, whatever check.py made of it."""
        for s in j.shells.values():
            for e in s.ask:
                if e.t1 > s.closed or e.cmd == "reload":
                    continue
                silent = e.res not in ("PASS", "FAIL", "ERROR") or e.t1 - e.t0 > 2
                owed = [m for m in j.owed(s.hits, e) if m.kind != "logout"]
                if owed and j.setting(e).startswith("~server") and e.res != "NOCONN":
                    j.rule(
                        "P6 a revoked shell at a faulted server is answered in 2 s", not silent, e
                    )
                if id(e) not in j.judged:
                    j.rule(
                        "commands that no rule of check.py judges (hit: not permitted)",
                        e.res == "PASS",
                        e,
                    )
                    if not j.near(e, 10) and not j.stalled(e):
                        j.rule(
                            "! such a command is decided in calm",
                            not silent and e.why not in UNDECIDED,
                            e,
                        )
                if e.res == "PASS" and not owed and s.platform != "junos":
                    for m, sure in s.hits:
                        if sure and m.kind not in ("logout", "local", "era") and m.saved + 2 < e.t0:
                            healed = [c for c in j.cuts[region(e.srv)] if c.off < e.t0 < c.off + 10]
                            if healed and not any(
                                c.sent < e.t1 and e.t0 < c.off + 3 for c in j.cuts[region(e.srv)]
                            ):
                                j.rule(
                                    "P6 permits 3 to 10 s after a heal",
                                    False,
                                    e,
                                    f"saved {m.saved - j.zero:.1f}",
                                )
                            break

    def changes(j):
        """check.py judges no change or code within 10 s of any fault anywhere."""
        codes = [e for e in j.of["signin"] if hasattr(e, "step")]
        for e in j.of["write"] + codes:
            if e.st in (400, 401, 404, 409, 429) or j.stalled(e) and e.t1 - e.t0 > 2:
                continue
            here, near = region(e.srv), j.near(e, 1)
            if any(
                e.srv in f.targets or f.how.startswith("region") or f.do == "power" for f in near
            ):
                continue
            if e.k == "write" and j.intents[e.rid].path.endswith("local-marks"):
                stores = [f for f in near if any(t.startswith(here + "-store") for t in f.targets)]
                name = (
                    "P15 a local lock beside a bad member"
                    if stores
                    else "! P15 a local lock is taken"
                )
                j.rule(name, e.st == 200, e)
                continue
            if any(f.do == "cut" and f.targets == [here] for f in j.near(e, 3)) or j.may_be_stale(
                e, here
            ):
                continue
            bad = [
                f for f in j.near(e, 3) if f.do in WAN or any("directory" in t for t in f.targets)
            ]
            fresh = any(e.t0 < f.on + 5 for f in near)
            if len(bad) < 2 and j.near(e, 10) and not fresh:
                j.rule(
                    "! a change or code is served with a majority, 5 s into a fault", e.st == 200, e
                )

    def hang_ups(j):
        seen = collections.Counter()
        for e, _ in j.broken["~DEV-11 a device is sent on"]:
            starts = sum(e.srv in f.targets and f.sent < e.t0 for f in j.faults)
            seen[key := (e.srv, starts, j.shells[e.sh].box)] += 1
            j.rule("! DEV-11 a device is sent on once", seen[key] == 1, e)


def main(*args):
    rule = args[args.index("-v") + 1] if "-v" in args else None
    cases, hits = collections.Counter(), collections.Counter()
    for folder in args[: args.index("-v")] if rule else args:
        j = Strict(*load(folder))
        cases.update(j.mine)
        for name, found in sorted(j.hit.items()):
            hits[name] += len(found)
            if rule in name if rule else name[0] == "!":
                print(f"-- {folder} {name}: {len(found)}")
                for each in found[:60] if rule else found[:: max(1, len(found) // 4)][:4]:
                    print("    ", j.show(*each)[:420])
    for name in () if rule else sorted(cases):
        print(f"{cases[name]:9} {hits[name]:6}  {name}")
    return any(name[0] == "!" for name in +hits)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
