#!/usr/bin/env python3
"""Shows what an import and a flood of marks cost a region of many servers.

It runs the drill import.json, and counts the leases that were lost and the leaders that changed
under its load. It also says which threads had the CPU, and what each lapsed server was doing.
The drill probes each batch of its flood, and saves only about a thousand marks a second. So writers
beside it save the whole count, as fast as the cluster takes it.
100 servers need 32 idle CPUs.
"""

import argparse
import http.client
import json
import os
import random
import re
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import lapses
import logins
from crowd import ROOT, use_of

WRITERS = 4


def workload(options: argparse.Namespace) -> dict:
    drill = json.loads((ROOT / "bench" / "import.json").read_text())
    devices, marks = drill["faults"]
    drill["duration_s"] = options.seconds or drill["duration_s"]
    drill["faults"] = [
        fault | {"count": count or fault["count"]}
        for fault, count in ((devices, options.devices), (marks, options.marks))
        if count != 0 and fault["at_s"] < drill["duration_s"]
    ]
    return drill


def processes(lab: Path, pattern: str) -> list[Path]:
    files = sorted(lab.glob(f"control/{pattern}.pid.json"))
    return [Path("/proc", str(json.loads(file.read_text())["number"])) for file in files]


def write_marks(folder: Path, count: int, from_s: float, until_s: float) -> str:
    """At the other regions' servers. Times count from this call. The tokens' owners are not the
    drill's, since any mark retires its owner's plain name, and the checker knows only its own."""
    began = time.monotonic()
    lab = json.loads((folder / "lab.json").read_text())
    servers = [it for region in lab["regions"][1:] for it in region["servers"]]
    apis = [logins.Api(lab, it) for it in servers]
    owners = [{"name": f"absent-{number}"} for number in range(len(lab["jobs"]))]
    batch, failures = logins.MARKS_PER_REQUEST, []
    time.sleep(from_s)
    admin = apis[0].sign_in(lab["admin_key"])

    def write(number: int) -> int:
        while time.monotonic() - began < until_s:
            try:
                api = apis[number % len(apis)]
                logins.revoke_unused(api, admin, batch, owners, lab["devices"], random)
                return batch
            except (OSError, RuntimeError, http.client.HTTPException) as failure:
                failures.append(str(failure)[:90])
                time.sleep(1)
        return 0

    with ThreadPoolExecutor(WRITERS) as pool:
        saved = sum(pool.map(write, range(count // batch)))
    took_s = time.monotonic() - began - from_s
    return f"writers saved {saved} marks in {took_s:.0f} s; {len(failures)} failed {failures[:1]}"


def watch(lab: Path, seconds: float) -> list[str]:
    """Gives what each group's threads used, and the worst that the logs say, for so long."""
    groups = {"the west's servers": processes(lab, "west-server-*")}
    groups |= {f"store member {n}": processes(lab, f"west-store-0-{n}") for n in range(3)}
    sizes = {log: log.stat().st_size for log in lab.glob("logs/*.log")}
    before = {name: use_of(group) for name, group in groups.items()}
    servers = [it.name.split(".")[0] for it in lab.glob("control/*-server-*.pid.json")]
    sampler = lapses.Lapses(lab, {name: processes(lab, name)[0] for name in servers})
    time.sleep(seconds)
    sampler.ended.set()
    lines = []
    for name, group in groups.items():
        cpu_ns = (use_of(group) - before[name]).cpu_ns
        threads = ", ".join(f"{thread} {ns / 1e9:.1f}" for thread, ns in cpu_ns.most_common(5))
        lines.append(f"{name}: {cpu_ns.total() / 1e9:.0f} CPU s ({threads})")
    logs = {log.stem: log.read_bytes()[size:].decode() for log, size in sizes.items()}
    found = {name: re.search(".*it has no lease.*", text) for name, text in logs.items()}
    lapsed = [sampler.explain(name, line[0]) for name, line in found.items() if line]
    elections = sum(len(re.findall(" leads in term ", text)) for text in logs.values())
    return [*lines, f"{len(lapsed)} servers lost a lease; {elections} new leaders", *lapsed[:6]]


def summary(report: dict) -> list[str]:
    waits = report["operations"]
    return [
        *(f"{it['cases']} x {it['check']}: {it['what'][:70]}" for it in report["symptoms"][:6]),
        *(
            f"{name}: p50 {waits[name]['p50_ms']:.1f}, p99 {waits[name]['p99_ms']:.0f},"
            f" max {waits[name]['max_ms']:.0f} ms, {waits[name]['answered_per_s']:.0f} a second"
            for name in ("authorize", "redeem", "revoke_flood")
            if name in waits
        ),
        f"slowest denial: {report['time_to_deny_ms']['connected_max']:.0f} ms",
        f"{report['verdict']}, with {report['violations']['wrong_denial']} wrong denials",
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=100)
    parser.add_argument("--devices", type=int, help="in the import; 0 leaves it out")
    parser.add_argument("--marks", type=int, help="in the flood; 0 leaves it out")
    parser.add_argument("--seconds", type=int, help="of load, with the warm-up")
    parser.add_argument("--checkout", type=Path, default=ROOT, help="the build to measure")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="latchkey-bench-") as name:
        lab, file, report = (Path(name, it) for it in ("lab", "import.json", "report.json"))
        drill = workload(options)
        file.write_text(json.dumps(drill))
        command = [options.checkout.resolve() / "latchkey", "drill", file, "--dir", lab]
        command += ["--servers", f"{options.servers},2,2", "--wan-rtt", "80ms", "--report", report]
        environment = os.environ | {"LATCHKEY_JAVA_OPTIONS": lapses.FLAGS.format(folder=name)}
        with subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=environment
        ) as run:
            assert run.stdout is not None
            if not any(line.startswith("Running") for line in run.stdout):
                sys.exit("the load did not begin")
            with ThreadPoolExecutor() as pool:
                writes = [
                    pool.submit(write_marks, lab, it["count"], it["at_s"], drill["duration_s"] - 5)
                    for it in drill["faults"]
                    if it["do"] == "mark_flood"
                ]
                lines = watch(lab, drill["duration_s"]) + [it.result() for it in writes]
            faults = re.findall(r"IMPORT west \S+s", run.stdout.read())
        print(*faults[:1], *lines, *summary(json.loads(report.read_text())), sep="\n")


if __name__ == "__main__":
    main()
