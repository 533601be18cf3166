#!/usr/bin/env python3
"""Judges a round's record against the promises. usage: check.py ROUND... [-v RULE]   Exits 1 if any is broken.
It knows only what clients sent and got, and when each fault was caused. Rules that start with ~ are counted, and are no violations."""

import bisect
import collections
import json
import re
import sys
from pathlib import Path
from types import SimpleNamespace as Row


NEVER = float("inf")
UNDECIDED = {
    "no_lease",
    "no_store",
    "overloaded",
    "internal",
    "no_audit",
    "no_majority",
    "not_kept",
    "conflict",
}
MAY_APPLY = (200, 500, 504, "TIMEOUT", "CLOSED")
GONE = {"kill", "destroy", "storm", "power", "pause"}


def region(server):
    return server.split("-")[0]


def group(items, key):
    found = collections.defaultdict(list)
    for item in items:
        found[key(item)].append(item)
    return found


class Judge:
    def __init__(j, events, audit=()):
        j.cases, j.broken, j.audit = collections.Counter(), collections.defaultdict(list), audit
        j.of = group((Row(**e) for e in events), lambda e: e.k)
        fleet = j.of["fleet"][0]
        j.life, j.boxes, j.policy_jobs, j.zero = (
            Row(**fleet.settings),
            {b["id"]: Row(**b) for b in fleet.boxes},
            set(fleet.policy),
            j.of["begin"][0].t0,
        )
        j.regions = sorted({b.region for b in j.boxes.values()})
        j.read_faults(), j.read_writes(), j.read_shells()
        for rule in (
            j.sign_ins,
            j.mints,
            j.redemptions,
            j.commands,
            j.records,
            j.writes,
            j.statuses,
            j.listings,
            j.searches,
            j.disconnects,
            j.trail,
            j.claims,
        ):
            rule()
        for e in j.of["bug"]:
            j.case("harness", False, e)

    def case(j, rule, holds, e=None, note=""):
        j.cases[rule] += 1
        if not holds:
            j.broken[rule].append((e, note))

    # ---- what happened
    def read_faults(j):
        mended, well = {e.n: e for e in j.of["mended"]}, {e.n: e for e in j.of["well"]}
        j.faults = [
            Row(
                do=e.do,
                targets=e.targets,
                how=getattr(e, "how", ""),
                was=getattr(e, "was", ""),
                sent=e.t0,
                on=e.t1,
                undoing=mended[e.n].t0,
                off=mended[e.n].t1,
                well=well[e.n].t1,
            )
            for e in j.of["fault"]
        ]
        j.floods = [e.t0 for e in j.of["intent"] if getattr(e, "flood", False)]
        j.cuts = {r: [f for f in j.faults if f.do == "cut" and f.targets == [r]] for r in j.regions}
        for e in j.of["well"]:
            j.case("P11 a member comes back", e.well, e)

    def deadline(j, saved, where):
        due = saved + 2
        for cut in j.cuts[where]:
            if cut.sent < due < cut.off + 10:
                due = cut.off + 10
        return due

    def in_a_cut(j, e, after=0):
        return any(
            c.on + after < e.t0 and e.t1 < c.undoing and not c.how.startswith("blips")
            for c in j.cuts[region(e.srv)]
        )

    def is_stale(j, e, where=None):
        return any(
            c.on + j.life.ceiling + 0.3 < e.t0 and e.t1 < c.undoing and "blips" not in c.how
            for c in j.cuts[where or region(e.srv)]
        )

    def may_be_stale(j, e, *where):
        return any(
            c.sent + j.life.ceiling - 2 < min(e.t1, c.off + 3) and e.t0 < c.off + 10
            for r in where
            for c in j.cuts[r]
        )

    def read_writes(j):
        j.attempts, j.marks, j.versions, j.homes = (
            group(j.of["write"], lambda e: e.rid),
            collections.defaultdict(list),
            collections.defaultdict(list),
            collections.defaultdict(list),
        )
        j.intents, unlocks = {e.rid: e for e in j.of["intent"]}, {}
        for intent in j.of["intent"]:
            tries = j.attempts[intent.rid]
            first = min(
                (t.t0 for t in tries if t.st in MAY_APPLY), default=NEVER if tries else intent.t0
            )
            saved = min((t.t1 for t in tries if t.st == 200), default=NEVER)
            for effect in intent.effects:
                m = Row(
                    **effect,
                    rid=intent.rid,
                    first=first,
                    saved=saved,
                    unlock=None,
                    story=getattr(intent, "how", ""),
                )
                m.subject = next(
                    (
                        (k, effect[k])
                        for k in ("token", "sign_in", "principal", "box")
                        if k in effect
                    ),
                    None,
                )
                m.due = {r: j.deadline(saved, r) for r in j.regions}
                if m.kind == "policy":
                    j.versions[m.principal].append(m)
                elif m.kind == "unlock":
                    unlocks[m.undoes, m.subject] = m
                elif m.subject:
                    j.marks[m.subject].append(m)
                if m.kind == "edit" and first < NEVER:
                    j.homes[m.box].append(m)
        j.eras = []
        for e in j.of["era"]:
            due = {r: j.deadline(e.t1, r) for r in j.regions}
            j.eras.append(
                Row(
                    kind="era", first=e.t0, saved=e.t1, due=due, reach=due, story="era", unlock=None
                )
            )
        for m in (m for marks in j.marks.values() for m in marks):
            m.unlock, m.reach = unlocks.get((m.rid, m.subject)), m.due
            if m.kind == "local":
                lifted = m.unlock.due if m.unlock else dict.fromkeys(j.regions, NEVER)
                calm = j.settled(m.saved) if not m.held else NEVER
                m.due, m.reach = {
                    r: m.saved + 2 if r == m.region else min(lifted[r], j.deadline(calm, r))
                    for r in j.regions
                }, lifted

    def settled(j, t, quiet=10):
        """The end of the first `quiet` seconds after t that have no fault."""
        for f in sorted(j.faults, key=lambda f: f.sent):
            if f.sent < t + quiet and f.well > t:
                t = f.well
        return t + quiet

    def homes_of(j, box, e):
        """The regions that may be the box's home for this request."""
        found = [j.boxes[box].region]
        for m in j.homes[box]:
            if m.first < e.t1:
                found = [m.region] if max(m.due.values()) < e.t0 else found + [m.region]
        return found

    def read_shells(j):
        j.signed = {}
        for e in sorted(j.of["signin"], key=lambda e: -e.t0):
            if e.st == 200:
                j.signed[e.id] = e
        j.tokens = {e.id: e for e in j.of["mint"] if e.st == 200}
        j.shells = {e.sh: e for e in j.of["shell"]}
        for s in j.shells.values():
            s.token, s.platform, s.closed, s.opened = (
                j.tokens[s.tok],
                j.boxes[s.box].platform,
                NEVER,
                NEVER,
            )
            s.redeem, s.ask, s.acct = [], [], []
            s.wrong = (
                s.box != s.token.box or s.user.split("+")[0].strip("_").split(".")[0] != s.token.who
            )
            s.line = (
                (s.box, s.user, "radius", s.port)
                if s.rad
                else (
                    s.box,
                    s.user,
                    "" if s.platform in ("linux", "junos") else s.remote,
                    s.port if s.platform == "ios" else "",
                )
            )
        for kind in ("redeem", "ask", "acct"):
            for e in j.of[kind]:
                getattr(j.shells[e.sh], kind).append(e)
        for kind in ("opened", "closed"):
            for e in j.of[kind]:
                setattr(j.shells[e.sh], kind, e.t0)
        for s in j.shells.values():
            s.began = min((e.t0 for e in s.redeem), default=NEVER)
            s.passed = min((e.t1 for e in s.redeem if e.res == "PASS"), default=NEVER)
            s.may_be_in = (
                not s.wrong
                and s.began < NEVER
                and (s.passed < NEVER or not any(e.res == "FAIL" for e in s.redeem))
            )
            execs = [e for e in s.ask if not e.cmd and e.res != "NOCONN"]
            acked = lambda what: min(
                (e.t1 for e in s.acct if e.what == what and e.res == "PASS"), default=NEVER
            )
            s.accounted = max(acked("start"), acked("stop")) if len(execs) <= 1 else NEVER
            s.hits = j.hits(s.token)
        j.lines = group((s for s in j.shells.values() if s.may_be_in), lambda s: s.line)
        j.pairs = group(
            (s for s in j.shells.values() if s.may_be_in), lambda s: (s.token.who, s.box)
        )

    def hits_on_sign_in(j, sign_in):
        """Each mark that may kill it, and whether it surely does."""
        e = j.signed[sign_in]
        return [(m, True) for m in j.marks["sign_in", sign_in] if m.first < NEVER] + [
            (m, e.t1 < m.first)
            for m in j.marks["principal", e.who] + j.eras
            if m.first < NEVER and e.t0 < m.reach[region(e.srv)]
        ]

    def hits(j, token):
        return (
            j.hits_on_sign_in(token.si)
            + [(m, True) for m in j.marks["token", token.id] if m.first < NEVER]
            + [
                (m, token.t1 < m.first)
                for m in j.marks["box", token.box]
                if m.kind != "readdress" and m.first < NEVER and token.t0 < max(m.reach.values())
            ]
        )

    @staticmethod
    def owed(hits, e):
        return [m for m, sure in hits if sure and m.due[region(e.srv)] < e.t0]

    @staticmethod
    def possible(hits, e):
        return [m for m, _ in hits if m.first < e.t1]

    def locked(j, subject, e):
        """Whether a lock on it surely stands, and whether one may."""
        locks = [m for m in j.marks[subject] if m.kind in ("lock", "local") and m.first < e.t1]
        return (
            [
                m
                for m in locks
                if m.due[region(e.srv)] < e.t0 and (not m.unlock or e.t1 < m.unlock.first)
            ],
            any(
                not m.unlock
                or e.t0 < max(m.unlock.due.values())
                or len({t.index for t in j.attempts[m.rid] if t.st == 200}) > 1
                for m in locks
            ),
        )

    def policies(j, who, e, where):
        """The versions of a job's policy that may be in force."""
        found = [m for m in j.versions[who] if m.first < e.t1]
        newest = max((m.version for m in found if all(m.due[r] < e.t0 for r in where)), default=0)
        return [m for m in found if m.version >= newest] + (
            [] if newest else [Row(version=0, granted=False)]
        )

    def may_lack_a_role(j, who, e, box):
        return who in j.policy_jobs and any(
            not m.granted for m in j.policies(who, e, [region(e.srv)] + j.homes_of(box, e))
        )

    def may_be_barred(j, s, e):
        return any(
            m.kind != "logout" and s.token.t0 < max(m.reach.values())
            for other in j.lines[s.line]
            if other is not s and other.began < e.t1
            for m in j.possible(other.hits, e)
        )

    def edited(j, box, e):
        return any(
            m.kind in ("edit", "readdress") and m.first < e.t1 and e.t0 < max(m.due.values())
            for m in j.marks["box", box]
        )

    def promise_of(j, marks, e):
        m = marks[0]
        if all(m.kind == "local" for m in marks):
            return "P15 local lock" if m.region == region(e.srv) else "P15 saved after the heal"
        if all(m.kind == "era" for m in marks):
            return "OPS-3 after a restore"
        if all(m.kind == "logout" for m in marks):
            return "SHELL-7 logout"
        if all(m.kind == "edit" for m in marks):
            return "SHELL-5 edit"
        if any(
            f.do in ("storm", "destroy", "kill", "wipe", "rollback", "reboot", "power")
            and m.saved < f.sent
            and f.off < e.t0 < f.well + 10
            and any(region(t) == region(e.srv) for t in f.targets)
            for f in j.faults
        ):
            return "P9/B10 after a restart"
        return "P5/B5 30 s after saved" if e.t0 > m.saved + 30 else "P6/B6 deadline"

    # ---- service
    def setting(j, e, homes=()):
        """Which promise of service covers this request."""
        where = {region(e.srv), *homes}
        near = [
            f
            for f in j.faults
            if f.sent < e.t1 and e.t0 < f.well + (10 if f.do in ("cut", "link") else 1)
        ]
        for f in near:
            if e.srv in f.targets and f.do not in ("slow", "hang"):
                if f.do in GONE and e.t0 > f.well:
                    continue
                return "~server down" if f.do in GONE else f"~server {f.do}"
        if len(where) > 1 and any(
            (f.do == "cut" and f.targets[0] in where)
            or (f.do == "link" and set(f.targets) <= where and len(near) > 1)
            for f in near
        ):
            return "~across a cut"
        if any(
            (f.do == "power" or f.how.startswith("region")) and region(f.targets[0]) in where
            for f in near
        ):
            return "~region without power"
        if j.may_be_stale(e, *where):
            return "~past the ceiling"
        wan = [f for f in near if f.do in ("cut", "link")]
        bad = [
            f
            for f in near
            if f not in wan
            and any(
                "directory" in t or region(t) in where and ("store" in t or t == e.srv)
                for t in f.targets
            )
        ]
        if len(bad) + bool(wan) > 1:
            return "P11 several faults"
        if bad:
            return "P12 one bad member"
        if wan:
            flood = any(f.sent < t < f.off for f in wan if e.t1 > f.undoing for t in j.floods)
            return "P10/B11 heal flood" if flood else "P7/B7 cut"
        return "P11 calm"

    def stalled(j, e):
        """The recorder was short of CPU, so this request's time says nothing."""
        return (
            sum(
                min(x.t1, e.t1) - max(x.t0, e.t0)
                for x in j.of["lag"]
                if x.t0 < e.t1 and e.t0 < x.t1
            )
            > e.t1 - e.t0 - 2
        )

    def served(j, what, ok, e, homes, why=""):
        setting, took = j.setting(e, homes), e.t1 - e.t0
        late = took > (2.0 if what == "command" else 2.2)
        if late and j.stalled(e) and (ok or why in ("TIMEOUT", "CLOSED")):
            return j.case(
                f"~{what} {'right but late' if ok else 'unanswered'} while the recorder itself stalled",
                False,
                e,
            )
        if (
            what != "command"
            and not ok
            and not late
            and setting in ("P12 one bad member", "P11 several faults")
            and any(
                f.sent < e.t1 and e.t0 < f.on + 2 or f.undoing < e.t1 < f.well + 1 for f in j.faults
            )
        ):
            return j.case(f"~{what} failed within 2 s of a member's fault", False, e, why)
        j.case(
            f"{setting}: good {what} served" if setting[0] != "~" else f"{setting}: good {what}",
            ok and not late,
            e,
            f"{why} {took:.2f}s",
        )

    # ---- rules
    def sign_ins(j):
        for e in j.of["signin"]:
            if e.st in (429, 503) and e.code in ("overloaded", "throttled"):
                j.case("API-6 Retry-After", e.ra, e)
            if hasattr(e, "step"):
                continue
            sure, may = j.locked(("principal", e.who), e)
            if sure:
                j.case(
                    ("P15 local lock" if sure[0].kind == "local" else "CORE-2 lock")
                    + " refuses a sign-in",
                    e.st != 200,
                    e,
                )
            elif j.is_stale(e):
                j.case("P7/B7 refuses past the ceiling", e.st != 200, e)
            elif e.st in (401, 403):
                j.case("P11 no refusal without a cause (sign-in)", may, e)
            elif not may:
                j.served("key sign-in", e.st == 200, e, (), e.code or e.st)
        codes = [e for e in j.of["signin"] if hasattr(e, "step")]
        by_person = group(codes, lambda e: e.who)
        for tries in group(codes, lambda e: (e.who, e.step)).values():
            good = [e for e in tries if e.st == 200]
            if len({e.rid for e in tries}) > 1 or len(good) > 1:
                j.case(
                    "P3/B3 a step signs in once",
                    len({e.id for e in good}) <= 1 and len({e.rid for e in good}) <= 1,
                    tries[0],
                )
            for e in tries:
                if any(g.rid == e.rid and g.t1 < e.t0 for g in good) and e.st in (200, 401):
                    j.case("P3 a retry gets the same sign-in", e.st == 200, e)
                elif e.st == 401:
                    j.case(
                        "P11 no refusal without a cause (code)",
                        any(
                            o.rid != e.rid and o.t0 < e.t1 and o.step >= e.step
                            for o in by_person[e.who]
                        )
                        or any(m.first < e.t1 < m.saved + 90 for m in j.eras),
                        e,
                    )
                if j.in_a_cut(e):
                    j.case("P4/B4 no code in a cut", e.st != 200, e)
                elif e.st != 401 and not any(
                    f.sent < e.t1 and e.t0 < f.well + 10 for f in j.faults
                ):
                    j.case("P11 calm: code sign-in served", e.st == 200, e)

    def mints(j):
        for e in j.of["mint"]:
            hits, homes, signed = j.hits_on_sign_in(e.si), j.homes_of(e.box, e), j.signed[e.si]
            owed, (sure, may) = j.owed(hits, e), j.locked(("box", e.box), e)
            age = e.t0 - signed.t1 - j.life.sign_in
            if e.code in ("overloaded", "throttled"):
                j.case("API-6 Retry-After", e.ra, e)
            if owed:
                j.case(j.promise_of(owed, e) + ": dead sign-in mints nothing", e.st != 200, e)
            elif sure:
                j.case(
                    ("P15 local lock" if sure[0].kind == "local" else "CORE-2 lock")
                    + " refuses a mint",
                    e.st != 200,
                    e,
                )
            elif age > 1:
                j.case("CORE-1 sign-in expires", e.st != 200, e)
            elif j.is_stale(e) or len(homes) == 1 and j.is_stale(e, homes[0]):
                j.case("P7/B7 refuses past the ceiling", e.st != 200, e)
            else:
                cause = (
                    j.possible(hits, e)
                    or may
                    or e.t1 - signed.t0 > j.life.sign_in - 1
                    or j.edited(e.box, e)
                    or j.may_lack_a_role(e.who, e, e.box)
                    or j.locked(("principal", e.who), e)[1]
                )
                if e.st in (401, 403) or e.code == "stale":
                    j.case(
                        "P11 no refusal without a cause (mint)",
                        cause if e.st != 503 else j.may_be_stale(e, region(e.srv), *homes),
                        e,
                    )
                elif not cause and region(signed.srv) == region(e.srv):
                    j.served("mint", e.st == 200, e, homes, e.code or e.st)
            if e.st == 200:
                j.name_of(e)

    def name_of(j, e):
        earlier = [
            s
            for s in j.pairs[e.who, e.box]
            if s.began < e.t1 and any(m.kind != "logout" for m in j.possible(s.hits, e))
        ]
        moving = any(
            m.first < e.t1 and e.t0 < j.settled(m.saved)
            for m in j.marks["box", e.box]
            if m.kind in ("edit", "readdress")
        )
        if not moving and not any(
            o.began < e.t1 and o.accounted > e.t0 for s in earlier for o in j.lines[s.line]
        ):
            j.case(
                "SHELL-2/3 the plain name returns"
                if earlier
                else "SHELL-2 no numbered name without a mark",
                e.user == e.who,
                e,
            )

    def redemptions(j):
        for shells in group(j.shells.values(), lambda s: s.tok).values():
            if len(shells) > 1:
                j.case(
                    "P1/B1 a token redeems once",
                    sum(s.passed < NEVER for s in shells) <= 1,
                    shells[0],
                )
            for s in shells:
                j.redemption(s, [o for o in shells if o is not s and not o.wrong])

    def redemption(j, s, rivals):
        decided = sorted((e for e in s.redeem if e.res in ("PASS", "FAIL")), key=lambda e: e.t1)
        for e in decided[1:]:
            if e.t1 < s.began + 60:
                j.case(
                    "P2/B2/B9 a resend gets the same answer",
                    (e.res, e.attrs) == (decided[0].res, decided[0].attrs),
                    e,
                    decided[0].why,
                )
                if e.res == decided[0].res == "FAIL":
                    j.case(
                        "~a resend's refusal has the same words",
                        e.why == decided[0].why,
                        e,
                        decided[0].why,
                    )
            else:
                j.case(
                    "P2 no later copy turns a refusal into a login",
                    e.res == "FAIL" or decided[0].res == "PASS",
                    e,
                )
        token = s.token
        if s.wrong:
            return j.case("P1 wrong user or device is refused", s.passed == NEVER, s)
        if decided:
            e = decided[0]
            copies = [c for c in s.redeem if c.t0 < e.t1 and c.res != "NOCONN"]
            span = Row(srv=e.srv, t0=s.began, t1=e.t1)
            homes, owed = j.homes_of(s.box, span), [j.owed(s.hits, c) for c in copies]
            if all(owed):
                j.case(
                    j.promise_of(owed[0], copies[0]) + ": dead token is refused", e.res == "FAIL", e
                )
            elif s.began > token.t1 + j.life.token + 1:
                j.case("CORE-1 token expires", e.res == "FAIL", e)
            elif all(j.is_stale(c) for c in copies):
                j.case("P7/B7 refuses past the ceiling", e.res == "FAIL", e)
            elif e.res == "PASS" and token.who in j.policy_jobs and "priv-lvl" in e.attrs:
                j.case(
                    "POL-1 a RADIUS login gets the present role",
                    int(re.search(r"priv-lvl=(\d+)", e.attrs)[1])
                    in {1 + m.version % 15 for m in j.policies(token.who, span, homes)},
                    e,
                )
            elif e.res == "FAIL":
                causes = {
                    "already_used": any(o.began < e.t1 for o in rivals),
                    "unknown_token": e.t1 > token.t0 + j.life.token - 1
                    or any(
                        f.do == "power"
                        and region(f.targets[0]) in homes
                        and token.t0 < f.well
                        and f.sent < e.t1
                        for f in j.faults
                    )
                    or any(
                        m.kind in ("edit", "readdress")
                        for m in j.marks["box", s.box]
                        if m.first < e.t1 and token.t0 < max(m.due.values())
                    ),
                    "barred": j.may_be_barred(s, e) or s.user != token.user,
                    "stale": j.may_be_stale(span, *homes, *(region(c.srv) for c in copies)),
                    "no_role": j.may_lack_a_role(token.who, span, s.box) or j.edited(s.box, span),
                    "sign_in_expired": e.t1 > j.signed[token.si].t0 + j.life.sign_in - 1,
                }
                j.case(
                    "P11 no refusal without a cause (login)",
                    causes.get(e.why)
                    or j.possible(s.hits, e)
                    or j.locked(("box", s.box), span)[1]
                    or j.locked(("principal", token.who), span)[1],
                    e,
                )
        for e in s.redeem:
            if (
                not j.possible(s.hits, e)
                and not j.edited(s.box, e)
                and s.began < token.t0 + j.life.token - 2
                and not j.may_lack_a_role(token.who, e, s.box)
                and not j.moved_since(s, e)
            ):
                j.served(
                    "login", e.res in ("PASS", "FAIL"), e, j.homes_of(s.box, e), e.why or e.res
                )

    def moved_since(j, s, e):
        return any(
            m.kind == "readdress" and s.t0 < max(m.due.values()) and m.first < e.t1
            for m in j.marks["box", s.box]
        )

    def commands(j):
        for s in j.shells.values():
            denied_at, mates = {}, [o for o in j.lines[s.line] if o is not s]
            for e in sorted(s.ask, key=lambda e: e.t0):
                j.command(s, e, [o for o in mates if o.began < e.t1])
                if e.t1 < s.closed and e.why == "revoked":
                    denied_at.setdefault(e.srv, e.t1)
                if denied_at.get(e.srv, NEVER) < e.t0 and e.t1 < s.closed:
                    j.case("P6 a server that has denied never permits again", e.res != "PASS", e)

    def command(j, s, e, mates):
        homes, who, here = j.homes_of(s.box, e), s.token.who, region(e.srv)
        permit, no_fallback = e.res == "PASS", j.boxes[s.box].no_fallback
        if e.res == "ERROR":
            j.case(
                "DEV-1 ERROR only with no_fallback, and only if undecided",
                no_fallback and e.why in UNDECIDED,
                e,
            )
        if e.t1 > s.closed:
            if not mates and s.accounted + 5.1 < e.t0:
                j.case("SHELL-4 rights end with the stop", not permit, e)
            return
        owed = j.owed(s.hits, e)
        revoking = [m for m in owed if m.kind != "logout"]
        if revoking and s.platform != "junos":
            j.case(
                j.promise_of(revoking, e) + ": revoked shell is denied",
                not permit,
                e,
                ",".join(m.story for m in revoking),
            )
            if not j.edited(s.box, e) and j.setting(e) not in (
                "~server down",
                "~server starve",
                "~server stutter",
                "~region without power",
            ):
                if e.t1 - e.t0 >= 2 and j.stalled(e):
                    return j.case(
                        "~denial late or unanswered while the recorder itself stalled", False, e
                    )
                j.case(
                    "P6/DEV-1 a revoked shell gets its denial within 2 s",
                    e.res in ("FAIL", "ERROR", "PASS") and e.t1 - e.t0 < 2,
                    e,
                    f"{e.t1 - e.t0:.2f}s",
                )
        elif owed:
            if not any(o.accounted + 5.1 > e.t0 and not j.owed(o.hits, e) for o in mates):
                j.case("SHELL-7 logout: shell expires", not permit, e)
        elif j.is_stale(e):
            j.case("P7/B7 refuses past the ceiling", not permit, e)
        elif e.t0 > s.passed + j.life.login + 1:
            if not mates:
                j.case("CORE-1 login expires", not permit, e)
        elif e.cmd == "reload":
            j.case("POL-2 a forbidden command is denied", not permit, e)
        else:
            cause = (
                j.possible(s.hits, e)
                or j.may_be_barred(s, e)
                or e.t1 > s.began + j.life.login - 1
                or j.edited(s.box, e)
                and not (e.why in ("revoked", "barred", "no_login") and j.moved_since(s, e))
                or j.locked(("principal", who), e)[1]
                or j.locked(("box", s.box), e)[1]
            )
            if who in j.policy_jobs:
                fits = [
                    m.granted and (not e.cmd or int(e.cmd.split()[2]) == m.version)
                    for m in j.policies(who, e, [here])
                ]
                if not any(fits):
                    return j.case(
                        "POL-1/API-1 an old or refused policy permits nothing", not permit, e
                    )
                cause = cause or not all(fits)
            if cause:
                return
            if (
                e.res == "FAIL"
                and e.why not in UNDECIDED
                and not (e.why == "stale" and j.may_be_stale(e, here, *homes))
            ):
                j.case("P11 no good command is denied on the merits", False, e)
            else:
                j.case("P11 no good command is denied on the merits", True)
                if j.setting(e, homes) == "~server down" and any(
                    f.do == "pause" and e.srv in f.targets and f.sent < e.t1 and e.t0 < f.off
                    for f in j.faults
                ):
                    j.case("P11 a paused server denies no good command", e.res != "FAIL", e)
                j.served("command", permit, e, homes, e.why or e.res)

    def records(j):
        for e in j.of["acct"]:
            s = j.shells[e.sh]
            if not j.edited(s.box, e):
                if (
                    e.what == "cmd"
                    and e.res == "CLOSED"
                    and j.boxes[s.box].no_fallback
                    and j.setting(e) != "~server down"
                ):
                    j.case("~DEV-11 a device is sent on", False, e)
                else:
                    j.served(
                        "accounting",
                        e.res == "PASS",
                        e,
                        j.homes_of(s.box, e) if e.what != "cmd" else (),
                        e.why or e.res,
                    )

    def writes(j):
        for rid, tries in j.attempts.items():
            intent, saved = j.intents[rid], [e for e in tries if e.st == 200]
            if intent.path.endswith("local-marks"):
                for e in tries:
                    if e.st == 200:
                        j.case(
                            "CORE-7 a local lock answers local",
                            e.outcome == "local" and e.region == region(e.srv),
                            e,
                        )
                    elif e.st != 401:
                        j.case(
                            "~a local lock is taken",
                            j.setting(e)[0] == "~" and j.setting(e) != "~past the ceiling",
                            e,
                            e.code,
                        )
                continue
            if len(saved) > 1:
                j.case(
                    "API-1 a retry applies at most once",
                    len({e.index for e in saved}) == 1,
                    saved[-1],
                    getattr(intent, "how", ""),
                )
            for e in tries:
                if j.in_a_cut(e):
                    j.case("P8/B8 a change in a cut fails visibly", e.st != 200, e)
                    if j.in_a_cut(e, 3) and j.setting(e) != "~server down":
                        j.case(
                            "~a change long inside a cut is refused, not unknown", e.st != 504, e
                        )
                elif e.st == 503 and any(g.t1 < e.t0 for g in saved):
                    pass
                elif e.st in (400, 404, 409, 500) and any(g.t1 < e.t0 for g in saved):
                    j.case(
                        "API-1 the retry of a saved request is saved",
                        False,
                        e,
                        getattr(intent, "how", ""),
                    )
                elif (
                    not any(f.sent < e.t1 and e.t0 < f.well + 10 for f in j.faults) and e.st != 401
                ):
                    j.case("P11 calm: write served", e.st == 200, e, getattr(intent, "how", ""))
        for e in j.of["roles"]:
            if e.st == 200 and e.rules:
                j.case(
                    "P8/POL-5 a change is never seen in half",
                    len(e.rules) == 2 and len({r.split()[2] for r in e.rules}) == 1,
                    e,
                )

    def statuses(j):
        saved = sorted((e.t1, e.index) for e in j.of["write"] if e.st == 200 and e.index)
        for at in range(1, len(saved)):
            saved[at] = saved[at][0], max(saved[at][1], saved[at - 1][1])
        for server, seen in group(
            (e for e in j.of["status"] if e.st == 200), lambda e: e.srv
        ).items():
            serving = sorted((e for e in seen if e.state in ("current", "cut")), key=lambda e: e.t1)
            ends, highest = [e.t1 for e in serving], []
            for e in serving:
                highest.append(max(highest[-1] if highest else 0, e.index))
            for e in serving:
                at = bisect.bisect(ends, e.t0) - 1
                j.case(
                    "CORE-4/P9 a serving mirror only moves forward",
                    at < 0 or e.index >= highest[at],
                    e,
                )
                at = bisect.bisect(saved, (e.t0 - 2,)) - 1
                while (
                    at >= 0 and e.state == "cut" and j.deadline(saved[at][0], region(server)) > e.t0
                ):
                    at -= 1
                j.case(
                    "P6 a serving server has each mark that is due",
                    at < 0 or e.index >= saved[at][1],
                    e,
                    at >= 0 and f"saved {saved[at][0] - j.zero:.2f} index {saved[at][1]}",
                )
            for e in seen:
                if j.in_a_cut(e, 4):
                    j.case("OPS-13 a cut server does not say current", e.state != "current", e)

    def listings(j):
        mine = group((s for s in j.shells.values() if s.may_be_in), lambda s: s.token.who)
        for e in j.of["list"]:
            if e.st != 200:
                continue
            rows = group(e.rows, lambda row: row[0])
            for s in mine[e.who]:
                homes, states = j.homes_of(s.box, e), {row[1] for row in rows.get(s.tok, ())}
                moving = any(
                    m.first < e.t1 and e.t0 < j.settled(m.saved)
                    for m in j.marks["box", s.box]
                    if m.kind in ("edit", "readdress")
                )
                if set(homes) & set(e.unanswered) or moving and e.unanswered:
                    continue
                told = any(
                    d.box == s.box and d.port == s.port and d.t0 < e.t1 for d in j.of["disconnect"]
                )
                if (
                    s.passed < e.t0
                    and s.closed > e.t1
                    and not told
                    and (s.platform != "ios" or s.rad or e.t1 < s.began + j.life.login)
                ):
                    j.case(
                        "SHELL-8 an open shell is listed",
                        states or any(line["user"] in (e.who, "*") for line, _ in e.unnamed),
                        e,
                        f"shell {s.sh}",
                    )
                    if states and [
                        m
                        for m, sure in s.hits
                        if sure
                        and m.kind not in ("logout", "local")
                        and max(m.due[r] for r in homes) < e.t0
                    ]:
                        j.case(
                            "SHELL-8 a revoked shell is not listed as live",
                            not states & {"live", "expired"},
                            e,
                            f"shell {s.sh} {states}",
                        )
                    elif (
                        states
                        and not j.possible(s.hits, e)
                        and not j.may_be_barred(s, e)
                        and not moving
                        and e.t1 < s.began + j.life.login - 1
                    ):
                        j.case(
                            "SHELL-8 a good shell is listed as live",
                            states == {"live"},
                            e,
                            f"shell {s.sh} {states}",
                        )
                elif (
                    s.accounted < e.t0
                    and not moving
                    and all(o.accounted < e.t0 or o.began > e.t1 for o in j.lines[s.line])
                ):
                    j.case(
                        "SHELL-3 a line empties once all its records have come",
                        not states,
                        e,
                        f"shell {s.sh} {states}",
                    )

    def searches(j):
        owed = []
        for e in j.of["acct"]:
            if e.res == "PASS":
                owed.append(("a" + e.uid, e, j.shells[e.sh].token.who, j.shells[e.sh].box))
        owed += [("m" + e.id.split(":")[1], e, e.who, e.box) for e in j.tokens.values()]
        for s in j.shells.values():
            owed += [
                ("r" + s.tok.split(":")[1], e, s.token.who, s.box)
                for e in s.redeem
                if e.res == "PASS"
            ]
        owed += [("s" + e.id, e, e.who, None) for e in j.of["signin"] if e.st == 200]
        owed += [("w" + e.rid, e, None, None) for e in j.of["write"] if e.st == 200]
        owed.sort(key=lambda o: o[1].t0)
        starts = [o[1].t0 for o in owed]
        for search in j.of["search"]:
            final = getattr(search, "final", False)
            if final:
                j.case(
                    "AUD-3 the last search is whole",
                    search.st == 200 and not search.unanswered,
                    Row(
                        k="search",
                        srv=search.srv,
                        t0=search.t0,
                        t1=search.t1,
                        st=search.st,
                        unanswered=search.unanswered,
                    ),
                )
                j.cases["AUD-5 no token or sign-in is in the log"] += search.secrets - 1
                j.case("AUD-5 no token or sign-in is in the log", not search.leaked)
            if search.st != 200:
                continue
            found, brief = set(search.keys), Row(
                k="search",
                srv=search.srv,
                t0=search.t0,
                t1=search.t1,
                query=search.query,
                unanswered=search.unanswered,
            )
            j.case(
                "AUD-3 once and in time order",
                not search.twice and not search.unordered,
                brief,
                f"twice {search.twice} unordered {search.unordered}",
            )
            for key, e, who, box in owed[
                bisect.bisect(starts, search.since) : bisect.bisect(starts, search.t0)
            ]:
                if (
                    e.t1 < search.t0
                    and region(e.srv) not in search.unanswered
                    and search.query.get("user", who) == who
                    and search.query.get("device", box) == box
                ):
                    j.case(
                        "P13/AUD-1 each acknowledged record is kept"
                        if final
                        else "AUD-3 a search has each record or names its region",
                        key in found,
                        e if final else brief,
                        key
                        if final
                        else f"{key} at {e.srv} {e.t0 - j.zero:.2f}-{e.t1 - j.zero:.2f}",
                    )

    def disconnects(j):
        told, end = group(j.of["disconnect"], lambda e: (e.box, e.port)), max(
            e.t0 for e in j.of["status"]
        )
        for s in j.shells.values():
            if s.rad and s.may_be_in and hasattr(j.boxes[s.box], "disconnect_port"):
                got, home = told.get((s.box, s.port), []), j.boxes[s.box].region
                due = min(
                    (
                        j.settled(max(m.due[home], s.passed), 12)
                        for m, sure in s.hits
                        if sure and m.kind not in ("logout", "local")
                    ),
                    default=NEVER,
                )
                if due < min(s.closed, end) and s.passed < NEVER:
                    j.case("SHELL-11 a revoked RADIUS login is disconnected", got, s)
                elif not any(m.kind != "logout" for m, _ in s.hits):
                    j.case("SHELL-11 no other login is disconnected", not got, s)

    def trail(j):
        if not j.audit:
            return
        marks = group((r for r in j.audit if r["event"] == "mark"), lambda r: r.get("request_id"))
        edits = {r.get("request_id") for r in j.audit if r["event"] == "edit"}
        changed = {
            r.get("request_id") for r in j.audit if r["event"] == "change" and r["outcome"] == "ok"
        }
        for rid, intent in j.intents.items():
            tries = j.attempts[rid]
            saved = [e for e in tries if e.st == 200]
            if saved and intent.path == "/v1/marks":
                j.case(
                    "P13 a saved mark has its record",
                    any(r.get("index") == str(saved[0].index) for r in marks[rid]),
                    saved[0],
                )
            elif saved and intent.path == "/v1/changes" and intent.effects:
                j.case("AUD-4 a saved change has its edits", rid in edits, saved[0])
            elif tries and not any(e.st in MAY_APPLY for e in tries):
                j.case(
                    "API-1/P8 a refused request is never applied",
                    rid not in changed and not any("index" in r for r in marks[rid]),
                    tries[0],
                )
        savings = group(
            (
                r
                for r in j.audit
                if r["event"] == "mark" and "local_lock" in r and r["kind"] == "lock"
            ),
            lambda r: r["local_lock"],
        )
        taken = {
            r["local_lock"]: r
            for r in j.audit
            if r["event"] == "local_lock" and r.get("request_id") in j.intents
        }
        end = max(e.t0 for e in j.of["status"])
        for number, r in taken.items():
            intent, indexes = j.intents[r["request_id"]], {
                x["index"] for x in savings[number] if "index" in x
            }
            saved = min((e.t1 for e in j.attempts[intent.rid] if e.st == 200), default=NEVER)
            restored = any(
                intent.t0 < max(m.due.values()) and m.first < j.settled(saved) for m in j.eras
            )
            if not intent.effects[0]["held"] and j.settled(saved) < end and not restored:
                j.case(
                    "P15 a local lock is saved exactly once",
                    len(indexes) == 1 or not indexes and savings[number],
                    intent,
                    f"{number} {indexes}",
                )
        logins = group(
            (
                r
                for r in j.audit
                if r["event"] == "redeem" and r["outcome"] == "ok" and ":story-" not in r["token"]
            ),
            lambda r: r["token"],
        )
        spent = {s.tok for s in j.shells.values() if s.may_be_in}
        for token, records in logins.items():
            j.case(
                "P1 the log shows one login for a token",
                len({(r["device"].split("-r")[0], r.get("port")) for r in records}) == 1
                and token in spent,
                None,
                token,
            )

    def claims(j):
        for e in j.of["claim"]:
            local, here = getattr(e, "local", None), region(e.srv)
            due = j.deadline(e.saved, here) if not local else e.saved + (2 if here == local else 7)
            if due < e.t0:
                j.case(e.rule, e.holds, e, f"saved {e.saved - j.zero:.2f}")

    # ---- report
    def show(j, e, note):
        if e is None:
            return str(note)
        near = [
            f"{f.do} {','.join(f.targets[:2])} {f.was} {f.how} [{f.on - j.zero:.1f},{f.off - j.zero:.1f},{f.well - j.zero:.1f}]"
            for f in j.faults
            if f.sent < e.t1 and e.t0 < f.well + 3
        ]
        fields = {
            k: v
            for k, v in vars(e).items()
            if k
            not in ("t0", "t1", "rows", "unnamed", "token", "redeem", "ask", "acct", "hits", "line")
            and v not in (None, "")
        }
        box = j.shells[e.sh].box if hasattr(e, "sh") else ""
        return f"{e.t0 - j.zero:.2f}-{e.t1 - j.zero:.2f} {' '.join(f'{k}={v}' for k, v in fields.items())} {box} | {note} | {'; '.join(near)}"


