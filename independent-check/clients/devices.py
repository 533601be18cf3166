"""What each platform of device asks, in its own dialect. Every call is recorded."""

import copy
import hashlib
import ipaddress
import secrets
import socket
import time
from collections import namedtuple

from clients import radius, tacacs
from clients.errors import Garbled
from clients.recording import recorded
from record import NO, TASK_PREFIX, UNDECIDED, YES, Call, Labelled

Dialect = namedtuple("Dialect", "method login_port later_port shell asks_per_command")
SHELL = ["service=shell", "cmd*"]
DIALECTS = {
    "ios": Dialect(tacacs.ASCII, "tty{}", "tty{}", SHELL, True),
    "iosxr": Dialect(tacacs.ASCII, "vty0", "vty0", SHELL, True),
    "nxos": Dialect(tacacs.PAP, "0", "0", ["service=shell", "cmd=", "shell:roles*"], True),
    "eos": Dialect(tacacs.ASCII, "ssh", "vty{}", SHELL, True),
    "junos": Dialect(tacacs.ASCII, "", "", ["service=junos-exec"], False),
    "linux": Dialect(tacacs.PAP, "UNK", "pts/1", None, True),
}
LOGIN_ANSWERS = {1: YES, 2: NO, 7: UNDECIDED}
AUTHORIZATION_ANSWERS = {1: YES, 0x10: NO}  # ERROR would let the command run
NO_FALLBACK_ANSWERS = {**AUTHORIZATION_ANSWERS, 0x11: UNDECIDED}
ACCOUNTING_ANSWERS = {1: YES, 2: UNDECIDED}
RADIUS_ANSWERS = {radius.ACCEPT: YES, radius.REJECT: NO}


def shares_lines(platform: str) -> bool:
    """Whether it asks about commands, and with no port that tells a user's shells apart."""
    return DIALECTS[platform].asks_per_command and platform != "ios"


def ignores_address(platform: str) -> bool:
    """Whether all of a name's shells share one line, wherever they come from."""
    return platform == "linux"


class Use:
    """One showing of a token: a request, and the login if it passes.

    It has a line of its own unless one is given, so a command belongs to exactly one login,
    except on a platform that `ignores_address`.
    It logs in under the name that the mint gave, unless given another name or another user.
    """

    def __init__(self, token, over_radius=False, line=None, name=None, user=None, device=None):
        self.token = token
        self.user = user or token.user
        self.name = name or user or token.name
        self.device = device or token.device
        self.over_radius = over_radius
        self.line = line or 1 + secrets.randbelow(2**31 - 1)
        self.protocol_id = secrets.token_bytes(16)
        self.request = self.protocol_id[:8].hex()
        self.dialect = DIALECTS[self.device.platform]
        self.terminal = self.line
        self.task_id = TASK_PREFIX + self.request
        self.times = {}  # by the device's clock, of the shell's `start` and `stop`
        self.tells_elapsed = True

    def note(self, op: str) -> None:
        """The shell starts or stops now, whenever the record of that is sent."""
        self.times.setdefault("start", time.time())
        self.times.setdefault(op, time.time())

    def another_shell(self) -> "Use":
        """One SSH connection, and so one login, can carry several."""
        shell = copy.copy(self)
        shell.times = {}
        return shell

    @property
    def asks_per_command(self):
        return self.dialect.asks_per_command and not self.over_radius

    @property
    def shares_its_line(self):
        """Whether its line is one that concurrent logins share."""
        return not self.over_radius and shares_lines(self.device.platform)

    def who(self, port=None):
        port = (self.dialect.later_port if port is None else port).format(self.terminal)
        return tacacs.Who(self.name, port, str(ipaddress.IPv4Address(self.line)))


