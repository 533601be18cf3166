#!/usr/bin/env python3
"""One device keeps 200 accounting records of the largest size in flight. Made of letters, each takes about 15 ms to mask, and
another device's accounting waits behind them. FILL=. is the control: the same sizes, with nothing that the masking looks at."""
import os
import threading
import time

import blackbox as bb
from traffic import Bystander, Tac, cpu, lab, now, p_account

with lab("--servers", "1") as L:
    server = L.server(0)
    by = Bystander(L, server, L.device(0, "eos"), next(L.jobs()))
    time.sleep(8)
    by.report("calm")
    t = Tac(server, L.device(0), 30)
    burst = t.pack(
        [
            p_account(
                "job-2",
                ["service=shell", "cmd=show"]
                + ["cmd-arg=" + os.environ.get("FILL", "a") * 247] * 250,
            )
        ]
        * 200
    )
    began, before = now(), cpu(L, server["id"])
    for _ in range(5):
        sender = threading.Thread(target=t.sock.sendall, args=(burst,))
        sender.start()
        [t.read() for _ in range(200)]
        sender.join()
    print(
        f"{1000 / (now() - began):.0f} records a second; the server used {(cpu(L, server['id']) - before) / (now() - began):.1f} cores"
    )
    time.sleep(1)
    bad, slowest = by.report("large records")
    by.stop()
    bb.expect("a bystander's bad answers", bad, 0)
    bb.expect("a bystander waits under 1.5 s", slowest < 1.5, True)
bb.finish()
