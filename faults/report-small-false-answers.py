#!/usr/bin/env python3
"""Small wrong answers of the API and the command, each beside its control, and each named with the promise that it breaks
(API-1, API-5, CLI-1, CLI-3, CLI-5, CLI-6, POL-5, POL-8, SEC-8)."""

import json
import time
from pathlib import Path

from api_kit import (
    api,
    apply,
    command,
    control,
    enrolment,
    invite,
    key_status,
    mark,
    marks,
    new_code_secret,
    new_id,
    new_job,
    run,
    sign_in,
)
from blackbox import seconds_until
from shells import Shell, check, need


def wrong_types(lab, server, credential):
    job, _ = new_job("typed")
    apply(lab, server, principals=[job])
    mark(lab, server, "lock", principal="typed")
    unlock = lambda lock: api(
        lab,
        server,
        "/v1/marks",
        marks({"kind": "unlock", "principal": "typed", "lock": lock}),
        credential,
    )[0]
    control("an unlock that names lock 0", unlock(0), 400)
    check('API-5: an unlock that names lock "", which then releases any lock', unlock(""), 400)
    change = lambda **more: api(
        lab, server, "/v1/changes", {"request_id": new_id(), **more}, credential
    )[0]
    control('dry_run "yes"', change(dry_run="yes"), 400)
    check('API-5: dry_run "", which is then a real change', change(dry_run=""), 400)
    check(
        "API-5: admin -1, which then makes an admin",
        change(dry_run=True, principals=[{"name": "x", "kind": "job", "admin": -1}]),
        400,
    )


def new_hash_for_a_key(lab, server, credential):
    job, key = new_job("rekeyed")
    apply(lab, server, principals=[{**job, "keys": [{**job["keys"][0], "hash": "0" * 64}]}])
    status, reply = api(
        lab, server, "/v1/changes", {"request_id": new_id(), "principals": [job]}, credential
    )
    time.sleep(1)
    check(
        "POL-8: a key whose mistyped hash was corrected works, or apply said that it will not",
        status != 200 or bool(reply["diff"]["warnings"]) or key_status(lab, server, key) == 200,
        True,
    )
    own = api(lab, server, "/v1/whoami", None, credential)[1]["key"]

    def dry_and_real(keys):
        last = {"name": "admin", "kind": "job", "admin": True, "keys": keys}
        return [
            api(
                lab,
                server,
                "/v1/changes",
                {"request_id": new_id(), "dry_run": dry, "principals": [last]},
                credential,
            )[0]
            for dry in (True, False)
        ]

    control("dry run and change that take the last admin's key", dry_and_real([]), [409, 409])
    check(
        "POL-5: dry run and change that give that key another hash",
        dry_and_real([{"id": own, "hash": "1" * 64}]),
        [409, 409],
        [400, 400],
    )


def retry_after_stepping_down(lab, server):
    admin, key = new_job("leaving", admin=True)
    apply(lab, server, principals=[admin])
    for stays in (True, False):
        (lab.dir / "me.yaml").write_text(
            json.dumps(
                {
                    "principals": [
                        {"name": "leaving", "kind": "job", "admin": stays, "groups": ["x"]}
                    ]
                }
            )
        )
        first = json.loads(
            command(lab, [server], "apply", "--json", lab.dir / "me.yaml", key=key)[1]
        )
        time.sleep(1)
        (control if stays else check)(
            f"API-1: exit code of the retry of a saved change, where its author stays an admin={stays}",
            command(
                lab, [server], "apply", "--retry", first["request_id"], lab.dir / "me.yaml", key=key
            )[0],
            0,
            4,
        )