class Devices:
    def __init__(self, writer, proxy):
        self._writer = writer
        self._proxy = proxy

    def labelled(self, **facts: object) -> "Devices":
        """The same, with these fields in each call's record."""
        return Devices(Labelled(self._writer, **facts), self._proxy)

    def redeem(self, server, use, **facts):
        """Calling this again with the same Use is a retransmit."""
        device, password = use.device, use.token.password
        with self._recorded("redeem", server, use, **facts) as call:
            if use.over_radius:
                sender = _radius_sender(server, use)
                code, message, body = radius.log_in(*sender, password, use.protocol_id, self._proxy)
                _note(call, RADIUS_ANSWERS, code, message)
                if call.answer == YES:
                    call.attributes = hashlib.sha256(body).hexdigest()[:16]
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
        # A Linux switch names one program by its path, and its shell has dealt with any operator.
        is_one_program = first != "do" and not {";", ">", "|"} & set(rest)
        path = "/usr/bin/" if use.device.platform == "linux" and is_one_program else ""
        words = [f"cmd={path}{first}", *(f"cmd-arg={word}" for word in [*rest, "<cr>"])]
        return self._authorize(server, use, "command", ["service=shell", *words], text=text)

    def account(self, server, use, op):
        """Sends the shell's `start` or `stop` record. Calling this again sends an exact copy."""
        use.note(op)
        with self._recorded(op, server, use) as call:
            if use.over_radius:
                sender = _radius_sender(server, use)
                code = radius.account(*sender, op, use.task_id, use.times, self._proxy)
                _note(call, {radius.ACCOUNTING_RESPONSE: YES}, code, "")
            else:
                flag = tacacs.START if op == "start" else tacacs.STOP
                who, words = use.who(), _shell_record(use, op)
                # Accounts of NX-OS's stop record differ, so half of its callers get each form.
                if op == "stop" and use.device.platform == "nxos" and use.line % 2:
                    who = who._replace(remote_address=f"{who.remote_address}@pts/{use.terminal}")
                    words.append("cmd=shell terminated gracefully")
                self._keep(call, server, use.device, who, flag, words)
        return call

    def account_command(self, server, use: Use) -> Call:
        """A command's record is a STOP too, and has its shell's task id."""
        words = [f"task_id={use.task_id}", f"stop_time={int(time.time())}", "service=shell"]
        with self._recorded("command_record", server, use) as call:
            words += ["priv-lvl=1", "cmd=show version <cr>"]
            self._keep(call, server, use.device, use.who(), tacacs.STOP, words)
        return call

    def account_restart(self, server, device, at: float) -> Call:
        """The device says that it started at that time."""
        words = ["task_id=1", f"start_time={int(at)}", "service=system", "event=sys_acct"]
        with recorded(self._writer, "restart_record", server, device=device.name) as call:
            words.append("reason=reload")
            self._keep(call, server, device, tacacs.Who("", "", ""), tacacs.START, words)
        return call

    def take_disconnect(self, listener: socket.socket, secret: str, logins: dict) -> None:
        """Records the request if it is for one of these logins, each a server and a Use by port."""
        if login := logins.get(radius.take_disconnect(listener, secret)):
            with self._recorded("disconnect", *login) as call:
                call.answer = YES

    def _keep(self, call: Call, server, device, who: tacacs.Who, flag: int, words: list) -> None:
        with self._exchange(server, device, secrets.token_bytes(4)) as exchange:
            reply = exchange.account(who, flag, words)
        _note(call, ACCOUNTING_ANSWERS, reply.status, reply.message)

    def _authorize(self, server, use, op, arguments, **facts):
        with self._recorded(op, server, use, **facts) as call:
            with self._exchange(server, use.device, secrets.token_bytes(4)) as exchange:
                reply = exchange.authorize(use.who(), arguments)
            answers = NO_FALLBACK_ANSWERS if use.device.no_fallback else AUTHORIZATION_ANSWERS
            _note(call, answers, reply.status, reply.message)
        return call

    def _exchange(self, server, device, protocol_id):
        session_id = int.from_bytes(protocol_id[:4], "big")
        return tacacs.Exchange(
            server.tacacs, device.address, device.secret, session_id, self._proxy
        )

    def _recorded(self, op, server, use, **facts):
        names = {"user": use.user, "device": use.device.name, "token": use.token.id}
        facts.update(names, name="" if use.name == use.user else use.name, radius=use.over_radius)
        return recorded(self._writer, op, server, request=use.request, **facts)


def _shell_record(use: Use, op: str) -> list[str]:
    words = [f"task_id={use.task_id}", "timezone=UTC", "service=shell"]
    words.append(f"{op}_time={int(use.times[op])}")
    if op == "stop" and use.tells_elapsed:
        words.append(f"elapsed_time={int(use.times['stop'] - use.times['start'])}")
    if use.device.platform == "junos":
        words.append("cmd=login" if op == "start" else "cmd=logout")
    return words


def _radius_sender(server, use):
    return server.radius, use.device.address, use.device.secret, use.who("{}")


def _note(call, answers, status, message):
    if status not in answers:
        raise Garbled(f"status {status}: {message}")
    call.answer, call.reason = answers[status], message
