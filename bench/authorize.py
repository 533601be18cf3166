#!/usr/bin/env python3
"""Measures the command authorizations a second of one server on four cores.

`run` does it all. To compare with another server, `up` leaves a lab running, with the users, rules
and key in its folder; then `measure --beside`, and `latchkey lab down`.
"""

import argparse
import json
import os
import random
import secrets
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

import logins
import policy

LATCHKEY = Path(__file__).resolve().parent.parent / "latchkey"
SERVER = "west-server-0"
# The generator's mode, connections and most threads. More threads would sleep more, and on
# loopback the server pays for waking them.
SHAPES = {
    "per-request": ("per-request", 256, 20),
    "held-15000": ("single", 15000, 8),
    "held-256": ("single", 256, 8),
}
SHOWN = "per_second p99_us wrong errors timeouts server_cpu_us_per_request client_cores".split()


def cpus():
    """The server's four CPUs, the generator's, and those left to the rest of the cluster."""
    mine = [str(cpu) for cpu in sorted(os.sched_getaffinity(0))]
    if len(mine) < 16:
        sys.exit("this needs 16 CPUs, or the generator would be the bottleneck")
    rest = len(mine) * 3 // 4
    return mine[:4], mine[4:rest], mine[rest:]


def write_rows(path, rows):
    path.write_text("".join("\t".join(row) + "\n" for row in rows))


def up(args):
    server_cpus, _, other_cpus = cpus()
    subprocess.run(
        ["taskset", "-c", ",".join(other_cpus), LATCHKEY, "lab", "up", "--dir", args.dir]
        + ["--servers", "1", "--devices", "45000", "--jobs", "8200"]
        + ["--pin", f"{SERVER}={','.join(server_cpus)}"],
        check=True,
        stdout=sys.stderr,
    )
    lab = json.loads((args.dir / "lab.json").read_text())
    server = lab["regions"][0]["servers"][0]
    chance = random.Random()
    key, sessions = logins.fill(lab, server, chance)
    write_rows(args.dir / "sessions.tsv", sessions)
    write_rows(args.dir / "commands.tsv", policy.commands(chance))
    write_rows(args.dir / "rules.tsv", policy.RULES)
    (args.dir / "key").write_text(key)
    peer = policy.for_tac_plus_ng(key, [user for _, user, *_ in sessions], len(server_cpus))
    (args.dir / "tac_plus-ng.cfg").write_text(peer)
    (args.dir / "target").write_text(server["tacacs"])


def server_pid(folder):
    return json.loads((folder / "control" / f"{SERVER}.pid.json").read_text())["number"]


def generate(args, shape, address, pid):
    """One run of the generator, with a fresh seed. Returns its report."""
    _, own_cpus, _ = cpus()
    command = ["taskset", "-c", ",".join(own_cpus), args.generator] + ["--spin"] * args.spin
    mode, connections, threads = SHAPES[shape]
    options = {
        "mode": mode,
        "conns": connections,
        "target": address,
        "pid": pid,
        "key": (args.dir / "key").read_text(),
        "sessions": args.dir / "sessions.tsv",
        "commands": args.dir / "commands.tsv",
        "threads": min(threads, len(own_cpus)),
        "warmup": args.warmup,
        "duration": args.seconds,
        "seed": secrets.randbits(48),
    }
    command += [f"--{name}={value}" for name, value in options.items()]
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)


def measure(args):
    """Takes the servers in turn. Returns whether Latchkey answered everything, and rightly."""
    own = ("latchkey", (args.dir / "target").read_text(), server_pid(args.dir))
    all_right, medians = True, []
    for shape in args.shape or SHAPES:
        rates = {}
        for name, address, pid in [own, *args.beside] * args.rounds:
            report = generate(args, shape, address, pid)
            figures = " ".join(f"{field}={report.get(field)}" for field in SHOWN)
            print(f"{shape} {name} {figures} load={os.getloadavg()[0]:.0f}", flush=True)
            rates.setdefault(name, []).append(report["per_second"])
            all_right &= report["ok"] or name != "latchkey"
        medians += [f"{shape} {name}: {statistics.median(of):.0f}/s" for name, of in rates.items()]
    print(*medians, sep="\n")
    return all_right


def run(args):
    with tempfile.TemporaryDirectory(prefix="latchkey-bench-") as folder:
        args.dir = Path(folder).resolve()
        try:
            up(args)
            return measure(args)
        finally:
            subprocess.run([LATCHKEY, "lab", "down", "--dir", folder], stdout=sys.stderr)


def main():
    lab = argparse.ArgumentParser(add_help=False)
    lab.add_argument("--dir", required=True, type=lambda text: Path(text).resolve())
    load = argparse.ArgumentParser(add_help=False)
    load.add_argument("generator", help="tacload.c, built as its first lines say")
    load.add_argument("--shape", action="append", choices=SHAPES, help="default: each")
    load.add_argument("--spin", action="store_true", help="the generator never sleeps")
    load.add_argument("--rounds", type=int, default=3)
    load.add_argument("--warmup", type=float, default=3, help="unmeasured seconds of each run")
    load.add_argument("--seconds", type=float, default=5, help="measured seconds of each run")
    load.add_argument(
        "--beside",
        action="append",
        default=[],
        nargs=3,
        metavar=("NAME", "ADDRESS", "PID"),
        help="another running server, which you pin to the same four CPUs",
    )
    parser = argparse.ArgumentParser(description=__doc__)
    steps = parser.add_subparsers(required=True)
    for step, parents in ((run, [load]), (up, [lab]), (measure, [lab, load])):
        steps.add_parser(step.__name__, parents=parents).set_defaults(step=step)
    args = parser.parse_args()
    return 1 if args.step(args) is False else 0


if __name__ == "__main__":
    sys.exit(main())
