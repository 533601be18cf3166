#!/usr/bin/env python3
"""promises.py FOLDER... prints each promise's cases and violations, and exits 1 if any fails.

A rule yields the promise, whether it held, and the call.
"""

import collections
import json
import re
import sys

from history import NODE_FAULTS, History
from old_server import GOOD


def took(call):
    return call["end"] - call["t"]


def is_told_its_name(login):
    return login["kind"] == "slip" and "Log in as" in login["why"]


def secrets(run):
    heard = json.dumps(run.of("heard")).lower()
    logs = " ".join([*run.logs, json.dumps(run.audit)]).lower()
    ours = {it["token"] for it in run.of("mint") if it["token"]}
    ours |= {text for it in run.of("secrets") for text in it["texts"]}
    cookies = [it["reply"]["cookie"] for it in run.of("cookie") if it["got"] == "yes"]
    ours |= {re.split("[=;]", it)[1] for it in cookies}
    for text in ours:
        yield "no token, key or sign-in goes upstream", text.lower() not in heard, text
    for text in ours | {it["password"] for it in run.of("login") if it["kind"] == "old"}:
        yield "no password or token is in a log", text.lower() not in logs, text


def tokens(run):
    heard, shown = {it["line"] for it in run.of("heard") if it["kind"] != "account"}, {}
    for it in run.of("login", "command"):
        if it["id"]:
            yield "a tagged name is never passed on", it["line"] not in heard, it
            if run.faults(it, ["upstream"]) and run.is_served(it) and not run.is_stalled(it):
                yield "a token never waits for the upstream", took(it) < 0.8, it
        if it["op"] == "command":
            if it["id"] and run.is_served(it) and not run.marks(it):
                yield "a token's good command is permitted", it["got"] == "yes", it
        elif it["id"]:
            shown.setdefault(it["id"], []).append(it)
        elif it["kind"] == "slip":
            yield "a token in the wrong place is refused", it["got"] != "yes", it
    # A refusal that gives the right name spends the token, and asks for a new one.
    barred = " ".join(it["password"].lower() for it in run.of("login") if is_told_its_name(it))
    for mint in run.of("mint"):
        if calls := shown.get(mint["id"]):
            passes = sum(it["got"] == "yes" for it in calls)
            yield "a token comes with a tagged name", mint["user"] != mint["who"], mint
            yield "a token works at most once", passes <= 1, calls
            home = {"region": mint["stand_in"] or mint["region"]}
            first = [it | home | {"t": mint["t"]} for it in calls if it["kind"] != "again"]
            if mint["token"] in barred:
                continue
            if all(run.is_served(it) and not run.marks(it) for it in first):
                kind = "stand-in's" if mint["stand_in"] else "fresh"
                yield f"a {kind} token logs in", passes > 0, calls


def old_passwords(run):
    heard = {(it["kind"], it["line"], it["words"][-1]): it for it in run.of("heard")}
    for it in run.of("login", "command"):
        if it["id"] or it.get("kind") == "slip":
            continue
        is_login = it["op"] == "login"
        copy = heard.get((it["op"], it["line"], it["password"] if is_login else it["words"][-1]))
        is_good = it["password"].startswith(GOOD) if is_login else "cmd=debug" not in it["words"]
        if it["got"] == "yes":
            yield "only the upstream admits a plain name", bool(copy) and is_good, it
        if copy:
            sent = it["user"], it["name"] if it["upstream"] == "proxy" else None
            yield "the upstream learns name and device", (copy["user"], copy["device"]) == sent, it
        if not run.is_served(it) or run.marks(it) or run.is_stalled(it):
            continue
        states = run.upstream(it)
        # A password that came with the request waits for the server that took it.
        if all(re.search("well|slow", s) and not (is_login and "hung" in s) for s in states):
            verdict = "yes" if is_good else "no"
            yield "the upstream's verdict reaches the device", it["got"] == verdict, it
        elif "did not answer" in it["why"]:
            wanted = "error" if is_login or it["no_fallback"] else "no"
            yield "with no verdict, FAIL or ERROR as documented", it["got"] == wanted, it
        if not is_login:
            yield "an old shell's command is answered in 2 s", took(it) < 2, it


