#!/usr/bin/env python3
"""lies.py FOLDER... plants a lie for each promise in the records, and exits 1 if one is missed."""

import sys

from history import History
from promises import RULES


def says(**facts):
    return lambda run, call: call.update(facts)


def all_say(**facts):
    def plant(run, calls):
        for call in calls:
            call.update(facts)
        run.calls["login"].append(calls[0])

    return plant


def late(run, call):
    call["end"] += 2


def leak(run, text):
    run.calls["heard"][0]["words"].append(f"cmd-arg={text.upper()}")


def pass_on(run, call):
    run.calls["heard"].append(
        call | {"kind": call["op"], "words": call["words"] or [call["password"]]}
    )


def unhear(run, call):
    run.calls["heard"] = [it for it in run.of("heard") if it["line"] != call["line"]]


def unaudit(run, call):
    run.audit = [it for it in run.audit if it.get("remote_address") != call["line"]]


LIES = {
    "no token, key or sign-in goes upstream": leak,
    "no password or token is in a log": lambda run, text: run.logs.append(f"bad login {text}"),
    "a token in the wrong place is refused": says(got="yes"),
    "a tagged name is never passed on": pass_on,
    "a token never waits for the upstream": late,
    "a token's good command is permitted": says(got="no"),
    "a token comes with a tagged name": lambda run, call: call.update(user=call["who"]),
    "a token works at most once": all_say(got="yes"),
    "a fresh token logs in": all_say(got="no"),
    "a stand-in's token logs in": all_say(got="error"),
    "only the upstream admits a plain name": unhear,
    "the upstream learns name and device": says(user="somebody"),
    "the upstream's verdict reaches the device": says(got="silent"),
    "with no verdict, FAIL or ERROR as documented": says(got="yes"),
    "an old shell's command is answered in 2 s": late,
    "a marked cookie mints nothing": says(got="yes"),
    "a mark stops the plain name": pass_on,
    "a mark stops the other spellings": says(got="yes"),
    "a mark stops tokens and their shells": says(got="yes"),
    "accounting reaches the audit log": unaudit,
    "accounting reaches the upstream": unhear,
    "an old login is audited": unaudit,
    "the Python client mints through every fault": says(got="NoAnswer"),
    "each worker gets a token of its own": lambda run, call: run.calls["mint"].append(call),
    "it takes no stand-in for a region that answers": says(t=1, end=2),
    "workers share one sign-in": lambda run, job: run.audit.append(
        {"event": "mint", "sign_in": f"sign-in:0:{job}"}
    ),
    "the credential is only in a strict cookie": lambda run, call: call["reply"].update(
        credential="lk1"
    ),
    "a code signs in at most once": lambda run, code: run.calls["cookie"].extend(run.of("cookie")),
    "a cookie needs its header and origin": says(got="yes"),
    "a cookie mints": says(got="revoked"),
    "a cookie mints in a cut": says(got="no_majority"),
    "the recorder did not crash": lambda run, _: run.calls["crash"].append({}),
}


def main(*folders):
    caught = {}
    for folder in folders:
        for rule in RULES:
            cases = list(rule(History(folder)))
            for promise in {it[0] for it in cases if it[1]} - caught.keys():
                run = History(folder)
                LIES[promise](run, next(it[2] for it in rule(run) if it[:2] == (promise, True)))
                before, after = (
                    sum(it[:2] == (promise, False) for it in each) for each in (cases, rule(run))
                )
                caught[promise] = after > before
    missed = [promise for promise in LIES if not caught.get(promise)]
    for promise in missed:
        print("MISSED" if promise in caught else "NO CASE", promise)
    print(f"{len(LIES) - len(missed)} of {len(LIES)} lies were caught")
    return bool(missed)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
