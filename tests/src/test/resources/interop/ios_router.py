"""An SSH server that acts like IOS, and asks Latchkey over TACACS+ about each login and command.

usage: ios_router.py HOST:PORT SOURCE SECRET

It prints its line for known_hosts, and then one for each event. Its TACACS+ client is that of
independent-check, which must be on the path.
"""

import itertools
import os
import secrets
import socket
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import suppress

import paramiko  # type: ignore[import]
from clients import tacacs

PASS = 1
AUTHORIZED = (1, 2)
VERSION = "Cisco IOS Software, Simulated Software, Version 15.9(3)M, RELEASE SOFTWARE (fc1)"

server, source, secret = sys.argv[1:]
configuration = ["hostname router"]
flash: dict[str, bytes] = {}


def report(*words: object) -> None:
    os.write(1, (" ".join(map(str, words)) + "\n").encode())


def exchange() -> tacacs.Exchange:
    host, _, port = server.rpartition(":")
    return tacacs.Exchange((host, int(port)), source, secret, secrets.randbits(31), False)


def typed_lines(channel: paramiko.Channel) -> Iterator[str]:
    line = b""
    while key := channel.recv(1):
        line += key
        if key in b"\r\n":
            channel.sendall(b"\r\n")
            yield line.decode().strip()
            line = b""
        else:
            channel.sendall(key)


class Login(paramiko.ServerInterface):
    def __init__(self, port: str) -> None:
        self.who = tacacs.Who("", port, "192.0.2.9")
        self.configuring = False

    def check_auth_password(self, username: str, password: str) -> int:
        self.who = self.who._replace(user=username)
        with exchange() as asking:
            passed = asking.log_in(self.who, password, tacacs.ASCII).status == PASS
        report("login" if passed else "refused", username, password)
        return paramiko.AUTH_SUCCESSFUL if passed else paramiko.AUTH_FAILED

    def check_channel_request(self, *_: object) -> int:
        return paramiko.OPEN_SUCCEEDED

    def check_channel_pty_request(self, *_: object) -> bool:
        return True

    def check_channel_shell_request(self, channel: paramiko.Channel) -> bool:
        return self.serve(channel, lambda: self.shell(channel))

    def check_channel_exec_request(self, channel: paramiko.Channel, command: bytes) -> bool:
        program, *options, name = command.decode().replace("'", "").split()
        copy = receive_file if "-t" in options else send_file
        return program == "scp" and self.serve(channel, lambda: copy(channel, name))

    def serve(self, channel: paramiko.Channel, work: Callable[[], None]) -> bool:
        def run() -> None:
            with suppress(OSError, EOFError), channel:
                work()

        allowed = self.may("cmd=")
        if allowed:
            threading.Thread(target=run).start()
        return allowed

    def may(self, *arguments: str) -> bool:
        with exchange() as asking:
            return asking.authorize(self.who, ["service=shell", *arguments]).status in AUTHORIZED

    def shell(self, channel: paramiko.Channel) -> None:
        channel.sendall(b"\r\nrouter#")
        for line in typed_lines(channel):
            if line == "exit" and not self.configuring:
                return
            output = self.run(line) if line else []
            prompt = "router(config)#" if self.configuring else "router#"
            channel.sendall("\r\n".join([*output, prompt]).encode())

    def run(self, line: str) -> list[str]:
        verb, *rest = line.split()
        if not self.may(f"cmd={verb}", *(f"cmd-arg={word}" for word in [*rest, "<cr>"])):
            report("denied", line)
            return ["Command authorization failed."]
        with exchange() as telling:
            telling.account(self.who, tacacs.STOP, ["service=shell", f"cmd={line} <cr>"])
        match line.split():
            case ["show", "version"]:
                return [VERSION, "router uptime is 1 day"]
            case ["show", "privilege"]:
                return ["Current privilege level is 15"]
            case ["show", "running-config", "view", "full"]:
                return ["!", *configuration, "end"]
            case ["show", "running-config", *_]:
                return configuration
            case ["configure", "terminal"] | ["end" | "exit"]:
                self.configuring = verb == "configure"
            case ["terminal", *_]:
                pass
            case _ if self.configuring:
                configuration.append(line)
            case _:
                return ["% Invalid input detected at '^' marker."]
        return []


def receive_file(channel: paramiko.Channel, name: str) -> None:
    sender = channel.makefile("rb")
    channel.sendall(b"\0")
    size = int(sender.readline().split()[1])
    channel.sendall(b"\0")
    flash[name] = sender.read(size + 1)[:size]
    report("stored", name, flash[name].decode().strip())
    channel.sendall(b"\0")
    sender.read()


def send_file(channel: paramiko.Channel, name: str) -> None:
    channel.recv(1)
    if name not in flash:
        channel.sendall(b"\1No such file or directory\n")
    else:
        channel.sendall(f"C0644 {len(flash[name])} file\n".encode())
        channel.recv(1)
        channel.sendall(flash[name] + b"\0")
    channel.recv(1)


host_key = paramiko.ECDSAKey.generate()
listener = socket.create_server(("127.0.0.1", 0))
report(f"[127.0.0.1]:{listener.getsockname()[1]}", host_key.get_name(), host_key.get_base64())
for number in itertools.count(os.getpid() * 100):
    transport = paramiko.Transport(listener.accept()[0])
    transport.add_server_key(host_key)
    transport.start_server(threading.Event(), Login(f"tty{number}"))
