#!/usr/bin/env python3
"""While one device's groups are edited a few times a second, an import of other devices fails with
`conflict`, though the two have nothing in common."""

import itertools
import threading
import time

from core_kit import run
from shells import check, need, spec
from traffic import change


def many(lab, network):
    model = lab.device(0)
    return [
        spec(model, name=f"bulk-{network}-{n}", address=f"10.{network}.{n // 250}.{n % 250 + 1}")
        for n in range(10_000)
    ]


def keep_editing(lab, done, answers):
    for n in itertools.count():
        device = spec(lab.device(1), groups=[f"edit-{n}"])
        answers.append(change(lab, lab.server(1), devices=[device]))
        if done.wait(0.1):
            return


def scenario(lab):
    need("control: an import alone is saved", change(lab, devices=many(lab, 201))[0], 200)
    done, answers = threading.Event(), []
    editor = threading.Thread(target=keep_editing, args=(lab, done, answers), daemon=True)
    editor.start()
    time.sleep(1)
    status, _ = change(lab, devices=many(lab, 202))
    done.set()
    editor.join()
    need(f"small changes are saved ({answers[0]})", answers[0][0], 200)
    check("an import beside small changes", status, 200)


run(scenario, "--servers", "1", "--wan-rtt", "80ms")
