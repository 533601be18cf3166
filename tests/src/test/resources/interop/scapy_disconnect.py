"""Plays a device's disconnect port with scapy's codec: prints one request, and acknowledges it.

usage: scapy_disconnect.py ADDRESS SECRET. The first line that it prints is its port.
"""

import hashlib
import hmac
import socket
import sys

from scapy.layers.radius import Radius

DISCONNECT_ACK = 41
MESSAGE_AUTHENTICATOR = 80
EVENT_TIMESTAMP = 55
ZEROS = bytes(16)

address, secret = sys.argv[1], sys.argv[2].encode()
port = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
port.bind((address, 0))
port.settimeout(60)
print(port.getsockname()[1], flush=True)

data, sender = port.recvfrom(4096)
request = Radius(data)
unsigned = data[:4] + ZEROS + data[20:]
assert request.authenticator == hashlib.md5(unsigned + secret).digest()
print(request.sprintf("%code%"))
for attribute in request.attributes:
    name = attribute.sprintf("%type%")
    if attribute.type == MESSAGE_AUTHENTICATOR:
        blank = unsigned.replace(attribute.value, ZEROS)
        assert attribute.value == hmac.digest(secret, blank, "md5")
    opaque = attribute.type in (MESSAGE_AUTHENTICATOR, EVENT_TIMESTAMP)
    print(name if opaque else f"{name}={attribute.value!r}")

reply = Radius(code=DISCONNECT_ACK, id=request.id, authenticator=request.authenticator)
reply.authenticator = hashlib.md5(bytes(reply) + secret).digest()
port.sendto(bytes(reply), sender)
