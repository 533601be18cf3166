"""A RADIUS PAP login (RFC 2865), with Message-Authenticator (RFC 3579 §3.2)."""

import hashlib
import hmac
import socket
import struct

from clients.errors import Garbled, Unsent

TIMEOUT_S = 5
ACCESS_REQUEST, ACCEPT, REJECT = 1, 2, 3
USER_NAME, USER_PASSWORD, NAS_IP_ADDRESS, NAS_PORT = 1, 2, 4, 5
REPLY_MESSAGE, CALLING_STATION_ID, MESSAGE_AUTHENTICATOR = 18, 31, 80
SIGNATURE = slice(22, 38)  # of a packet whose first attribute is Message-Authenticator


def log_in(server, device_address, secret, who, password, authenticator, proxy):
    """Returns the reply's code and message. The same authenticator makes the same packet."""
    key = secret.encode()
    request = _access_request(device_address, key, who, password, authenticator)
    with socket.socket(type=socket.SOCK_DGRAM) as udp:
        udp.settimeout(TIMEOUT_S)
        if not proxy:
            udp.bind((device_address, 0))
        try:
            udp.connect(server)
            udp.send(request)
            reply = udp.recv(4096)
        except ConnectionRefusedError as error:
            raise Unsent(repr(error)) from error
    _verify(reply, request, key)
    return reply[0], _attributes(reply).get(REPLY_MESSAGE, b"").decode(errors="replace")


def _access_request(device_address, key, who, password, authenticator):
    attributes = [
        (MESSAGE_AUTHENTICATOR, bytes(16)),
        (USER_NAME, who.user.encode()),
        (USER_PASSWORD, _hide(password.encode(), key, authenticator)),
        (NAS_IP_ADDRESS, socket.inet_aton(device_address)),
        (NAS_PORT, struct.pack(">I", int(who.port))),
        (CALLING_STATION_ID, who.remote_address.encode()),
    ]
    body = b"".join(bytes([kind, len(value) + 2]) + value for kind, value in attributes)
    header = struct.pack(">BBH", ACCESS_REQUEST, authenticator[0], 20 + len(body))
    packet = bytearray(header + authenticator + body)
    packet[SIGNATURE] = hmac.digest(key, packet, "md5")
    return bytes(packet)


def _hide(password, key, authenticator):
    """§5.2."""
    padded = password + bytes(-len(password) % 16)
    chain = authenticator
    for at in range(0, len(padded), 16):
        chain += bytes(a ^ b for a, b in zip(padded[at:], hashlib.md5(key + chain[-16:]).digest()))
    return chain[16:]


def _verify(reply, request, key):
    if len(reply) < SIGNATURE.stop or reply[1] != request[1] or reply[20] != MESSAGE_AUTHENTICATOR:
        raise Garbled("a wrong identifier, or Message-Authenticator is not first")
    signed = bytearray(reply[:4] + request[4:20] + reply[20:])
    if hashlib.md5(signed + key).digest() != reply[4:20]:
        raise Garbled("a wrong Response Authenticator")
    signed[SIGNATURE] = bytes(16)
    if hmac.digest(key, signed, "md5") != reply[SIGNATURE]:
        raise Garbled("a wrong Message-Authenticator")


def _attributes(packet):
    found, rest = {}, packet[20:]
    while rest:
        if len(rest) < 2 or not 2 <= rest[1] <= len(rest):
            raise Garbled("a bad attribute length")
        found[rest[0]] = rest[2 : rest[1]]
        rest = rest[rest[1] :]
    return found
