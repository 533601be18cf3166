#!/usr/bin/env python3
"""No record is lost, and each has its times. Two shells in turn have one task id, a second apart, and
the first one's stop and the second one's start are late. The line never empties, so a mark on an ended
login denies a later good shell. On Junos the same follows from one late start (SHELL-3). A model tester found it."""

import time

from blackbox import Lab
from sessions_kit import HERE, Terminal
from shells import START, STOP, account, check, run


def records(t: Terminal, task: int, began: int, ended: int) -> tuple:
    junos = t.device["platform"] == "junos"
    args = [f"task_id={task}", "service=shell"]
    start = [*args, f"start_time={began}", *["cmd=login"] * junos]
    stop = [*args, f"start_time={began}", f"stop_time={ended}", f"elapsed_time={ended - began}"]
    return (START, start), (STOP, stop + ["cmd=logout"] * junos)


def send(t: Terminal, *sent: tuple) -> None:
    for flag, args in sent:
        account(t.server, t.device, t.job["name"], flag, args, remote=HERE)


def next_second() -> int:
    time.sleep(1.02 - time.time() % 1)
    return int(time.time())


def one_task_id(t: Terminal, late: bool, what: str) -> None:
    began = next_second()
    old = t.log_in()
    first = records(t, 1, began, began)
    send(t, *first[: 1 if late else 2])
    began = next_second()
    t.log_in()
    second = records(t, 1, began, began)
    send(t, *([second[1], first[1], second[0]] if late else second))
    check(f"{what}: rows after all four records", len(t.rows()), 0)
    began = next_second()
    t.log_in()
    send(t, records(t, 2, began, began)[0])
    t.revoke(old)
    check(f"{what}: a later shell, after a mark on an ended login", t.ask("show version"), "PASS")


def junos(t: Terminal, late: bool, what: str) -> None:
    began = next_second()
    t.log_in()
    first, further = records(t, 1, began, began), records(t, 2, began, began + 5)
    send(t, first[0], *[further[0]] * (not late), first[1])
    time.sleep(2)
    began, ended = next_second(), began + 5
    t.log_in()
    newer = records(t, 3, began, ended)
    send(t, newer[0])
    time.sleep(max(0, ended - time.time()))
    send(t, further[1], newer[1], *[further[0]] * late)
    check(f"{what}: rows after all six records", len(t.rows()), 0)


def scenario(lab: Lab) -> None:
    jobs = lab.jobs()
    for platform, story in (("eos", one_task_id), ("linux", one_task_id), ("junos", junos)):
        for late in (False, True):
            what = f"{platform}, {'late records' if late else 'control, in order'}"
            story(Terminal(lab, next(jobs), platform), late, what)


run(scenario, "--servers", "1")
