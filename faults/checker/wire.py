"""HTTPS, TACACS+ and RADIUS clients for asyncio. They judge nothing, and talk only to loopback."""

import asyncio
import base64
import hashlib
import hmac
import json
import socket
import struct


REASONS = {
    "Access was revoked": "revoked",
    "The principal or key is locked": "locked",
    "The device is locked": "device_locked",
    "There is no such device, or": "no_role",
    "There is no such principal": "unknown_subject",
    "The password is not": "not_a_token",
    "The token has expired": "unknown_token",
    "The token was used": "already_used",
    "There is no live login": "no_login",
    "A revoked login shares": "barred",
    "Your role does not": "rule",
    "This region has been cut": "stale",
    "This server cannot confirm": "no_lease",
    "The device's home region": "no_store",
    "The server is busy": "overloaded",
    "The server failed": "internal",
    "This region cannot keep": "no_audit",
    "The sign-in has expired": "sign_in_expired",
    "The record may not": "not_kept",
    "The request does not fit": "conflict",
}


def reason(text):
    return next((code for start, code in REASONS.items() if text.startswith(start)), text[:80])


def trouble(error):
    return (
        "TIMEOUT"
        if isinstance(error, TimeoutError)
        else "NOCONN"
        if isinstance(error, ConnectionRefusedError)
        else "CLOSED"
    )


def endpoint(text):
    host, port = text.removeprefix("https://").rsplit(":", 1)
    assert host.startswith("127.")
    return host, int(port)


class Server:
    def __init__(self, facts, region, tls):
        self.id, self.region, self.tls, self.idle, self.facts = facts["id"], region, tls, [], facts
        self.api, self.tacacs, self.radius = (
            endpoint(facts[k]) for k in ("api", "tacacs", "radius")
        )
        self.slots = asyncio.Semaphore(64)

    def drop_idle(self):
        while self.idle:
            self.idle.pop()[1].transport.abort()

    async def http(self, path, body=None, bearer=None, limit=8):
        """Returns the status, or a word if there was none, and the document. NOCONN means that nothing was sent."""
        data, writer, sent = b"" if body is None else json.dumps(body).encode(), None, False
        head = f"{'GET' if body is None else 'POST'} {path} HTTP/1.1\r\nHost: lab\r\nContent-Type: application/json\r\nContent-Length: {len(data)}\r\n"
        head += f"Authorization: Bearer {bearer}\r\n\r\n" if bearer else "\r\n"
        try:
            async with asyncio.timeout(limit), self.slots:
                while self.idle and not writer:
                    reader, writer = self.idle.pop()
                    if reader.at_eof() or writer.is_closing():
                        writer.transport.abort()
                        writer = None
                if not writer:
                    reader, writer = await asyncio.open_connection(
                        *self.api, ssl=self.tls, limit=1 << 22
                    )
                sent = True
                writer.write(head.encode() + data)
                top = (await reader.readuntil(b"\r\n\r\n")).lower()
                raw = await reader.readexactly(
                    int(top.split(b"content-length:")[1].split(b"\r")[0])
                )
        except (OSError, asyncio.IncompleteReadError) as error:
            if writer:
                writer.transport.abort()
            if not isinstance(error, TimeoutError):
                self.drop_idle()
            return trouble(error) if sent or isinstance(error, TimeoutError) else "NOCONN", {}
        if b"connection: close" in top:
            writer.transport.abort()
        else:
            self.idle.append((reader, writer))
        reply = json.loads(raw) if raw[:1] == b"{" else {"text": raw.decode()}
        if b"retry-after:" in top:
            reply["_retry_after"] = True
        return int(top[9:12]), reply


def scramble(body, session, key, version, seq):
    seed, pad, last = struct.pack(">I", session) + key + bytes([version, seq]), b"", b""
    while len(pad) < len(body):
        last = hashlib.md5(seed + last).digest()
        pad += last
    return (int.from_bytes(body, "big") ^ int.from_bytes(pad[: len(body)], "big")).to_bytes(
        len(body), "big"
    )


