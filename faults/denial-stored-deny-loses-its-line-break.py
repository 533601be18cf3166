#!/usr/bin/env python3
"""A role that 0.3.0 stored with `deny: "reload[^\\n]*"` (a real line break, as JSON or YAML's double
quotes give) worked. A new server strips the break, cannot compile the rest, and denies everything."""


from blackbox import authorize, seconds_until
from devices_clients import job_with, logged_in
from operator_tools import run_earlier, start_with
from shells import check, need


def scenario(lab):
    server, router = lab.server(0), lab.device(0)
    jobs = {
        it: job_with(lab, server, {"deny": it}, {"permit": ".*"})
        for it in ("reload.*", "reload[^\n]*", "reload[^\r\n]*")
    }
    ask = lambda job, line: authorize(server, router, job["name"], line)
    for job in jobs.values():
        logged_in(lab, server, job, router)
        need(
            "0.3.0 follows the role",
            (ask(job, "show clock"), ask(job, "reload in 5")),
            ("PASS", "FAIL"),
        )
    lab.do("kill", server["id"])
    start_with(lab, server["id"])
    serves = seconds_until(lambda: ask(jobs["reload.*"], "show clock") == "PASS", 60)
    need("control: the new server follows a plain deny", serves is not None, True)
    for pattern, job in jobs.items():
        check(
            f"show clock and reload under {pattern!r}",
            (ask(job, "show clock"), ask(job, "reload in 5")),
            ("PASS", "FAIL"),
        )


run_earlier(scenario, "7e2e881", "--servers", "1")
