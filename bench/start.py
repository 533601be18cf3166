#!/usr/bin/env python3
"""Measures a server from its launch to its first right answers, with a million marks.

The server has two CPUs. It must permit one shell and deny a revoked one. Each round starts it once
with its snapshots and once without.
"""

import argparse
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

LATCHKEY = Path(__file__).resolve().parent.parent / "latchkey"
SERVER = "west-server-0"
MARKS = 1_000_000
LIMIT_S = 60

Json = dict[str, Any]
Session = tuple[str, str, str, str]


def lab_command(folder: Path, *words: str) -> None:
    subprocess.run([LATCHKEY, "lab", *words, "--dir", folder], check=True, stdout=sys.stderr)


def fill(lab: Json, server: Json, device: Json) -> tuple[Session, Session]:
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
    for _ in range(MARKS // logins.MARKS_PER_REQUEST):
        revoke([f"token:{secrets.token_hex(8)}:{owner}" for _ in range(logins.MARKS_PER_REQUEST)])
    revoke([token])
    return good, revoked


def start(folder: Path, server: Json, device: Json, good: Session, revoked: Session) -> str:
    """Times one start, from the process's own birth."""
    starter = subprocess.Popen([LATCHKEY, "lab", "start", SERVER, "--dir", folder], stdout=2)
    deadline = time.monotonic() + LIMIT_S
    while True:
        try:
            answers = [logins.permits(server, device, shell) for shell in (good, revoked)]
            break
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.005)
    now_s = time.clock_gettime(time.CLOCK_BOOTTIME)
    pid = json.loads((folder / "control" / f"{SERVER}.pid.json").read_text())["number"]
    stat = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    pss_kb = re.findall(r"^Pss: +(\d+)", Path(f"/proc/{pid}/smaps_rollup").read_text(), re.M)[0]
    starter.wait()
    if answers != [True, False]:
        sys.exit(f"wrong answers: {answers}")
    tick = os.sysconf("SC_CLK_TCK")
    seconds, cpu_s = now_s - int(stat[19]) / tick, (int(stat[11]) + int(stat[12])) / tick
    return f"{seconds:.2f} s, {cpu_s:.2f} CPU-s, {int(pss_kb) >> 10} MB"


def measure(folder: Path, rounds: int) -> None:
    lab = json.loads((folder / "lab.json").read_text())
    server = lab["regions"][0]["servers"][0]
    device = next(d for d in lab["devices"] if (d["region"], d["platform"]) == ("west", "ios"))
    shells = fill(lab, server, device)
    for snapshots in ["with", "without"] * rounds:
        time.sleep(5)  # for a snapshot to be written
        lab_command(folder, "kill", SERVER)
        if snapshots == "without":
            shutil.rmtree(server["snapshot_dir"])
        print(f"{snapshots} snapshots: {start(folder, server, device, *shells)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    rounds = parser.parse_args().rounds
    cpus = [str(cpu) for cpu in sorted(os.sched_getaffinity(0))]
    os.sched_setaffinity(0, map(int, cpus[2:]))
    with tempfile.TemporaryDirectory(prefix="latchkey-bench-") as name:
        folder = Path(name).resolve()
        options = "--servers 1 --devices 45000 --jobs 8200 --set snapshot_interval=2s".split()
        try:
            lab_command(folder, "up", *options, "--pin", f"{SERVER}={','.join(cpus[:2])}")
            measure(folder, rounds)
        finally:
            lab_command(folder, "down")


if __name__ == "__main__":
    main()
