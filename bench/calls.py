#!/usr/bin/env python3
"""Times the calls that users wait for, by the command, the API and the Python client.

Each checkout gets a lab of its own, with 80 ms between regions, and they take turns at each call.
Every answer is checked. It prints the median and the longest wait in ms.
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
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import carrier
import logins
from sign_ins import code_of

ROOT = Path(__file__).resolve().parent.parent
FLEET = 300
LARGE = "--devices 45000 --engineers 7000 --jobs 1200"
MARKS, OPEN_LOGINS = 1_000_000, 200

# It prints how long its tokens took, once the first has signed in and connected.
PYTHON = """
import sys, time, latchkey
from concurrent.futures import ThreadPoolExecutor
client, threads, devices = latchkey.Client(), int(sys.argv[1]), sys.argv[2:]
client.token(devices[0])
with ThreadPoolExecutor(threads) as pool:
    began = time.monotonic()
    assert len({it.token for it in pool.map(client.token, devices)}) == len(devices)
    print(time.monotonic() - began)
"""


class Lab:
    """One checkout's lab, and its users. A call raises an error unless its answer is right."""

    def __init__(self, checkout: Path, folder: Path, large: bool) -> None:
        self.checkout, self.folder = checkout, folder
        self.environment = {**os.environ, "LATCHKEY_HOME": str(folder / "home")}
        size = LARGE if large else f"--devices {2 * FLEET}  --jobs 60 --engineers 40"
        self.run(f"lab up --dir {folder} --servers 1 --wan-rtt 80ms {size}")
        self.facts = json.loads((folder / "lab.json").read_text())
        self.server = self.facts["regions"][0]["servers"][0]
        self.environment |= {
            "LATCHKEY_SERVERS": ",".join(it["servers"][0]["api"] for it in self.facts["regions"]),
            "LATCHKEY_CA": self.facts["ca"],
            "PYTHONPATH": str(checkout / "clients/python/src"),
        }
        self.api = logins.Api(self.facts, self.server)
        self.keys = {"admin": self.facts["admin_key"], "job": self.facts["jobs"][0]["key"]}
        self.job, self.devices = self.facts["jobs"][0]["name"], self.facts["devices"]
        self.near = next(it for it in self.devices if it["region"] == "west")
        self.far = next(it for it in self.devices if it["region"] == "east")
        self.fleet = [it["name"] for it in random.Random(1).sample(self.devices[:-1], FLEET)]
        self.engineers, self.victims = iter(self.facts["engineers"]), iter(self.facts["jobs"][1:])

    def fill(self, large: bool) -> None:
        admin, jobs = self.api.sign_in(self.keys["admin"]), self.facts["jobs"]
        if large:
            carrier.apply(self.api, self.facts, jobs, self.devices)
            logins.revoke_unused(self.api, admin, MARKS, jobs, self.devices, random)
        self.credentials = {"admin": admin, "job": self.api.sign_in(self.keys["job"])}
        for port in range(OPEN_LOGINS):
            token = self.ask("job", "/v1/tokens", {"device": self.near["name"]}, "token")
            session = (self.near["address"], token["user"], f"tty{port}", "192.0.2.1")
            logins.redeem(self.server, self.near, session, token["token"])

    def run(self, words: str, sign: str = "", who: str = "", typed: str = "") -> str:
        return self.launch([self.checkout / "latchkey", *words.split()], sign, who, typed)

    def launch(self, command: list, sign: str, who: str, typed: str = "") -> str:
        environment = self.environment | ({"LATCHKEY_KEY": self.keys[who]} if who else {})
        done = subprocess.run(command, env=environment, input=typed, capture_output=True, text=True)
        if done.returncode or sign not in done.stdout:
            raise RuntimeError(f"{command[1:4]}: {done.stdout[-300:]} {done.stderr[-300:]}")
        return done.stdout

    def ask(self, who: str, path: str, body: dict | None, sign: str) -> dict:
        reply = self.api.post(path, body, self.credentials.get(who))
        if sign not in json.dumps(reply):
            raise RuntimeError(f"{path}: {json.dumps(reply)[:300]}")
        return reply

    def pages(self, path: str, least: int) -> None:
        page = self.ask("admin", path, None, "records")
        count = len(page["records"])
        while page.get("next"):
            page = self.ask("admin", f"{path}&after={page['next']}", None, "records")
            count += len(page["records"])
        assert count >= least, path

    def python(self, threads: int, devices: list[str]) -> float:
        return float(self.launch([sys.executable, "-c", PYTHON, str(threads), *devices], "", "job"))

    def log_in(self) -> None:
        person = next(self.engineers)
        typed = f"{person['password']}\n{code_of(person['totp_secret'])}\n"
        self.run(f"login {person['name']}", person["name"], typed=typed)

    def sign_in(self) -> None:
        person = next(self.engineers)
        body = {"user": person["name"], "password": person["password"], **request_id()}
        self.ask("", "/v1/sign-ins", body | {"code": code_of(person["totp_secret"])}, "credential")

    def edit(self) -> dict:
        device = {key: self.devices[-1][key] for key in ("name", "address")} | {"merge": True}
        return {"devices": [device | {"groups": [f"new-{secrets.token_hex(4)}"]}]}

    def apply(self, options: str = "") -> None:
        (self.folder / "edit.json").write_text(json.dumps(self.edit()))
        self.run(f"apply {self.folder}/edit.json {options}", self.devices[-1]["name"], "admin")

    def revocation(self) -> dict:
        return {"marks": [{"kind": "revoke", "principal": next(self.victims)["name"]}]}

    def tokens(self) -> None:
        assert len(self.run(f"tokens {' '.join(self.fleet)}", "", "job").splitlines()) == FLEET


