#!/usr/bin/env python3
"""While one device's groups are edited a few times a second, an import of 100,000 other devices fails with
`conflict`. Small changes wait for a large one for only 7 s, since they would otherwise be late themselves."""

import itertools
import threading
import time

from core_kit import run
from shells import check, need, spec
from traffic import change


def keep_editing(lab, done, answers):
    for n in itertools.count():
        device = spec(lab.device(1), groups=[f"edit-{n}"])
        answers.append(change(lab, lab.server(1), devices=[device]))
        if done.wait(0.1):
            return


def scenario(lab):
    model, done, answers = lab.device(0), threading.Event(), []
    devices = [
        spec(model, name=f"bulk-{n}", address=f"10.{200 + (n >> 16)}.{n >> 8 & 255}.{n & 255}")
        for n in range(100_000)
    ]
    editor = threading.Thread(target=keep_editing, args=(lab, done, answers), daemon=True)
    editor.start()
    time.sleep(2)
    status, reply = change(lab, devices=devices)
    done.set()
    editor.join()
    need(f"small changes are saved ({answers[0]})", answers[0][0], 200)
    need(f"the import is decided ({reply.get('detail')})", status in (200, 409), True)
    check("an import beside small changes", status, 200)


run(scenario, "--servers", "1", "--wan-rtt", "80ms")
