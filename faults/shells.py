"""Shells on simulated devices, and the admin's calls, for the scripts beside this file."""

import http.client
import json
import signal
import sys
import time
import traceback
import uuid

from blackbox import Exchange, Lab, authorize, redeem


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
START, STOP, VTYS, faults = 2, 4, iter(range(1, 1000)), []


def account(server, device, user, flag, args, port="0", remote="198.51.100.9"):
    args, fields = [a.encode() for a in args], [t.encode() for t in (user, port, remote)]
    exchange = Exchange(server, device, 3)
    with exchange.socket:
        reply = exchange.ask(
            bytes([flag, 6, 15, 1, 1, *map(len, fields), len(args), *map(len, args)])
            + b"".join(fields + args)
        )
    need("an accounting record is kept", reply[4], 1)
    time.sleep(0.15)


def need(what, got, *wanted):
    if got not in wanted:
        raise RuntimeError(f"set-up: {what}: got {got!r}, wanted {wanted}")


def check(what, got, *right):
    print(("ok    " if got in right else "FAULT ") + f"{what}: {got}", flush=True)
    if got not in right:
        faults.append(what)


def call(lab, server, method, path, body=None, credential=None):
    host, port = server["api"].removeprefix("https://").split(":")
    link = http.client.HTTPSConnection(host, int(port), context=lab.tls, timeout=20)
    link.request(
        method,
        path,
        None if body is None else json.dumps(body),
        {
            "Content-Type": "application/json",
            **({"Authorization": "Bearer " + credential} if credential else {}),
        },
    )
    reply = link.getresponse()
    result = reply.status, json.loads(reply.read() or "{}")
    link.close()
    return result


def admin(lab, server):
    return lab.sign_in(server, lab.facts["admin_key"])


def change(lab, server, **body):
    status, reply = lab.post(
        server, "/v1/changes", {"request_id": str(uuid.uuid4()), **body}, admin(lab, server)
    )
    need(f"a change is saved ({reply})", status, 200)
    time.sleep(1)


def mark(lab, server, kind, wait=2.1, **subject):
    if kind == "unlock":
        subject["lock"] = call(
            lab,
            server,
            "GET",
            "/v1/locks?principal=" + subject["principal"],
            None,
            admin(lab, server),
        )[1]["locks"][0]["index"]
    body = {"request_id": str(uuid.uuid4()), "marks": [{"kind": kind, **subject}]}
    status, reply = lab.post(server, "/v1/marks", body, admin(lab, server))
    need(f"a mark is saved ({reply})", status, 200)
    time.sleep(wait)
    return reply["index"]


def flood(lab, server, job):
    credential, owner = admin(lab, server), job["name"] + ":" + lab.device(1)["name"]
    for _ in range(4):
        ids = (f"token:{uuid.uuid4().hex[:16]}:{owner}" for _ in range(5000))
        marks = [{"kind": "revoke", "token": it} for it in ids]
        body = {"request_id": str(uuid.uuid4()), "marks": marks}
        need("a flood is saved", lab.post(server, "/v1/marks", body, credential)[0], 200)


def listed_line(lab, server, job):
    return call(
        lab, server, "GET", "/v1/logins?principal=" + job["name"], None, admin(lab, server)
    )[1]["logins"][0]["line"]


def spec(device, **changes):
    return {
        **{k: device[k] for k in ("name", "address", "platform", "region", "secret")},
        **changes,
    }


class Shell:
    """One shell on a device: it logs in with a fresh sign-in and token, under the name that the mint gives."""

    def __init__(self, lab, server, job, device, task=None, port="0", must=True, minted=None):
        self.server, self.device, self.port, self.task = server, device, port, task
        minted = minted or lab.mint(server, job, device)
        self.id, self.user, self.began = minted["id"], minted["user"], time.monotonic()
        eos = device["platform"] == "eos"
        self.login = redeem(
            server,
            device,
            self.user,
            minted["token"],
            port="ssh" if eos else port,
            pap=device["platform"] in ("nxos", "linux"),
        )
        if eos:
            self.port = f"vty{next(VTYS)}"
        if must:
            need("a fresh token logs in", self.login, "PASS")
        if self.login == "PASS" and device["platform"] not in ("linux", "junos"):
            authorize(server, device, self.user, ["service=shell", "cmd="], port=self.port)
        if self.login == "PASS" and task:
            self.record(START, f"task_id={task}")

    def record(self, flag, *args):
        account(self.server, self.device, self.user, flag, [*args, "service=shell"], self.port)

    def stop(self):
        self.record(
            STOP, f"task_id={self.task}", f"elapsed_time={int(time.monotonic() - self.began)}"
        )

    def run(self):
        return authorize(self.server, self.device, self.user, "configure terminal", port=self.port)


def run(scenario, *options):
    try:
        with Lab("--brief", *options) as lab:
            scenario(lab)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"{len(faults)} fault(s)")
    sys.exit(1 if faults else 0)
