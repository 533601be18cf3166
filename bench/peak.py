#!/usr/bin/env python3
"""Measures one region's cores, memory and waits under peakload.c, beside limit.c.

The region has default settings, one server and one shard. The devices are of six platforms, and
the policy and the commands are those of carrier.py. Every answer is checked. The peak is
3,000 logins a second, and needs 32 CPUs that do nothing else. The last line printed is JSON.
"""

import argparse
import collections
import contextlib
import json
import os
import re
import shutil
import socket
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

import carrier
import logins
import sign_ins

BENCH = Path(__file__).resolve().parent
SHOWN = ("mint", "redeem", "auth_first", "auth_cached", "auth_warm_up", "acct_cmd")
SHOWN_TOO = ("lateness", "requests", "second", "wrong")
SAMPLE = struct.Struct("=qiii")
REDEMPTION = 1

Json = dict[str, Any]
Roles = dict[str, list[int]]


class Cpus(NamedTuple):
    server: list[int]
    stores: list[int]
    cluster: list[int]
    load: list[int]


def divide_cpus() -> Cpus:
    """Of 32, the server gets nine, the shard six and the load sixteen. Under 16, all are shared."""
    mine = sorted(os.sched_getaffinity(0))
    if len(mine) < 16:
        return Cpus(mine, mine, mine, mine)
    server, half = len(mine) * 9 // 32, len(mine) // 2
    return Cpus(mine[:server], mine[server : half - 1], mine[:half], mine[half:])


CPUS = divide_cpus()


def listed(cpus: list[int]) -> str:
    return ",".join(map(str, cpus))


def pinned(cpus: list[int], *command: object) -> list[str]:
    return ["taskset", "-c", listed(cpus), *map(str, command)]


def port_of(address: str) -> str:
    return address.rsplit(":", 1)[1]


def cpu_seconds(task: Path) -> tuple[float, float]:
    """In user mode and in the kernel."""
    user, kernel = (task / "stat").read_text().rsplit(")", 1)[1].split()[11:13]
    return int(user) / 100, int(kernel) / 100


def seconds_used(roles: Roles) -> dict[str, float]:
    """For each role, for each of its families of threads, and for what the host withheld."""
    used: dict[str, float] = collections.defaultdict(float)
    used["stolen"] = int(Path("/proc/stat").read_text().split()[8]) / 100
    for role, pids in roles.items():
        for process in (Path(f"/proc/{pid}") for pid in pids):
            user, kernel = cpu_seconds(process)
            used[role] += user + kernel
            used[f"{role} in the kernel"] += kernel
            for task in process.glob("task/*"):
                with contextlib.suppress(OSError):
                    family = re.sub(r"[-#]?[0-9]+", "", (task / "comm").read_text().strip())
                    used[f"{role}/{family}"] += sum(cpu_seconds(task))
    return used


def memory_gb(roles: Roles) -> float:
    texts = [Path(f"/proc/{pid}/smaps_rollup").read_text() for of in roles.values() for pid in of]
    return sum(int(re.findall(r"Pss: +(\d+)", text)[0]) for text in texts) / 2**20


def await_few_closed_connections() -> None:
    """The kernel drops them in bursts a minute after a run, which would stall the next one."""
    for _ in range(70):
        if int(re.findall(r" tw (\d+)", Path("/proc/net/sockstat").read_text())[0]) < 5000:
            return
        time.sleep(1)


def easy_tables(api: logins.Api, lab: Json) -> dict[str, list[list[str]]]:
    """One small role, and a hundred short lines that differ only in a port."""
    jobs = [it for it in lab["jobs"] if it["role"] == "read-only"]
    permitted = [f"show interfaces Ethernet{n // 8}/{n % 8} counters" for n in range(99)]
    return {
        "jobs": [[it["name"], api.sign_in(it["key"])] for it in jobs],
        "commands": [[line, "permit"] for line in permitted] + [["configure terminal", "deny"]],
    }


def write_input(folder: Path, lab: Json, mix: str) -> None:
    api = logins.Api(lab, lab["regions"][0]["servers"][0])
    devices = [it for it in lab["devices"] if it["region"] == "west"]
    devices = [it for it in devices if mix != "ios" or it["platform"] == "ios"]
    tables = carrier.tables(api, lab, devices) if mix == "carrier" else easy_tables(api, lab)
    tables["devices"] = [
        [it["name"], it["address"], it["secret"], it["platform"]] for it in devices
    ]
    (folder / "load").mkdir()
    for name, rows in tables.items():
        (folder / f"load/{name}.tsv").write_text("".join("\t".join(row) + "\n" for row in rows))
    shutil.copy(folder / lab["ca"], folder / "load/ca.pem")


