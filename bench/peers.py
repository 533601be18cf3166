#!/usr/bin/env python3
"""Times logins at Latchkey, at etcd and at Vault, each as three durable members with TLS.

Each system gets the same CPUs in turn, and Latchkey's server shares them with its shard. The load
has the other CPUs. It needs go, etcd, vault and openssl on the PATH; all are on conda-forge.
"""

import argparse
import contextlib
import json
import os
import socket
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any

import logins

HERE = Path(__file__).resolve().parent
MEMBERS = range(3)

Json = dict[str, Any]


def free_urls() -> tuple[list[str], list[str]]:
    """Two for each member: one for its clients, and one for its peers."""
    with contextlib.ExitStack() as held:
        sockets = [held.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(6)]
        urls = [f"https://127.0.0.1:{each.getsockname()[1]}" for each in sockets]
    return urls[:3], urls[3:]


class Peer:
    """The folder, certificate and processes of one etcd or Vault cluster."""

    def __init__(self, folder: Path, cpus: str, cleanup: contextlib.ExitStack) -> None:
        self.folder, self.cpus, self.cleanup = folder, cpus, cleanup
        self.certificate, self.key = str(folder / "peer.pem"), str(folder / "peer.key")
        subprocess.run(
            ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256"]
            + ["-nodes", "-subj", "/CN=peer", "-addext", "subjectAltName=IP:127.0.0.1"]
            + ["-keyout", self.key, "-out", self.certificate],
            check=True,
            capture_output=True,
        )

    def start(self, *command: str) -> None:
        with (self.folder / "log").open("a") as log:
            member = subprocess.Popen(
                ["taskset", "-c", self.cpus, *command], stdout=log, stderr=log
            )
        self.cleanup.callback(member.wait)
        self.cleanup.callback(member.kill)

    def post(self, url: str, body: Json, token: str = "") -> Any:
        """Asks until it gets an answer, for at most a minute."""
        tls = ssl.create_default_context(cafile=self.certificate)
        request = urllib.request.Request(url, json.dumps(body).encode(), {"X-Vault-Token": token})
        for _ in range(300):
            with contextlib.suppress(OSError), urllib.request.urlopen(
                request, context=tls
            ) as reply:
                return json.loads(reply.read() or "{}")
            time.sleep(0.2)
        sys.exit(f"{url} does not answer:\n{(self.folder / 'log').read_text()[-2000:]}")


def start_etcd(folder: Path, cpus: str, cleanup: contextlib.ExitStack) -> Json:
    peer = Peer(folder, cpus, cleanup)
    urls, peer_urls = free_urls()
    for n in MEMBERS:
        flags = {
            "name": n,
            "data-dir": folder / str(n),
            "listen-client-urls": urls[n],
            "advertise-client-urls": urls[n],
            "listen-peer-urls": peer_urls[n],
            "initial-advertise-peer-urls": peer_urls[n],
            "initial-cluster": ",".join(f"{m}={peer_urls[m]}" for m in MEMBERS),
            "cert-file": peer.certificate,
            "key-file": peer.key,
            "peer-cert-file": peer.certificate,
            "peer-key-file": peer.key,
            "peer-trusted-ca-file": peer.certificate,
        }
        peer.start("etcd", *(f"--{name}={value}" for name, value in flags.items()))
    while True:
        for url in urls:
            status = peer.post(f"{url}/v3/maintenance/status", {})
            if status.get("leader") == status["header"]["member_id"]:
                return {"url": url, "ca": peer.certificate}


