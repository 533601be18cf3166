"""Fills a running lab with rules, marks and real logins, through its API and TACACS+ port."""

import hashlib
import http.client
import json
import secrets
import socket
import ssl
import struct
import threading
from concurrent.futures import ThreadPoolExecutor

import policy

DEVICES_IN_USE = 2048
STANDING_MARKS = 100_000
MARKS_PER_REQUEST = 5000


class Api:
    """One server's HTTPS API, with a kept connection for each thread."""

    def __init__(self, lab, server):
        self.address = server["api"].removeprefix("https://")
        self.tls = ssl.create_default_context(cafile=lab["ca"])
        self.local = threading.local()

    def post(self, path, body, credential=None):
        return json.loads(self.fetch(path, body, credential))

    def fetch(self, path, body=None, credential=None):
        """A GET if there is no body."""
        if not hasattr(self.local, "connection"):
            self.local.connection = http.client.HTTPSConnection(self.address, context=self.tls)
        headers = {"Content-Type": "application/json"}
        if credential:
            headers["Authorization"] = f"Bearer {credential}"
        method, data = ("GET", None) if body is None else ("POST", json.dumps(body).encode())
        self.local.connection.request(method, path, data, headers)
        reply = self.local.connection.getresponse()
        text = reply.read()
        if reply.status != 200:
            raise RuntimeError(f"{path} answered {reply.status}: {text.decode()}")
        return text

    def sign_in(self, key):
        return self.post("/v1/sign-ins", {"key": key})["credential"]


def obfuscate(header, key, body):
    """RFC 8907 section 4.5. Its own inverse."""
    seed = header[4:8] + key + header[0:1] + header[2:3]
    pad = block = b""
    while len(pad) < len(body):
        block = hashlib.md5(seed + block).digest()
        pad += block
    return bytes(a ^ b for a, b in zip(body, pad))


def exchange(server, device, source, version, kind, body):
    """One request on a connection of its own, from the device's address. Returns the reply."""
    header = struct.pack("!4B2I", version, kind, 1, 0, secrets.randbits(32), len(body))
    key = device["secret"].encode()
    host, port = server["tacacs"].split(":")
    with socket.create_connection((host, int(port)), 5, (source, 0)) as connection:
        connection.sendall(header + obfuscate(header, key, body))
        reply = connection.makefile("rb").read()
    return obfuscate(reply[:12], key, reply[12:])


def redeem(server, device, session, token):
    """A PAP login."""
    source, *caller = session
    fields = [text.encode() for text in (*caller, token)]
    body = bytes([1, 1, 2, 1, *map(len, fields)]) + b"".join(fields)
    answer = exchange(server, device, source, 0xC1, 1, body)
    if answer[:1] != b"\x01":
        raise RuntimeError(f"the login of {session} failed: {answer[6:].decode()}")


def permits(server: dict, device: dict, session: tuple[str, ...]) -> bool:
    """Whether the session may run "show clock"."""
    source, *caller = session
    fields = [text.encode() for text in caller]
    words = [b"service=shell", b"cmd=show", b"cmd-arg=clock"]
    lengths = [*map(len, fields), len(words), *map(len, words)]
    body = bytes([6, 15, 1, 1, *lengths]) + b"".join(fields + words)
    return exchange(server, device, source, 0xC0, 2, body)[:1] == b"\x01"


def revoke_unused(api, admin, count, jobs, devices, random):
    """Writes so many marks, on tokens that were never minted."""

    def revocation():
        user, device = random.choice(jobs)["name"], random.choice(devices)["name"]
        return {"kind": "revoke", "token": f"token:{secrets.token_hex(8)}:{user}:{device}"}

    for _ in range(count // MARKS_PER_REQUEST):
        marks = [revocation() for _ in range(MARKS_PER_REQUEST)]
        api.post("/v1/marks", {"request_id": secrets.token_hex(16), "marks": marks}, admin)


def fill(lab, server, random):
    """Opens one login for each job. Returns the devices' key, and (address, user, port, from)s."""
    api = Api(lab, server)
    admin = api.sign_in(lab["admin_key"])
    api.post("/v1/changes", {"request_id": secrets.token_hex(16), "roles": policy.roles()}, admin)

    jobs = random.sample(lab["jobs"], len(lab["jobs"]))
    # A lab's devices of one region and platform share a key, and a generator takes only one.
    routers = [d for d in lab["devices"] if (d["region"], d["platform"]) == ("west", "ios")]
    routers = random.sample(routers, DEVICES_IN_USE)

    revoke_unused(api, admin, STANDING_MARKS, jobs, routers, random)

    def log_in(number):
        job, device = jobs[number], routers[number % len(routers)]
        port = f"tty{number // len(routers)}"
        session = (device["address"], job["name"], port, f"192.0.2.{number % 250 + 1}")
        minted = api.post("/v1/tokens", {"device": device["name"]}, api.sign_in(job["key"]))
        redeem(server, device, session, minted["token"])
        return session

    with ThreadPoolExecutor(32) as pool:
        return routers[0]["secret"], list(pool.map(log_in, range(len(jobs))))
