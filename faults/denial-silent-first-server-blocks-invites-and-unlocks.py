#!/usr/bin/env python3
"""While the first server in its list is silent, every run of the command is "late" at the second, though only its sign-in waited.
So no invitation can be made while jobs log out, and no local lock can be lifted, however often the command is run again."""

import threading
import time

from api_kit import api, apply, command, control, marks, new_id, new_job, run, sign_in
from blackbox import seconds_until
from shells import check, need


def log_out_again_and_again(lab, server, job, done):
    while not done.wait(2):
        signed = api(lab, server, "/v1/sign-ins", {"key": job["key"]})[1]
        api(
            lab,
            server,
            "/v1/marks",
            marks({"kind": "logout", "sign_in": signed["id"]}),
            signed["credential"],
        )


def hold_local_locks(lab, west, central, names):
    """They stay local, since their author has lost the right by the heal."""
    responder, key = new_job("responder", admin_rights=["revoke"])
    apply(lab, central, principals=[responder])
    lab.do("cut", "west")
    need("a local lock", command(lab, [west], "lock", "--here", *names, key=key)[0], 0)
    admin = sign_in(lab, central)
    demotion = {"request_id": new_id(), "principals": [{"name": "responder", "kind": "job"}]}
    saved = seconds_until(lambda: api(lab, central, "/v1/changes", demotion, admin)[0] == 200, 30)
    need("the demotion is saved", saved is not None, True)
    lab.do("heal", "west")
    time.sleep(8)


def scenario(lab):
    good, silent, central, key = (
        lab.server(0, 0),
        lab.server(0, 1),
        lab.server(1),
        lab.facts["admin_key"],
    )
    hold_local_locks(lab, good, central, ["job-3", "job-5"])

    def tries(servers, *args):
        """The exit code of the first run that succeeds, or of the third."""
        for _ in range(3):
            code, _, error = command(lab, servers, *args, key=key)
            if code == 0:
                break
            print("     ", error.strip())
        return code

    done = threading.Event()
    threading.Thread(
        target=log_out_again_and_again, args=(lab, central, next(lab.jobs()), done), daemon=True
    ).start()
    lab.do("pause", silent["id"])
    try:
        control(
            "an invitation, with the silent server last",
            tries([good, silent], "invite", "engineer-1"),
            0,
        )
        control(
            "an unlock, with the silent server last", tries([good, silent], "unlock", "job-3"), 0
        )
        check("an invitation, with it first", tries([silent, good], "invite", "engineer-1"), 0)
        check(
            "an unlock of an old local lock, with it first",
            tries([silent, good], "unlock", "job-5"),
            0,
        )
    finally:
        done.set()
        lab.do("resume", silent["id"])


run(scenario, "--servers", "2,1,1")
