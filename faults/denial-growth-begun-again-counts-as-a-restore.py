#!/usr/bin/env python3
"""A new shard's members are started, but never added. They are thrown away, and `grow` writes fresh
folders for other machines. The fresh shard logs that it "was restored from backups", kills the
unspent tokens that move to it, and bars good shells at the next unrelated mark. That breaks OPS-5.
With `--control` the first members are never started."""


import os
import re
import shutil
import socket
import subprocess
import sys
import time

from blackbox import Lab, redeem
from operator_tools import cli, log_of
from shells import Shell, check, need, run


IDS = [f"west-store-1-{n}" for n in range(3)]


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as it:
        return int(it.getsockname()[1])


def scenario(lab: Lab) -> None:
    west, job = lab.server(0), next(lab.jobs())
    devices = [
        it
        for it in lab.facts["devices"]
        if it["region"] == "west" and it["platform"] in ("ios", "nxos", "iosxr", "eos")
    ]
    shells = [Shell(lab, west, job, it, task=1, port="tty1") for it in devices]
    topology = lab.dir / "topology.yaml"
    base = topology.read_text()
    children: list[subprocess.Popen[bytes]] = []

    def grow(wait: int) -> int:
        return int(cli("grow", topology, "--dir", lab.dir, "--lab", lab.dir, "--wait", wait)[0])

    def write_folders() -> None:
        shard = ", ".join(f"{{host: 127.0.0.1, port: {free_port()}}}" for _ in IDS)
        topology.write_text(base.replace("  servers:", f"  - [{shard}]\n  servers:", 1))
        need("grow waits for the members", grow(1), 1)

    def start() -> None:
        env = {**os.environ, "LATCHKEY_JAVA_OPTIONS": "-XX:TieredStopAtLevel=1 -Xmx512m"}
        for each in IDS:
            with open(lab.dir / "logs" / f"{each}.log", "a") as log:
                command = ["./latchkey", "store", "--config", str(lab.dir / each / "config.yaml")]
                children.append(subprocess.Popen(command, stdout=log, stderr=log, env=env))
        time.sleep(10)

    def throw_away() -> None:
        for child in children:
            child.kill()
            child.wait()
        for each in IDS:
            if (lab.dir / each).exists():
                found = re.search(r"run_dir: (\S+)", (lab.dir / each / "config.yaml").read_text())
                shutil.rmtree(found[1] if found else "", ignore_errors=True)
                shutil.rmtree(lab.dir / each)

    try:
        write_folders()
        if "--control" not in sys.argv:
            start()
        throw_away()
        write_folders()
        start()
        tokens = [lab.mint(west, job, it) for it in devices]
        need("the region grows", grow(40), 0)
        blamed = any("restored from backups" in log_of(lab, each) for each in IDS)
        check("the new shard says that it was restored", blamed, False)
        answers = [
            redeem(west, it, t["user"], t["token"], port="tty7", pap=it["platform"] == "nxos")
            for it, t in zip(devices, tokens)
        ]
        check(f"fresh tokens refused, of {len(answers)}", len(answers) - answers.count("PASS"), 0)
        unused = lab.post(west, "/v1/sign-ins", {"key": job["key"]})[1]["id"]
        need("an unused sign-in is revoked", lab.revoke(west, sign_in=unused), "saved")
        time.sleep(6)
        check("good shells denied", sum(it.run() != "PASS" for it in shells), 0)
        names = {lab.mint(west, job, it)["user"] for it in devices}
        check("login names", names, {job["name"]})
    finally:
        throw_away()


run(scenario, "--servers", "1")
