#!/usr/bin/env python3
"""EOS with no start records. The box's clock is set back by 5 s. A shell that was rightly closed then
takes the timely stop of a newer one, which keeps its rights (SHELL-4)."""

import time

from api_kit import control
from sessions_kit import HERE, TASKS, Terminal
from shells import STOP, account, check, run


def stop(t, began, behind=0):
    now = time.time()
    args = [f"task_id={next(TASKS)}", "service=shell", f"start_time={int(began - behind)}"]
    args += [f"stop_time={int(now - behind)}", f"elapsed_time={int(now - began)}"]
    account(t.server, t.device, t.job["name"], STOP, args, remote=HERE)


def scenario(lab):
    jobs = lab.jobs()
    for behind in 0, 5:
        t = Terminal(lab, next(jobs), "eos")
        t.log_in()
        stop(t, time.time())
        t.log_in()
        t.close()
        time.sleep(6)
        t.log_in()
        began = time.time()
        time.sleep(20)
        stop(t, began, behind)
        time.sleep(5.5)
        (check if behind else control)(
            f"set back {behind} s: a command after the stop", t.ask("show version"), "FAIL"
        )


run(scenario, "--servers", "1")