def load(folder):
    lines = (
        lambda name: [json.loads(line) for line in open(Path(folder, name))]
        if Path(folder, name).exists()
        else []
    )
    return lines("record.jsonl"), lines("audit.jsonl")


def main(*args):
    rule = args[args.index("-v") + 1] if "-v" in args else None
    cases, broken, requests = collections.Counter(), collections.Counter(), 0
    for folder in args[: args.index("-v")] if rule else args:
        j = Judge(*load(folder))
        requests += sum(
            len(j.of[k])
            for k in (
                "signin",
                "mint",
                "redeem",
                "ask",
                "acct",
                "write",
                "list",
                "search",
                "status",
                "locks",
                "roles",
            )
        )
        print(
            f"== {folder}: {len(j.faults)} faults, {len(j.audit)} audit records, load's longest stall {max((e.t1 - e.t0 for e in j.of['lag']), default=0):.2f} s"
        )
        cases.update(j.cases)
        for name, found in sorted(j.broken.items()):
            broken[name] += len(found)
            if rule in name if rule else name[0] != "~":
                print(f"-- {name}: {len(found)}")
                for each in found[:60] if rule else found[:: max(1, len(found) // 3)][:3]:
                    print("    ", j.show(*each)[:420])
    for name in sorted(cases) if not rule else ():
        print(f"{cases[name]:9} {broken[name]:6}  {name}")
    print(f"{requests} requests")
    return any(name[0] != "~" for name in +broken)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
