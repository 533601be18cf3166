"""What each platform of device asks, in its own dialect. Every call is recorded."""

import ipaddress
import secrets
import time
from collections import namedtuple

from clients import radius, tacacs
from clients.errors import Garbled
from clients.recording import recorded
from record import NO, TASK_PREFIX, UNDECIDED, YES

Dialect = namedtuple("Dialect", "method login_port later_port shell asks_per_command")
SHELL = ["service=shell", "cmd*"]
DIALECTS = {
    "ios": Dialect(tacacs.ASCII, "tty{}", "tty{}", SHELL, True),
    "iosxr": Dialect(tacacs.ASCII, "vty0", "vty0", SHELL, True),
    "nxos": Dialect(tacacs.PAP, "0", "0", ["service=shell", "cmd=", "shell:roles*"], True),
    "eos": Dialect(tacacs.ASCII, "ssh", "vty4", SHELL, True),
    "junos": Dialect(tacacs.ASCII, "", "", ["service=junos-exec"], False),
    "linux": Dialect(tacacs.PAP, "UNK", "pts/1", None, True),
}
LOGIN_ANSWERS = {1: YES, 2: NO, 7: UNDECIDED}
AUTHORIZATION_ANSWERS = {1: YES, 0x10: NO}  # ERROR would let the command run
ACCOUNTING_ANSWERS = {1: YES, 2: UNDECIDED}
RADIUS_ANSWERS = {radius.ACCEPT: YES, radius.REJECT: NO}


class Use:
    """One showing of a token: a request, and the login if it passes.

    It has a line of its own unless one is given, so a command belongs to exactly one login.
    """

    def __init__(self, token, over_radius=False, line=None, user=None, device=None):
        self.token = token
        self.user = user or token.user
        self.device = device or token.device
        self.over_radius = over_radius
        self.line = line or 1 + secrets.randbelow(2**31 - 1)
        self.protocol_id = secrets.token_bytes(16)
        self.request = self.protocol_id[:8].hex()
        self.dialect = DIALECTS[self.device.platform]

    @property
    def asks_per_command(self):
        return self.dialect.asks_per_command and not self.over_radius

    @property
    def can_be_barred(self):
        """Whether its line is one that concurrent logins share."""
        return self.asks_per_command and "{}" not in self.dialect.later_port

    def who(self, port):
        return tacacs.Who(self.user, port.format(self.line), str(ipaddress.IPv4Address(self.line)))


class Devices:
    def __init__(self, writer, proxy):
        self._writer = writer
        self._proxy = proxy

    def redeem(self, server, use, **facts):
        """Calling this again with the same Use is a retransmit."""
        device, password = use.device, use.token.password
        with self._recorded("redeem", server, use, **facts) as call:
            if use.over_radius:
                sender = _radius_sender(server, use)
                code, message = radius.log_in(*sender, password, use.protocol_id, self._proxy)
                _note(call, RADIUS_ANSWERS, code, message)
            else:
                who = use.who(use.dialect.login_port)
                with self._exchange(server, device, use.protocol_id) as exchange:
                    reply = exchange.log_in(who, password, use.dialect.method)
                _note(call, LOGIN_ANSWERS, reply.status, reply.message)
        return call

    def open_shell(self, server, use):
        return self._authorize(server, use, "exec", use.dialect.shell)

    def command(self, server, use, text="show version"):
        first, *rest = text.split()
        path = "/usr/bin/" if use.device.platform == "linux" and first != "do" else ""
        words = [f"cmd={path}{first}", *(f"cmd-arg={word}" for word in [*rest, "<cr>"])]
        return self._authorize(server, use, "command", ["service=shell", *words], text=text)

    def account(self, server, use, op, elapsed_s=None):
        """Sends the shell's `start` or `stop` record. `elapsed_s` is how long it was open."""
        flag, junos_word = {"start": (tacacs.START, "login"), "stop": (tacacs.STOP, "logout")}[op]
        task_id = TASK_PREFIX + use.request
        arguments = [f"task_id={task_id}", "service=shell", f"{op}_time={int(time.time())}"]
        if elapsed_s is not None:
            arguments.append(f"elapsed_time={int(elapsed_s)}")
        if use.device.platform == "junos":
            arguments.append(f"cmd={junos_word}")
        with self._recorded(op, server, use) as call:
            if use.over_radius:
                code = radius.account(*_radius_sender(server, use), op, task_id, self._proxy)
                _note(call, {radius.ACCOUNTING_RESPONSE: YES}, code, "")
            else:
                with self._exchange(server, use.device, secrets.token_bytes(4)) as exchange:
                    reply = exchange.account(use.who(use.dialect.later_port), flag, arguments)
                _note(call, ACCOUNTING_ANSWERS, reply.status, reply.message)
        return call

    def _authorize(self, server, use, op, arguments, **facts):
        with self._recorded(op, server, use, **facts) as call:
            with self._exchange(server, use.device, secrets.token_bytes(4)) as exchange:
                reply = exchange.authorize(use.who(use.dialect.later_port), arguments)
            _note(call, AUTHORIZATION_ANSWERS, reply.status, reply.message)
        return call

    def _exchange(self, server, device, protocol_id):
        session_id = int.from_bytes(protocol_id[:4], "big")
        return tacacs.Exchange(
            server.tacacs, device.address, device.secret, session_id, self._proxy
        )

    def _recorded(self, op, server, use, **facts):
        names = {"user": use.user, "device": use.device.name, "token": use.token.id}
        return recorded(self._writer, op, server, request=use.request, **names, **facts)


def _radius_sender(server, use):
    return server.radius, use.device.address, use.device.secret, use.who("{}")


def _note(call, answers, status, message):
    if status not in answers:
        raise Garbled(f"status {status}: {message}")
    call.answer, call.reason = answers[status], message