def marks(run):
    heard = {(it["kind"], it["line"], it["words"][-1]) for it in run.of("heard")}
    for it in run.of("mint", "login", "command"):
        if not (mark := run.enforced(it)):
            continue
        if it["op"] == "mint":
            if mark["by"] != "token":
                yield "a marked cookie mints nothing", it["got"] != "yes", it
        elif not it["id"]:
            key = it["op"], it["line"], (it["words"] or [it["password"]])[-1]
            name = "plain name" if it["user"] == it["who"] else "other spellings"
            yield f"a mark stops the {name}", it["got"] != "yes" and key not in heard, it
        elif mark["by"] != "token" or mark["id"] == it["id"]:
            yield "a mark stops tokens and their shells", it["got"] != "yes", it


def records(run):
    heard = {it["words"][-1] for it in run.of("heard") if it["kind"] == "account"}
    kept = {it["command"].split()[-1] for it in run.audit if it["event"] == "account"}
    logins = {
        it.get("remote_address")
        for it in run.audit
        if (it["event"], it.get("request"), it.get("outcome")) == ("upstream", "login", "ok")
    }
    for it in run.of("account"):
        if it["got"] == "yes":
            word = it["words"][-1]
            yield "accounting reaches the audit log", word.split("=")[1] in kept, it
            stops = run.faults(it | {"end": it["end"] + 5}, ["off", "server off"])
            if not any(stop["whom"].startswith(it["at"]) for stop in stops):
                yield "accounting reaches the upstream", word in heard, it
    for it in run.of("login"):
        if (it["kind"], it["got"]) == ("old", "yes"):
            yield "an old login is audited", it["line"] in logins, it


def python_client(run):
    mints = [it for it in run.of("mint") if it["via"] == "python"]
    counts = collections.Counter(it["token"] for it in mints)
    for it in mints:
        yield "the Python client mints through every fault", it["got"] == "yes", it
        if it["token"]:
            yield "each worker gets a token of its own", counts[it["token"]] == 1, it
        if it["stand_in"]:
            faults = run.faults(it, set(NODE_FAULTS) - {"cut"}, 30)
            yield "it takes no stand-in for a region that answers", bool(faults), it
    for job in {it["who"] for it in mints}:
        used = {it["sign_in"] for it in run.audit if it["event"] == "mint" and "sign_in" in it}
        yield "workers share one sign-in", sum(it.endswith(":" + job) for it in used) == 1, job


def console(run):
    passes = collections.Counter()
    for it in run.of("cookie"):
        passes[it["who"], it["otp"]] += it["got"] == "yes"
        if it["got"] == "yes":
            flags = set(it["reply"]["cookie"].split("; "))
            holds = flags >= {"HttpOnly", "Secure", "SameSite=Strict"}
            holds &= "credential" not in it["reply"]
            yield "the credential is only in a strict cookie", holds, it
    for code, count in passes.items():
        yield "a code signs in at most once", count <= 1, code
    for it in run.of("guard"):
        if it["got"] != "silent":
            yield "a cookie needs its header and origin", it["got"] == it["want"], it
    for it in run.of("mint"):
        if it["via"] == "console" and not run.marks(it):
            kinds = {fault["what"] for fault in run.faults(it, NODE_FAULTS, 10)}
            if run.is_served(it):
                yield "a cookie mints", it["got"] == "yes", it
            elif kinds == {"cut"} and it["at"] == it["region"]:
                yield "a cookie mints in a cut", it["got"] == "yes", it


def recorder(run):
    yield "the recorder did not crash", not run.of("crash"), run.of("crash")


RULES = secrets, tokens, old_passwords, marks, records, python_client, console, recorder


def main(*folders):
    cases, broken = collections.Counter(), collections.Counter()
    for folder in folders:
        run = History(folder)
        print(f"{folder}: {len(run.of('stall'))} stalls of the recorder")
        for promise, holds, call in (case for rule in RULES for case in rule(run)):
            cases[promise] += 1
            broken[promise] += not holds
            if not holds and broken[promise] <= 4:
                print("VIOLATION", promise, json.dumps(call)[:900])
    for promise, count in cases.items():
        print(f"| {promise} | {count:,} | {broken[promise]} |")
    return any(broken.values()) or not cases


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