def start_vault(folder: Path, cpus: str, cleanup: contextlib.ExitStack) -> Json:
    peer = Peer(folder, cpus, cleanup)
    urls, peer_urls = free_urls()
    for n in MEMBERS:
        (folder / str(n)).mkdir()
        listener = {
            "address": urls[n].removeprefix("https://"),
            "cluster_address": peer_urls[n].removeprefix("https://"),
            "tls_cert_file": peer.certificate,
            "tls_key_file": peer.key,
        }
        config = {
            "storage": {"raft": {"path": str(folder / str(n)), "node_id": str(n)}},
            "listener": {"tcp": listener},
            "api_addr": urls[n],
            "cluster_addr": peer_urls[n],
            "disable_mlock": True,
        }
        (folder / f"{n}.json").write_text(json.dumps(config))
        peer.start("vault", "server", f"-config={folder}/{n}.json")
    leader = urls[0]
    keys = peer.post(f"{leader}/v1/sys/init", {"secret_shares": 1, "secret_threshold": 1})
    joining = {"leader_api_addr": leader, "leader_ca_cert": Path(peer.certificate).read_text()}
    for url in urls:
        if url != leader:
            peer.post(f"{url}/v1/sys/storage/raft/join", joining)
        while peer.post(f"{url}/v1/sys/unseal", {"key": keys["keys"][0]})["sealed"]:
            time.sleep(1)
    time.sleep(25)  # A new member gets its vote only once it has been healthy for 10 to 20 s.
    token = keys["root_token"]
    peer.post(f"{leader}/v1/sys/mounts/ssh", {"type": "ssh"}, token)
    role = {"key_type": "otp", "default_user": "job", "cidr_list": "192.0.2.0/24"}
    peer.post(f"{leader}/v1/ssh/roles/login", role, token)
    return {"url": leader, "ca": peer.certificate, "credentials": [token]}


def start_latchkey(folder: Path, cpus: str, cleanup: contextlib.ExitStack) -> Json:
    def lab(verb: str, *options: str) -> None:
        command = ["./latchkey", "lab", verb, "--dir", str(folder), *options]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    cleanup.callback(lab, "down")
    timed = ["west-server-0", *(f"west-store-0-{n}" for n in MEMBERS)]
    lab(
        "up",
        "--servers=1",
        "--devices=9000",
        "--jobs=1200",
        *(f"--pin={it}={cpus}" for it in timed),
    )
    facts = json.loads((folder / "lab.json").read_text())
    server = facts["regions"][0]["servers"][0]
    api = logins.Api(facts, server)
    return {
        "url": server["api"],
        "tacacs": server["tacacs"],
        "ca": facts["ca"],
        "credentials": [
            api.sign_in(it["key"]) for it in facts["jobs"] if it["role"] == "read-only"
        ],
        "devices": [
            it for it in facts["devices"] if (it["region"], it["platform"]) == ("west", "ios")
        ],
    }


SYSTEMS = {"latchkey": start_latchkey, "etcd": start_etcd, "vault": start_vault}


def measure(system: str, cpus: str, args: argparse.Namespace) -> None:
    with contextlib.ExitStack() as cleanup:
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        target = SYSTEMS[system](folder, cpus, cleanup) | {"system": system}
        (folder / "target.json").write_text(json.dumps(target))
        subprocess.run(["go", "build", "-o", folder / "load", HERE / "peerload.go"], check=True)

        def load(option: str, warm_up_s: int) -> None:
            print(system, option, end=" ", flush=True)
            times = [f"-warmup={warm_up_s}s", f"-time={args.seconds}s"]
            subprocess.run([folder / "load", option, *times, folder / "target.json"], check=True)

        for clients in args.clients:
            load(f"-clients={clients}", args.warmup)
        load(f"-rate={args.rate}", 3)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Run it from the project's root.")
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=list(SYSTEMS))
    parser.add_argument("--cpus", type=int, default=3, help="how many a system gets")
    parser.add_argument("--clients", type=int, nargs="+", default=[64, 512], help="kept busy")
    parser.add_argument("--rate", type=int, default=300, help="logins a second in the last run")
    parser.add_argument("--warmup", type=int, default=10, help="seconds")
    parser.add_argument("--seconds", type=int, default=10)
    args = parser.parse_args()
    mine = sorted(os.sched_getaffinity(0))
    if not 0 < args.cpus < len(mine):
        parser.error("--cpus must leave at least one CPU for the load")
    os.sched_setaffinity(0, mine[args.cpus :])
    for system in args.systems:
        measure(system, ",".join(map(str, mine[: args.cpus])), args)


if __name__ == "__main__":
    main()
