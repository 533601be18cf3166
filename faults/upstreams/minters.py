"""The two ways to a token: a job with the Python client, and a browser at the console."""

import http.client
import json
import os
import queue
import random
import subprocess
import sys
import urllib.parse
import uuid
from pathlib import Path

from clients import totp

HERE = Path(__file__).resolve().parent


class Job:
    via = "python"

    def __init__(self, users, job, regions):
        self.users, self.name, self.at, self.waiting = users, job["name"], regions[0], {}
        settings = {
            "LATCHKEY_SERVERS": ",".join(users.servers[it]["api"] for it in regions),
            "LATCHKEY_CA": str(users.lab.dir / users.lab.facts["ca"]),
            "LATCHKEY_KEY": job["key"],
            "LATCHKEY_HOME": str(users.lab.dir / "homes" / self.name),
            "PYTHONPATH": str(HERE.parents[1] / "clients/python/src"),
        }
        line, pipe = [sys.executable, "-B", HERE / "job.py"], subprocess.PIPE
        self.process = subprocess.Popen(line, 0, stdin=pipe, stdout=pipe, env=os.environ | settings)
        users.spawn(self.listen)

    def listen(self):
        for line in open(self.process.stdout.fileno(), closefd=False):
            result = json.loads(line)
            self.waiting.pop(result.pop("number")).put(result)

    def mint(self, device):
        number, answer = next(self.users.numbers), queue.Queue()
        self.waiting[number] = answer
        self.process.stdin.write(f"{number} {device}\n".encode())
        try:
            return answer.get(timeout=60)
        except queue.Empty:
            return {"code": "hung"}


class Browser:
    """Sends the headers that the console's page would, to one server."""

    via = "console"

    def __init__(self, users, engineer, at):
        self.users, self.name, self.at, self.cookie = users, engineer["name"], at, None
        began, code = users.time(), totp.code(engineer["totp_secret"], totp.current_step())
        body = {"user": self.name, "password": engineer["password"], "code": code}
        reply = self.post("/v1/sign-ins", {**body, "request_id": str(uuid.uuid4())})
        if reply.get("cookie") and "id" in reply:
            self.cookie, self.id = reply["cookie"].split(";")[0], reply["id"]
        facts = {"got": reply.get("code", "yes"), "who": self.name, "otp": code, "reply": reply}
        users.note("cookie", began, at=at, **facts)

    def post(self, path, body, changed=()):
        url = self.users.servers[self.at]["api"]
        headers = {"Content-Type": "application/json", "Latchkey-Console": "1", "Origin": url}
        headers |= {"Sec-Fetch-Site": "same-origin", "Cookie": self.cookie, **dict(changed)}
        host = urllib.parse.urlsplit(url).netloc
        link = http.client.HTTPSConnection(host, timeout=15, context=self.users.lab.tls)
        try:
            link.request("POST", path, json.dumps(body), {k: v for k, v in headers.items() if v})
            response = link.getresponse()
            return {**json.load(response), "cookie": response.getheader("Set-Cookie")}
        except (OSError, http.client.HTTPException):
            return {"code": "silent"}
        finally:
            link.close()

    def mint(self, device):
        if random.random() < 0.3:
            self.users.spawn(self.try_a_guard, device)
        reply = self.post("/v1/tokens", {"device": device})
        if reply.get("code") == "no_store":
            reply = self.post("/v1/tokens", {"device": device, "stand_in": True})
        return reply

    def try_a_guard(self, device):
        guards = [
            ("credential_required", {"Latchkey-Console": None}),
            ("cross_site", {"Sec-Fetch-Site": "same-site"}),
            ("cross_site", {"Sec-Fetch-Site": None, "Origin": "https://other.example"}),
        ]
        (want, changed), began = random.choice(guards), self.users.time()
        got = self.post("/v1/tokens", {"device": device}, changed).get("code", "yes")
        self.users.note("guard", began, want=want, got=got)