async def tacacs(server, address, secret, kind, body, session, minor=0, password=b"", limit=5):
    """Returns PASS, FAIL, ERROR or a trouble; the reason; and the attributes."""
    loop, key, version, seq = asyncio.get_running_loop(), secret.encode(), 0xC0 | minor, 1
    with socket.socket() as link:
        link.setblocking(False)
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        link.setsockopt(socket.IPPROTO_IP, 24, 1)  # IP_BIND_ADDRESS_NO_PORT
        link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        try:
            link.bind((address, 0))
            async with asyncio.timeout(limit):
                await loop.sock_connect(link, server.tacacs)
                while True:
                    link.send(
                        struct.pack(">BBBBII", version, kind, seq, 0, session, len(body))
                        + scramble(body, session, key, version, seq)
                    )
                    got = b""
                    while len(got) < 12 or len(got) < 12 + int.from_bytes(got[8:12], "big"):
                        more = await loop.sock_recv(link, 8192)
                        if not more:
                            return "CLOSED", "", ""
                        got += more
                    got, seq = scramble(got[12:], session, key, version, seq + 1), seq + 2
                    if kind == 1 and got[0] == 5 and seq < 5:
                        body = struct.pack(">HHB", len(password), 0, 0) + password
                    elif kind == 1:
                        return (
                            {1: "PASS", 2: "FAIL", 7: "ERROR"}.get(got[0], "?"),
                            reason(got[6 : 6 + int.from_bytes(got[2:4], "big")].decode()),
                            "",
                        )
                    elif kind == 2:
                        start = 6 + got[1]
                        end = start + int.from_bytes(got[2:4], "big")
                        return (
                            {1: "PASS", 2: "PASS", 16: "FAIL", 17: "ERROR"}.get(got[0], "?"),
                            reason(got[start:end].decode()),
                            got[end : end + 40].decode(),
                        )
                    else:
                        return (
                            {1: "PASS", 2: "ERROR"}.get(got[4], "?"),
                            reason(got[5 : 5 + int.from_bytes(got[:2], "big")].decode()),
                            "",
                        )
        except OSError as error:
            return trouble(error), "", ""


def attribute(number, value):
    return bytes([number, len(value) + 2]) + value


def attributes(packet):
    at = 20
    while at < len(packet):
        yield packet[at], packet[at + 2 : at + packet[at + 1]]
        at += packet[at + 1]


def access_request(secret, identifier, authenticator, password, others):
    key, hidden, last = secret.encode(), b"", authenticator
    password += b"\0" * (-len(password) % 16)
    for at in range(0, len(password), 16):
        last = bytes(
            a ^ b for a, b in zip(password[at : at + 16], hashlib.md5(key + last).digest())
        )
        hidden += last
    rest = others + attribute(2, hidden)
    head = struct.pack(">BBH", 1, identifier, 38 + len(rest)) + authenticator
    return (
        head + attribute(80, hmac.digest(key, head + attribute(80, bytes(16)) + rest, "md5")) + rest
    )


def accounting_request(secret, identifier, rest):
    head = struct.pack(">BBH", 4, identifier, 20 + len(rest))
    return head + hashlib.md5(head + bytes(16) + rest + secret.encode()).digest() + rest


async def radius(server, address, secret, packet, limit=3):
    with socket.socket(type=socket.SOCK_DGRAM) as link:
        link.setblocking(False)
        try:
            link.bind((address, 0))
            link.connect(server.radius)
            link.send(packet)
            async with asyncio.timeout(limit):
                got = await asyncio.get_running_loop().sock_recv(link, 4096)
        except OSError as error:
            return trouble(error), "", ""
    if hashlib.md5(got[:4] + packet[4:20] + got[20:] + secret.encode()).digest() != got[4:20]:
        return "BADAUTH", "", ""
    found = list(attributes(got))
    told = b"".join(value for number, value in found if number == 18).decode()
    granted = b"".join(attribute(*each) for each in found if each[0] not in (18, 80))
    return (
        {2: "PASS", 3: "FAIL", 5: "PASS"}.get(got[0], "?"),
        reason(told),
        hashlib.md5(granted).hexdigest()[:8] if granted else "",
    )


def totp(secret, step):
    mac = hmac.digest(
        base64.b32decode(secret + "=" * (-len(secret) % 8)), struct.pack(">Q", step), "sha1"
    )
    return "%06d" % ((struct.unpack_from(">I", mac, mac[-1] & 15)[0] & 0x7FFFFFFF) % 10**6)