def add_timed_grants(args: argparse.Namespace, lab: Json) -> None:
    """Half name a device, and half are for all. One ends every 8 s, and none changes an answer."""
    jobs = [it["name"] for it in lab["jobs"] if it["role"] == "read-only"]
    devices = [it["name"] for it in lab["devices"] if it["region"] == "west"]
    grants = [
        {
            "name": f"timed-{n}",
            "role": "read-only",
            "principals": [jobs[n // 2 % len(jobs)]],
            "until": time.strftime("%FT%TZ", time.gmtime(time.time() + 8 * n)),
            **({"devices": [devices[n % len(devices)]]} if n % 2 else {"device_groups": ["*"]}),
        }
        for n in range(args.timed_grants)
    ]
    file = args.dir / "timed.json"
    file.write_text(json.dumps({"grants": grants}))
    apply = [args.checkout / "latchkey", "apply", file, "--lab", args.dir]
    subprocess.run(apply, check=True, stdout=subprocess.DEVNULL)


@contextlib.contextmanager
def running_lab(args: argparse.Namespace) -> Iterator[Json]:
    latchkey = args.checkout / "latchkey"
    engineers = max(20, int(args.sign_ins * args.seconds))
    options = [
        "--servers=1",
        f"--devices={args.devices}",
        f"--jobs={8200 if args.mix == 'carrier' else 1200}",
        f"--engineers={engineers}",
    ]
    options += [f"--pin=west-server-0={listed(CPUS.server)}"]
    options += [f"--pin=west-store-0-{n}={listed(CPUS.stores)}" for n in range(3)]
    try:
        up = pinned(CPUS.cluster, latchkey, "lab", "up", "--dir", args.dir, *options)
        subprocess.run(up, check=True, stdout=subprocess.DEVNULL)
        yield json.loads((args.dir / "lab.json").read_text())
    finally:
        subprocess.run([latchkey, "lab", "down", "--dir", args.dir], stdout=subprocess.DEVNULL)


def start_load(command: list[str]) -> "subprocess.Popen[str]":
    """Linux may share CPUs out by session, and each process of a lab has its own."""
    return subprocess.Popen(command, stdout=subprocess.PIPE, text=True, start_new_session=True)


def logins_per_s(samples: Path, end_ns: int, seconds: float) -> int:
    """Those that were answered in the measured seconds, which under overload is not the rate."""
    ages_ns = (
        end_ns - due_ns - wait_us * 1000
        for due_ns, wait_us, kind, _ in SAMPLE.iter_unpack(samples.read_bytes())
        if kind == REDEMPTION
    )
    return round(sum(0 <= age_ns < seconds * 1e9 for age_ns in ages_ns) / seconds)


def measure(
    args: argparse.Namespace,
    title: str,
    roles: Roles,
    *options: object,
    meanwhile: Callable[[float], None] = time.sleep,
) -> Json:
    if not args.no_rest:
        await_few_closed_connections()
    command = pinned(CPUS.load, args.dir / "peakload", "-i", args.dir / "load", *options)
    command += ["-S", "-t2", "-m64"] if CPUS.load == CPUS.server else [f"-t{len(CPUS.load)}"]
    command += ["-P"] * (args.mix != "ios") + args.load.split()
    if args.first_rate:
        start_load([*command, f"-r{args.first_rate}", "-w1", "-d7"]).communicate()
    command += [f"-r{args.rate}", f"-w{args.warmup}", f"-d{args.seconds}", f"-o{args.dir}/samples"]
    with start_load(command) as load:
        assert load.stdout
        end_ns = int(load.stdout.readline().split()[2])  # Its connections are open.
        time.sleep(args.warmup)
        before = seconds_used(roles)
        meanwhile(args.seconds)
        after = seconds_used(roles)
        rows = [row for row in load.stdout.read().splitlines() if row.startswith(SHOWN + SHOWN_TOO)]
    cores = {name: round((after[name] - before[name]) / args.seconds, 3) for name in sorted(after)}
    figures: Json = {
        "right": load.returncode == 0,
        "logins_per_s": logins_per_s(args.dir / "samples", end_ns, args.seconds),
        "cores": round(sum(cores[role] for role in roles), 3),
        "stolen": cores.pop("stolen"),
        "gb": round(memory_gb(roles), 1),
    }
    requests = next(float(row.split()[1][:-2]) for row in rows if row.startswith("requests"))
    figures["us_per_request"] = round(1e6 * figures["cores"] / max(1, requests), 1)
    shares = [f"{name} {it}" for name, it in cores.items() if it >= figures["cores"] / 500]
    print(f"{title}: {figures}", ", ".join(shares), *rows, sep="\n", flush=True)
    for row in rows:
        if not row.startswith("second"):
            for rank, ms in re.findall(r"(p50|p99|max) +([0-9.]+)", row):
                figures[f"{row.split()[0]} {rank}"] = float(ms)
    return figures


def measure_latchkey(args: argparse.Namespace, lab: Json) -> Json:
    region = lab["regions"][0]

    def pids(kind: str) -> list[int]:
        files = [args.dir / f"control/{each['id']}.pid.json" for each in region[kind]]
        return [json.loads(file.read_text())["number"] for file in files]

    server, roles = region["servers"][0], {"server": pids("servers"), "stores": pids("stores")}
    ports = ["-p", port_of(server["tacacs"]), "-a", port_of(server["api"])]
    ports += ["-R", port_of(server["radius"])] * args.radius

    def meanwhile(seconds: float) -> None:
        if args.grant_changes:
            carrier.change_grants(logins.Api(lab, server), lab, seconds)
        else:
            sign_ins.run(lab, args.sign_ins, seconds)

    return measure(args, "Latchkey", roles, *ports, meanwhile=meanwhile)


def measure_limit(args: argparse.Namespace, key: str) -> Json:
    with socket.create_server(("127.0.0.1", 0)) as unused:
        port = unused.getsockname()[1]
    limit = subprocess.Popen(pinned(CPUS.server, args.dir / "limit", port, key, len(CPUS.server)))
    try:
        time.sleep(0.2)
        return measure(args, "The limit", {"limit": [limit.pid]}, "-b", "-p", port)
    finally:
        limit.kill()


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--checkout", type=lambda text: Path(text).resolve(), default=BENCH.parent)
    add("--rate", type=float, default=3000, help="logins a second")
    add("--devices", type=int, default=45000, help="in all three regions")
    add(
        "--mix",
        choices=["carrier", "all", "ios"],
        default="carrier",
        help="all: one small role and easy lines; ios: those on one platform, with new ports",
    )
    add("--first-rate", type=float, help="for 8 s beforehand; default: a fifth of --rate")
    add("--warmup", type=float, default=20, help="seconds after the step to --rate")
    add("--seconds", type=float, default=20, help="measured seconds")
    add("--sign-ins", type=float, default=0, help="by password and code, a second, while measured")
    add("--timed-grants", type=int, default=0, help="added to the policy")
    add("--grant-changes", action="store_true", help="one each second, while measured")
    add("--radius", action="store_true", help="each session is a RADIUS login and two records")
    add("--only", choices=["latchkey", "limit"])
    add("--dir", type=Path, help="keep the lab's files and logs in this new folder")
    add("--no-rest", action="store_true", help="do not wait for closed connections to expire")
    add("--load", default="", help="more options for peakload.c, such as --load='-s redeem'")
    args = parser.parse_args()
    if args.first_rate is None:
        args.first_rate = args.rate / 5
    return args


def main() -> int:
    args, results = arguments(), {}
    with tempfile.TemporaryDirectory(prefix="latchkey-bench-") as folder:
        args.dir = (args.dir or Path(folder)).resolve()
        args.dir.mkdir(exist_ok=True)
        for tool in ("peakload", "limit"):
            build = ["cc", "-O2", "-pthread", "-o", f"{args.dir}/{tool}", f"{BENCH}/{tool}.c"]
            subprocess.run([*build, "-lssl", "-lcrypto", "-lm"], check=True)
        with running_lab(args) as lab:
            write_input(args.dir, lab, args.mix)
            if args.timed_grants:
                add_timed_grants(args, lab)
            if args.only != "limit":
                results["latchkey"] = measure_latchkey(args, lab)
        if args.only != "latchkey":
            results["limit"] = measure_limit(args, lab["devices"][0]["secret"])
    print(json.dumps(results))
    return 0 if all(figures["right"] for figures in results.values()) else 1


if __name__ == "__main__":
    sys.exit(main())
