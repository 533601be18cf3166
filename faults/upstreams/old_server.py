"""A mock upstream on loopback, from RFC 8907, that notes every request.

It takes any password that starts with GOOD, and permits every command but `debug`, for any name.
"""

import contextlib
import socket
import struct
import sys
import threading
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "independent-check"))

from clients import tacacs
from clients.tacacs import HEADER

GOOD = "Old-pw-"
DELAY_S = {"well": 0, "slow": 0.8, "late": 3, "hung": 20}


def texts(data, sizes):
    starts = [sum(sizes[:n]) for n in range(len(sizes))]
    return [data[at : at + size].decode(errors="replace") for at, size in zip(starts, sizes)]


class Call:
    def __init__(self, peer, secret, devices):
        self.peer, self.device = peer, None
        if peer.recv(1, socket.MSG_PEEK) == b"\r":
            address = socket.inet_ntoa(self.take(int.from_bytes(self.take(16)[14:], "big"))[:4])
            self.device, secret = devices[address]["name"], devices[address]["secret"]
        self.key = secret.encode()

    def take(self, size):
        data = self.peer.recv(size, socket.MSG_WAITALL)
        if len(data) < size:
            raise ConnectionError
        return data

    def mask(self, body):
        return tacacs.mask(self.key, self.session, self.version, self.sequence, body)

    def read(self):
        self.version, self.kind, self.sequence, _, self.session, size = HEADER.unpack(self.take(12))
        return self.mask(self.take(size))

    def write(self, body):
        self.sequence += 1
        header = HEADER.pack(self.version, self.kind, self.sequence, 0, self.session, len(body))
        self.peer.sendall(header + self.mask(body))


class OldServer:
    """`state` is a key of DELAY_S, or `dead`, which closes each connection unread."""

    def __init__(self, users, secret, devices):
        self.users, self.secret, self.state = users, secret, "well"
        self.devices = {it["address"]: it for it in devices}
        self.listener = socket.create_server(("127.0.0.1", 0), backlog=1024)
        self.address = "127.0.0.1:%d" % self.listener.getsockname()[1]
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            peer = self.listener.accept()[0]
            threading.Thread(target=self.serve, args=[peer, self.state], daemon=True).start()

    def serve(self, peer, state):
        with peer, contextlib.suppress(OSError):
            if state != "dead":
                call = Call(peer, self.secret, self.devices)
                body = call.read()
                (self.log_in if call.kind == 1 else self.judge)(call, body, DELAY_S[state])

    def heard(self, call, who, words):
        kind = {1: "login", 2: "command", 3: "account"}[call.kind]
        facts = dict(zip(("user", "port", "line"), who), device=call.device, words=words)
        self.users.note("heard", self.users.time(), kind=kind, **facts)

    def log_in(self, call, body, delay):
        *who, password = texts(body[8:], body[4:8])
        self.heard(call, who, [password])
        time.sleep(delay)
        if not password:
            call.write(struct.pack(">BBHH", 5, 1, 9, 0) + b"Password:")
            body = call.read()
            (password,) = texts(body[5:], [int.from_bytes(body[:2], "big")])
            self.heard(call, who, [password])
        call.write(struct.pack(">BBHH", 1 if password.startswith(GOOD) else 2, 0, 0, 0))

    def judge(self, call, body, delay):
        body = body[call.kind - 2 :]
        end = 8 + body[7]
        fields = texts(body[end:], body[4:7] + body[8:end])
        self.heard(call, fields[:3], fields[3:])
        time.sleep(delay)
        if call.kind == 2:
            call.write(struct.pack(">BBHH", 16 if "cmd=debug" in fields else 1, 0, 0, 0))
        else:
            call.write(struct.pack(">HHB", 0, 0, 1))