def odd_text(lab, server, credential):
    for pattern in ("\U0001F600", "\ud83d"):
        role = {"name": "odd", "privilege": 1, "rules": [{"permit": pattern}]}
        status = api(
            lab, server, "/v1/changes", {"request_id": new_id(), "roles": [role]}, credential
        )[0]
        time.sleep(1)
        stored = (
            api(lab, server, "/v1/roles?name=odd", None, credential)[1]["records"][0]["rules"][0][
                "permit"
            ]
            if status == 200
            else pattern
        )
        (check if pattern == "\ud83d" else control)(
            f"CLI-6: the pattern {pattern!a} is refused, or kept as it was given",
            ascii(stored),
            ascii(pattern),
        )
    apply(lab, server, principals=[{"name": "short", "kind": "engineer"}])
    enrol = lambda password: api(
        lab,
        server,
        "/v1/enrolments",
        enrolment(password, new_code_secret()),
        invite(lab, server, "short"),
    )[0]
    control("a password of 11 letters", enrol("a" * 11), 400)
    check("SEC-8: a password of 6 emoji", enrol("\U0001F600" * 6), 400)


def schema():
    values = (
        Path("docs/openapi.yaml")
        .read_text()
        .split("\n    Values:")[1]
        .split("additionalProperties")[0]
    )
    control("openapi.yaml lets a diff's groups be a list", "groups:" in values, True)
    check(
        "API-5: it lets a diff's admin_rights and invite_groups be the lists that they are",
        "admin_rights:" in values and "invite_groups:" in values,
        True,
    )


def commands(lab, server, key):
    job = next(lab.jobs())
    Shell(lab, server, job, lab.device(0, "nxos"), task=1)
    for name, judge in (("whoami", control), ("logins", check)):
        need(name, command(lab, [server], name, key=key, home="empty")[0], 0)
        judge(
            f"CLI-3: files that {name} writes, given a key",
            len(list((lab.dir / "empty").glob("*"))),
            int(name == "logins"),
        )
    (kept,) = (lab.dir / "empty").glob("*")
    check(
        "CLI-3: that file is the listing for a close, with mode 0600 and no secret",
        (
            kept.name.startswith("seen-lines-"),
            kept.stat().st_mode & 0o777,
            any(secret in kept.read_text() for secret in (key.split("_")[2], "lk1.")),
        ),
        (True, 0o600, False),
    )
    for name, judge in (("enrol", control), ("apply", check)):
        judge(
            f"CLI-3: {name} repeats a key that was given in error",
            key.split("_")[2] in command(lab, [server], name, key, key=key)[2],
            False,
        )
    for home in ("one", "other"):
        need("login", command(lab, [server], "login", key=key, home=home)[0], 0)
    lab.do("cut", "west")
    need(
        "west knows that it is cut",
        seconds_until(lambda: api(lab, server, "/v1/status")[1]["state"] == "cut", 20) is None,
        False,
    )
    need("lock --here", command(lab, [server], "lock", "--here", job["name"], key=key)[0], 0)
    for name, judge in (("access", control), ("whoami", check)):
        judge(
            f"CLI-5: {name} says that a cut may hide changes",
            "cut" in command(lab, [server], name, key=key)[2],
            True,
        )
    mine = json.loads(command(lab, [server], "whoami", "--json", home="one")[1])["sign_in"]
    control(
        "revoke of one's sign-in, with LATCHKEY_SERVERS outside the cut",
        command(lab, [lab.server(2)], "revoke", mine, "--no-report", home="one")[0],
        0,
    )
    check(
        "CLI-1: logout, with LATCHKEY_SERVERS outside the cut",
        command(lab, [lab.server(2)], "logout", home="other")[0],
        0,
    )
    for name, judge in (("typed", control), (job["name"], check)):
        told = command(
            lab, [server], "policy", "explain", name, lab.device(0)["name"], "show version", key=key
        )
        judge(f"CLI-5: explain says that {name} is locked", "lock" in told[1] + told[2], True)


def scenario(lab):
    server = lab.server(0)
    credential = sign_in(lab, server)
    wrong_types(lab, server, credential)
    mark(lab, server, "lock", principal="typed")
    new_hash_for_a_key(lab, server, credential)
    retry_after_stepping_down(lab, server)
    odd_text(lab, server, credential)
    schema()
    commands(lab, server, lab.facts["admin_key"])


run(scenario, "--servers", "1")
