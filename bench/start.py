#!/usr/bin/env python3
"""Measures a server from its launch to its first right answers, with a million marks.

The server has two CPUs. It must permit one shell and deny a revoked one. Each round starts it with
the flags of a lone server and with those of a crowd, with its snapshots and without. Each row gives
the CPU that it has used by those answers, and by three seconds later. The first row gives what
the marks cost a server that only followed them.
"""

import argparse
import collections
import json
import os
import re
import secrets
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import logins

SERVER = "west-server-0"
FOLLOWER = "central-server-0"
DEVICES = 45_000
MARKS = 1_000_000
LIMIT_S = 60
SETTLE_S = 3

Json = dict[str, Any]
Session = tuple[str, str, str, str]


def fill(lab: Json, server: Json, device: Json, marks: int) -> tuple[Session, Session]:
    """Writes the marks. Returns a good shell and a revoked one."""
    api = logins.Api(lab, server)
    admin = api.sign_in(lab["admin_key"])

    def revoke(tokens: list[str]) -> None:
        marks = [{"kind": "revoke", "token": token} for token in tokens]
        api.post("/v1/marks", {"request_id": secrets.token_hex(16), "marks": marks}, admin)

    def log_in(job: Json) -> tuple[Session, str]:
        minted = api.post("/v1/tokens", {"device": device["name"]}, api.sign_in(job["key"]))
        session = (device["address"], job["name"], "tty1", "192.0.2.1")
        logins.redeem(server, device, session, minted["token"])
        return session, minted["id"]

    (good, _), (revoked, token) = log_in(lab["jobs"][-1]), log_in(lab["jobs"][-2])
    owner = token.split(":", 2)[2]
    for _ in range(marks // logins.MARKS_PER_REQUEST):
        revoke([f"token:{secrets.token_hex(8)}:{owner}" for _ in range(logins.MARKS_PER_REQUEST)])
    revoke([token])
    return good, revoked


def cpu_s(pid: int) -> float:
    """With its threads that have ended. The clock's number is that of clock_getcpuclockid(3)."""
    return time.clock_gettime(~pid << 3 | 2)


def busiest_threads(pid: int) -> str:
    used: collections.Counter[str] = collections.Counter()
    for task in Path(f"/proc/{pid}/task").iterdir():
        try:
            name = re.sub(r"[-#]?\d+$", "", (task / "comm").read_text().strip())
            used[name] += int((task / "schedstat").read_text().split()[0]) // 1_000_000
        except OSError:
            continue
    used["ended"] = round(1000 * cpu_s(pid)) - sum(used.values())
    return ", ".join(f"{name} {ms}" for name, ms in used.most_common(5))


def start(command: list[Any], server: Json, device: Json, shells: tuple[Session, Session]) -> str:
    """Times one start, and ends the server."""
    began = time.monotonic()
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
        try:
            while True:
                try:
                    answers = [logins.permits(server, device, shell) for shell in shells]
                    break
                except ConnectionRefusedError:
                    if time.monotonic() > began + LIMIT_S or process.poll() is not None:
                        raise
                    time.sleep(0.005)
            seconds, first_s = time.monotonic() - began, cpu_s(process.pid)
            threads = busiest_threads(process.pid)
            if answers != [True, False]:
                sys.exit(f"wrong answers: {answers}")
            time.sleep(SETTLE_S)
            later_s = cpu_s(process.pid)
            memory = Path(f"/proc/{process.pid}/smaps_rollup").read_text()
            megabytes = int(re.findall(r"^Pss: +(\d+)", memory, re.M)[0]) >> 10
            return (
                f"{seconds:.2f} s, {first_s:.2f} CPU-s, then {later_s:.2f}, {megabytes} MB"
                f" ({threads})"
            )
        finally:
            process.kill()


def measure(folder: Path, latchkey: Path, cpus: list[str], options: argparse.Namespace) -> None:
    lab = json.loads((folder / "lab.json").read_text())
    server = lab["regions"][0]["servers"][0]
    device = next(d for d in lab["devices"] if (d["region"], d["platform"]) == ("west", "ios"))
    follower = json.loads((folder / "control" / f"{FOLLOWER}.pid.json").read_text())["number"]
    before_s = cpu_s(follower)
    shells = fill(lab, server, device, round(MARKS * options.scale))
    print(f"the marks cost {FOLLOWER} {cpu_s(follower) - before_s:.1f} CPU-s", flush=True)
    snapshots = Path(server["snapshot_dir"])
    # Every start then reads one base and no increment, so that runs can be compared.
    time.sleep(SETTLE_S)
    for file in snapshots.glob("*.snapshot"):
        file.unlink()
    while not list(snapshots.glob("base*")):
        time.sleep(0.1)
    subprocess.run([latchkey, "lab", "kill", SERVER, "--dir", folder], check=True)
    kept = shutil.copytree(snapshots, folder / "kept-snapshots", copy_function=os.link)
    config = folder / SERVER / "config.yaml"
    command = ["taskset", "-c", ",".join(cpus), latchkey, "server", "--config", config]
    for _ in range(options.rounds):
        for flags, neighbours in (("lone", 1), ("crowd", 1000)):
            config.with_name("servers-on-host").write_text(f"{neighbours}\n")
            for state in ("with", "without")[: 1 if options.only_with else 2]:
                shutil.rmtree(snapshots, ignore_errors=True)
                if state == "with":
                    shutil.copytree(kept, snapshots, copy_function=os.link)
                figures = start(command, server, device, shells)
                print(f"{flags} {state}: {figures}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--scale", type=float, default=1, help="times the devices and the marks")
    parser.add_argument("--only-with", action="store_true", help="no start without snapshots")
    parser.add_argument("--checkout", type=Path, default=Path(__file__).parent.parent)
    options = parser.parse_args()
    latchkey = options.checkout.resolve() / "latchkey"
    cpus = [str(cpu) for cpu in sorted(os.sched_getaffinity(0))]
    os.sched_setaffinity(0, map(int, cpus[2:]))
    if options.scale > 1:
        os.environ["LATCHKEY_JAVA_OPTIONS"] = "-Xmx4g"  # A crowd's servers have 256 MB.
    with tempfile.TemporaryDirectory(prefix="latchkey-bench-") as name:
        folder = Path(name).resolve()
        up = f"up --servers 1 --devices {round(DEVICES * options.scale)} --jobs 8200".split()
        try:
            subprocess.run(
                [latchkey, "lab", *up, "--set", "snapshot_interval=2s", "--dir", folder],
                check=True,
                stdout=sys.stderr,
            )
            measure(folder, latchkey, cpus[:2], options)
        finally:
            subprocess.run([latchkey, "lab", "down", "--dir", folder], check=True)


if __name__ == "__main__":
    main()
