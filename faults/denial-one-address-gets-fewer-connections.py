#!/usr/bin/env python3
"""Under an open-file limit of 20,000, one address sends 4,000 commands on as many connections, under
a role of 500 rules. Release 0.3.0 answered all of them. Now those past 2,726 are closed unanswered."""

import resource
import time

import blackbox as bb
from traffic import Bystander, Tac, change, cpu, lab, now, p_author, words

resource.setrlimit(resource.RLIMIT_NOFILE, (20_000, 20_000))

with lab() as L:
    server, device, user = L.server(0), L.device(0), next(L.jobs("read-only"))
    rules = [{"deny": f".*(secret{i}|community{i}).*"} for i in range(499)] + [
        {"permit": "(show|ip)( .*)?"}
    ]
    assert change(L, roles=[{"name": "read-only", "privilege": 1, "rules": rules}])[0] == 200
    L.log_in(server, user, device)
    by = Bystander(L, server, L.facts["devices"][1], next(L.jobs()))
    time.sleep(1)
    by.report("quiet")
    line = lambda n: p_author(
        user["name"], words(f"ip prefix-list CUSTOMER-IN seq {n} permit 10.0.{n % 256}.0/24 le 32")
    )
    tacs = [
        Tac(server, device, 60) for _ in range(4000)
    ]  # one request on each, as 4,000 devices would send
    start, used = now(), cpu(L, server["id"])
    for n, t in enumerate(tacs):
        t.sock.sendall(t.pack([line(n)]))
    seen = {}
    for t in tacs:
        try:
            got = t.read()
        except OSError:
            got = "closed unanswered"
        seen[got] = seen.get(got, 0) + 1
    took = now() - start
    print(
        seen,
        f"last answer after {took:.1f} s; server CPU {(cpu(L, server['id']) - used) / 4:.2f} ms a command",
    )
    time.sleep(1)
    _, slowest = by.report("bystander, with a 2-rule role")
    by.stop()
    bb.expect(
        "all answered within 2 s", max(took, slowest) < 2 and "closed unanswered" not in seen, True
    )
bb.finish()