def request_id() -> dict[str, str]:
    return {"request_id": secrets.token_hex(16)}


def calls(lab: Lab) -> dict[str, Callable[[], object]]:
    """A call that returns a number has timed itself."""
    near, far, job, last = lab.near["name"], lab.far["name"], lab.job, lab.devices[-1]["name"]
    run, ask = lab.run, lab.ask
    explain = {"user": job, "device": near, "command": "show version"}
    return {
        "--version": lambda: run("--version", "Latchkey"),
        "login": lab.log_in,
        "token": lambda: run(f"token {near}", "", "job"),
        "token --json": lambda: run(f"token {near} --json", "token", "job"),
        "token, far": lambda: run(f"token {far}", "", "job"),
        f"tokens, {FLEET}": lab.tokens,
        "whoami": lambda: run("whoami", "engineer"),
        "access": lambda: run(f"access {job}", "", "admin"),
        "access device": lambda: run(f"access device:{near}", "", "admin"),
        "requests": lambda: run("requests"),
        "status": lambda: run("status", "east", "admin"),
        "get one": lambda: run(f"get devices {near}", near, "admin"),
        "get devices": lambda: run("get devices", last, "admin"),
        "export": lambda: run("export", last, "admin"),
        "explain": lambda: run(f"policy explain {job} {near} show version", "", "admin"),
        "logins": lambda: run(f"logins --user {job}", near, "admin"),
        "audit": lambda: run(f"audit --device {near} --event redeem", job, "admin"),
        "dry run": lambda: lab.apply("--dry-run"),
        "apply": lab.apply,
        "revoke": lambda: run(f"revoke {next(lab.victims)['name']}", "", "admin"),
        "invite": lambda: run(f"invite {next(lab.engineers)['name']}", "", "admin"),
        "backup": lambda: run(f"backup {lab.folder}/{secrets.token_hex(4)}", "", "admin"),
        "API code": lab.sign_in,
        "API key": lambda: lab.api.sign_in(lab.keys["job"]),
        "API token": lambda: ask("job", "/v1/tokens", {"device": near}, "token"),
        "API far": lambda: ask("job", "/v1/tokens", {"device": far}, "token"),
        "API access": lambda: ask("job", "/v1/access", None, "roles"),
        "API access device": lambda: ask("admin", f"/v1/access?device={near}", None, "roles"),
        "API cluster": lambda: ask("admin", "/v1/cluster", None, "east"),
        "API devices": lambda: lab.pages("/v1/devices?limit=5000", len(lab.devices)),
        "API explain": lambda: ask("admin", "/v1/explanations", explain, "role"),
        "API logins": lambda: ask("admin", f"/v1/logins?principal={job}", None, near),
        "API audit": lambda: ask("admin", f"/v1/audit?device={near}&event=redeem", None, job),
        "API change": lambda: ask("admin", "/v1/changes", lab.edit() | request_id(), "saved"),
        "API revoke": lambda: ask("admin", "/v1/marks", lab.revocation() | request_id(), "saved"),
        "API metrics": lambda: lab.api.fetch("/metrics"),
        "Python script": lambda: str(lab.python(1, [near])),
        "Python token": lambda: lab.python(1, [near] * 100) / 100,
        f"Python, {FLEET}": lambda: lab.python(32, lab.fleet),
    }


def seconds_of(call: Callable[[], object]) -> float:
    began = time.monotonic()
    own = call()
    return own if isinstance(own, float) else time.monotonic() - began


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkouts", nargs="*", type=Path, default=[ROOT])
    parser.add_argument("--large", action="store_true", help=f"{LARGE}, 20,000 rules, 1M marks")
    parser.add_argument("--runs", type=int, default=3, choices=range(1, 10))
    parser.add_argument("--only", default="", help="the calls whose names have this text")
    options = parser.parse_args()
    with ExitStack() as stack, ThreadPoolExecutor() as pool:

        def start(checkout: Path) -> Lab:
            folder = Path(stack.enter_context(tempfile.TemporaryDirectory()), "lab")
            down = [f"{checkout}/latchkey", "lab", "down", f"--dir={folder}"]
            stack.callback(lambda: subprocess.run(down, capture_output=True))
            lab = Lab(checkout.resolve(), folder, options.large)
            lab.fill(options.large)
            return lab

        tables = [calls(lab) for lab in list(pool.map(start, options.checkouts))]
        for name in (it for it in tables[0] if options.only in it):
            waits: list[list[float]] = [[] for _ in tables]
            for _ in range(options.runs):
                for table, its in zip(tables, waits):
                    try:
                        its.append(1000 * seconds_of(table[name]))
                    except RuntimeError as wrong:
                        print(f"{name}: {wrong}", file=sys.stderr)
            cells = [
                f"{statistics.median(it):.4g}/{max(it):.4g}"
                if len(it) == options.runs
                else "failed"
                for it in waits
            ]
            print(name, *cells, sep=" | ", flush=True)


if __name__ == "__main__":
    main()
