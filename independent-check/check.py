#!/usr/bin/env python3
"""Checks Latchkey's promises from the outside. Exits 0 only if each was tested, and held."""

import argparse
import concurrent.futures
import dataclasses
import functools
import os
import random
import signal
import sys
import tempfile
from collections.abc import Callable, Iterable
from pathlib import Path

import record
import soak
import tracing
from checker import report
from checker.lies import all_are_caught
from cluster.split import split
from load.plan import Plan
from scenarios import runner
from scenarios.scene import Scene
from scenarios.sequences import random_sequences as scenarios_of_a_seed

SHORT = Plan(1, duration_s=135, ceiling_s=25, login_lifetime_s=40, whole_log=False)
GENTLE = dataclasses.replace(SHORT, processes=1, sessions_per_s=6, gentle=True)
CPUS_FOR_A_LAB = 4  # With fewer, labs starve each other and miss the promises' deadlines.


def short(options):
    """a short run under faults, with a short ceiling"""
    return soak.on_a_lab(_folder(options), SHORT, ["--engineers", "45"])


def gentle(options: argparse.Namespace) -> bool:
    """the same with a fifth of the load and fewer faults at once, for a small machine"""
    return soak.on_a_lab(_folder(options), GENTLE, ["--engineers", "9", "--brief"])


def features(options: argparse.Namespace) -> bool:
    """a light load that adds emergency access, services, limited keys, vetoes and the proof"""
    chosen = {"seed": options.seed, "duration_s": options.duration}
    plan = dataclasses.replace(GENTLE, sessions_per_s=2, whole_log=True, features=True, **chosen)
    return soak.on_a_lab(_folder(options), plan, ["--engineers", "9", "--brief"])


def long(options):
    """load under seeded random faults, on a lab"""
    shape = ["--servers", options.servers, "--shards", options.shards, "--engineers", "49"]
    plan = dataclasses.replace(_plan(options), features=True)
    return soak.on_a_lab(_folder(options), plan, shape)


def scenarios(options):
    """the directed scenarios"""
    return _in_lanes(_plays(options.group or runner.GROUPS, _folder(options)))


def sequences(options: argparse.Namespace) -> bool:
    """random sequences of logins, records, marks and moves, for one seed"""

    def random_sequences(scene: Scene) -> str:
        return scenarios_of_a_seed(scene, options.seed)

    return runner.play("lifetimes", [random_sequences], _folder(options))


def load(options):
    """record load on a running cluster, whose faults someone else causes"""
    soak.load_only(options.lab_json, _folder(options), _plan(options))
    return True


def judge(options):
    """check a record"""
    return report.judge(record.read(options.record, options.faults))


def lies(options: argparse.Namespace) -> bool:
    """falsify a record in one place at a time, and require that each lie is caught"""
    return all_are_caught(record.read(options.record, options.faults))


def trace(options: argparse.Namespace) -> bool:
    """show each good request that failed, beside the faults, the CPUs and the logs of its time"""
    print(tracing.trace(record.read(options.record, options.faults), options.record))
    return True


def share(options):
    """divide a lab.json between this check and another load"""
    split(options.lab_json, options.ours, options.rest)
    return True


def _plays(groups: Iterable[str], folder: Path) -> list[Callable[[], bool]]:
    return [functools.partial(runner.play, name, runner.GROUPS[name], folder) for name in groups]


def _in_lanes(parts: list[Callable[[], bool]]) -> bool:
    """Each part has a lab. As many run at once as this machine has room for."""
    lanes = max(1, _cpus() // CPUS_FOR_A_LAB)
    with concurrent.futures.ThreadPoolExecutor(lanes) as pool:
        return all(list(pool.map(lambda part: part(), parts)))


def _cpus() -> int:
    return len(os.sched_getaffinity(0))


def _plan(options: argparse.Namespace) -> Plan:
    times = options.duration, options.ceiling, options.login_lifetime
    return Plan(options.seed, *times, options.processes, options.sessions)


def _folder(options):
    folder = options.dir or Path(tempfile.mkdtemp(prefix="latchkey-check-"))
    folder.mkdir(parents=True, exist_ok=True)
    if any(folder.iterdir()):
        sys.exit(f"check: {folder} is not empty")
    print(f"records and logs go to {folder}", flush=True)
    return folder.resolve()


def _parser():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True, metavar="COMMAND")
    sub = {}
    for action in (
        short,
        gentle,
        features,
        long,
        scenarios,
        sequences,
        load,
        judge,
        lies,
        trace,
        share,
    ):
        sub[action] = commands.add_parser(action.__name__, help=action.__doc__)
        sub[action].set_defaults(action=action)
    for action in (short, gentle, features, long, scenarios, sequences, load):
        sub[action].add_argument("--dir", type=Path, help="a new folder for records and logs")
    for action in (features, long, sequences, load):
        fresh = random.randrange(10**9)
        sub[action].add_argument("--seed", type=int, default=fresh, help="default: a fresh one")
    for action in (long, load):
        add = sub[action].add_argument
        add("--duration", type=int, default=900, help="seconds (default 900)")
        add("--ceiling", type=int, default=4 * 3600, help="staleness_ceiling, in seconds")
        add("--login-lifetime", type=int, default=60, help="in seconds (default 60)")
        add("--sessions", type=float, default=30, help="begun each second (default 30)")
        add("--processes", type=int, default=3, help="load processes (default 3)")
    sub[features].add_argument("--duration", type=int, default=135, help="seconds (default 135)")
    sub[long].add_argument("--servers", default="2", help="in each region")
    sub[long].add_argument("--shards", default="1", help="in each region")
    sub[scenarios].add_argument("--group", action="append", choices=runner.GROUPS)
    for action in (load, share):
        sub[action].add_argument("lab_json", type=Path)
    sub[share].add_argument("ours", type=Path, help="written, for this check")
    sub[share].add_argument("rest", type=Path, help="written, for the other load")
    for action in (judge, lies, trace):
        add = sub[action].add_argument
        add("record", type=Path, help="the folder that a run wrote")
        add("--faults", type=Path, help="default: faults.jsonl in that folder")
    return parser


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that the labs are taken down
    arguments = _parser().parse_args()
    sys.exit(0 if arguments.action(arguments) else 1)
