#!/usr/bin/env python3
"""An unlock that is held up at a paused server goes on to the next one, and must not release a
lock that was saved after the command began. Found by a model tester."""
import sys
import time

sys.dont_write_bytecode = True
from api_kit import command, control, key_status, mark, run, start_command
from shells import check, need


def scenario(lab):
    slow, fast, jobs = lab.server(0, 0), lab.server(0, 1), lab.jobs()
    need("login", command(lab, [fast], "login", key=lab.facts["admin_key"])[0], 0)
    for servers in ([slow], [slow, fast]):
        # The command would remember the silent server, and not be held up by it again.
        for seen in (lab.dir / "home").glob("seen-regions-*"):
            seen.unlink()
        job = next(jobs)
        mark(lab, fast, "lock", principal=job["name"], reason="a false alarm")
        lab.do("pause", slow["id"])
        try:
            unlock = start_command(lab, servers, "unlock", job["name"])
            time.sleep(4)
            need("the unlock still waits", unlock.poll(), None)
            mark(lab, fast, "unlock", principal=job["name"], wait=0)
            newer = mark(
                lab, fast, "lock", principal=job["name"], reason="the key was stolen", wait=0
            )["index"]
            need("the unlock still waits", unlock.poll(), None)
            said = unlock.communicate(timeout=60)[0].strip()
        finally:
            lab.do("resume", slow["id"])
        time.sleep(3)
        print(f"The newer lock is {newer}. The unlock exited {unlock.returncode}: {said}")
        (check if len(servers) > 1 else control)(
            f"a sign-in under the newer lock, where the command had {len(servers)} server(s)",
            key_status(lab, fast, job["key"]),
            401,
        )


run(scenario, "--servers", "2,1,1")
