#!/usr/bin/env python3
"""Times `apply --dry-run --against` on a new lab that holds a carrier's records, and an import.

Usage: bench/replay.py FOLDER RECORDS [options of `latchkey lab up`]

RECORDS is a folder that SearchBenchmark has packed from the files of ManyRecords. Every region
gets them all, so 90 million stand for an hour of the peak.
"""

import json
import os
import subprocess
import sys
import time
from pathlib import Path

LATCHKEY = Path(__file__).resolve().parent.parent / "latchkey"
SITES = "ams atl chi dal den fra lax lon mia nyc sea sjc".split()
KINDS = "core agg edge pe tor".split()
HEADER = "Name,IP Address,Network Device Groups,TACACS:Shared Secret"
RULES = [{"deny": "(reload|erase)( .*)?"}, {"permit": ".*"}]


def run(*words: object) -> str:
    done = subprocess.run([LATCHKEY, *map(str, words)], capture_output=True, text=True)
    if done.returncode:
        sys.exit(done.stdout[-2000:] + done.stderr[-2000:])
    return done.stdout


def cpu_s(lab: Path) -> dict[str, float]:
    used = {"server": 0.0, "store": 0.0}
    for role in used:
        for file in lab.glob(f"control/*-{role}-*.pid.json"):
            stat = Path(f"/proc/{json.loads(file.read_text())['number']}/stat").read_text()
            used[role] += sum(map(int, stat.rpartition(")")[2].split()[11:13])) / 100
    return used


def timed(what: str, lab: Path, *words: object) -> str:
    began, before = time.monotonic(), cpu_s(lab)
    output = run(*words)
    used = ", ".join(f"{role}s {now - before[role]:.0f}" for role, now in cpu_s(lab).items())
    print(f"{what}: {time.monotonic() - began:.1f} s; CPU seconds of {used}", flush=True)
    return output


def import_devices(folder: Path, lab: Path) -> None:
    rows = [HEADER]
    for rank in range(45_000):
        mixed = (rank * 0x9E3779B1 & 0xFFFFFFFF) >> 8
        site = SITES[mixed % len(SITES)]
        name = f"{site}-{KINDS[mixed // 16 % len(KINDS)]}-{rank}"
        rows.append(f"{name},10.0.{rank >> 8}.{rank & 255}/32,Location#All#{site},key-{rank}")
    (folder / "ise.csv").write_text("\n".join(rows))
    options = ["--place", "*=west", "--platform", "*=ios", "--out", folder / "ise.yaml"]
    timed("import", lab, "import", "ise", folder / "ise.csv", *options)
    timed("apply", lab, "apply", folder / "ise.yaml", "--lab", lab)


def add_people(folder: Path, lab: Path) -> None:
    people = [
        {"name": f"{kind}-{rank}", "kind": kind, "groups": ["operator"]}
        for kind, count in (("job", 1200), ("engineer", 7000))
        for rank in range(count)
    ]
    (folder / "people.json").write_text(json.dumps({"principals": people}))
    run("apply", folder / "people.json", "--lab", lab)


def link(records: Path, lab: Path) -> None:
    stores = [
        file.name.removesuffix(".pid.json") for file in lab.glob("control/*-store-*.pid.json")
    ]
    run("lab", "kill", *stores, "--dir", lab)
    for copies in lab.glob("**/copies"):
        for file in records.glob("*.columns"):
            os.link(file, copies / file.name.replace("audit-0000", "audit-0001"))
    run("lab", "start", *stores, "--dir", lab)
    run("status", "--wait", 180, "--lab", lab)


def replay(what: str, folder: Path, lab: Path, change: dict[str, object]) -> None:
    (folder / "change.json").write_text(json.dumps(change))
    words = ["apply", folder / "change.json", "--dry-run", "--against", "87600h", "--json"]
    found = json.loads(timed(what, lab, *words, "--lab", lab))["replay"]
    print(" ", {key: found[key] for key in ("judged", "unjudged", "newly_denied")}, flush=True)


def main() -> None:
    folder, records = Path(sys.argv[1]).resolve(), Path(sys.argv[2])
    lab = folder / "lab"
    run("lab", "up", "--dir", lab, "--servers", 1, "--engineers", 1, "--jobs", 1, *sys.argv[3:])
    try:
        import_devices(folder, lab)
        add_people(folder, lab)
        link(records, lab)
        role = {"name": "operator", "privilege": 15, "rules": [{"deny": "ping .*"}, *RULES]}
        replay("everybody's role", folder, lab, {"roles": [role]})
        job = {"name": "job-100", "kind": "job", "groups": ["read-only"]}
        replay("one job's group", folder, lab, {"principals": [job]})
    finally:
        run("lab", "down", "--dir", lab)


if __name__ == "__main__":
    main()
