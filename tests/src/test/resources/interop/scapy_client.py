"""Runs one TACACS+ exchange with scapy's codec, and prints the reply's status and arguments.

usage: scapy_client.py HOST:PORT SOURCE SECRET USER PORT ascii|pap|authorize|start|stop [WORD...]
"""

import secrets
import socket
import sys

from scapy.contrib import tacacs

HEADER_BYTES = 12
GET_USER, GET_PASSWORD = 4, 5
ACCOUNTING_FLAGS = {"start": 2, "stop": 4}

server, source, tacacs.SECRET, user, port, verb, *words = sys.argv[1:]
host, _, tcp_port = server.rpartition(":")
connection = socket.create_connection((host, int(tcp_port)), 10, (source, 0))
replies = connection.makefile("rb")
session_id = secrets.randbits(31)
where = {"port": port, "rem_addr": "192.0.2.9"}


def ask(body, **header):
    connection.sendall(bytes(tacacs.TacacsHeader(session_id=session_id, **header) / body))
    head = replies.read(HEADER_BYTES)
    return tacacs.TacacsHeader(head + replies.read(int.from_bytes(head[8:], "big")))


def log_in_with_ascii():
    reply = ask(tacacs.TacacsAuthenticationStart(authen_type=1, **where))
    while reply.status in (GET_USER, GET_PASSWORD):
        typed = user if reply.status == GET_USER else words[0]
        answer = tacacs.TacacsAuthenticationContinue(flags=0, user_msg=typed)
        reply = ask(answer, seq=reply.seq + 1)
    return reply


def log_in_with_pap():
    start = tacacs.TacacsAuthenticationStart(authen_type=2, user=user, data=words[0], **where)
    return ask(start, version=0xC1)


def with_arguments(kind, **fields):
    body = kind(user=user, arg_len_list=[len(word) for word in words], **where, **fields)
    for word in words:
        body /= tacacs.TacacsPacketArguments(data=word)
    return body


if verb == "ascii":
    last = log_in_with_ascii()
elif verb == "pap":
    last = log_in_with_pap()
elif verb == "authorize":
    last = ask(with_arguments(tacacs.TacacsAuthorizationRequest), type=2)
else:
    last = ask(with_arguments(tacacs.TacacsAccountingRequest, flags=ACCOUNTING_FLAGS[verb]), type=3)

layers = last.payload.iterpayloads()
arguments = [it.data.decode() for it in layers if isinstance(it, tacacs.TacacsPacketArguments)]
print(last.payload.sprintf("%status%").lower(), *arguments)
