#!/usr/bin/env python3
"""Records a real tac_plus's answers, which TacPlusAgreesTest compares an import with.

Usage: record_tac_plus.py PATH_OF_TAC_PLUS [FOLDER [SEED]]

It writes commands.txt and generated.conf, and then NAME.answers for each NAME.conf of the folder.
A line of answers has a user, a host, the shell's privilege or -, and y or n for each command.
"""

import random
import re
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
sys.path.append(str(ROOT / "independent-check"))

from clients.tacacs import Exchange  # noqa: E402

PASSED = (1, 2)
COMMANDS = 1500
ARGUMENTS = {
    "show": "version clock running-config startup-config ip route bgp interface vrf RED red brief "
    "secret | | include section redirect ; show > flash:x",
    "write": "terminal term memory erase",
    "clear": "counters ip bgp * line GigabitEthernet0/1 [",
    "ping": "10.0.0.1 10.10.1.1 110.0.0.1 192.0.2.1 vrf RED repeat 5",
    "telnet": "192.0.2.1 192.0.2.77 192x0.2.1 10.0.0.1 23 d dd host",
    "interface": "Loopback loopback GigabitEthernet Ethernet Ethernet0/1 0/1 1/22 0",
    "copy": "running-config startup-config tftp://h/f flash: r>",
    "configure": "terminal t replace",
    "no": "shutdown ip route cdp",
    "do": "show version reload",
    "exit": "all",
    "reload": "in 5",
    "Reload": "in",
    "SHOW": "version",
    "x": "a b c r ab abc ba cr A B aa 1 a1",
}
ATOMS = "a a b b c r A 1 . . [ab] [^a] [^[:space:]] [[:upper:]] \\\\w < > <cr>".split() + [" "] * 3


def commands(draw: random.Random) -> list[str]:
    lines = set(ARGUMENTS)
    names = [*ARGUMENTS, *["show"] * 5, *["x"] * 4]
    while len(lines) < COMMANDS:
        name = draw.choice(names)
        words = draw.choices(ARGUMENTS[name].split(), k=draw.choice([1, 1, 2, 2, 3, 4]))
        lines.add(" ".join([name, *words]))
    return sorted(lines)


def pattern(draw: random.Random, depth: int = 0) -> str:
    parts = ["^"] if draw.random() < 0.3 else []
    for _ in range(draw.randint(1, 4 - depth)):
        if depth < 2 and draw.random() < 0.2:
            choices = f"({pattern(draw, depth + 1)}|{pattern(draw, depth + 1)})"
            anchored = re.search(r"(?<!\[)\^|\$", choices)
            parts.append(choices + draw.choice(["", "?"] if anchored else ["", "?", "*", "+"]))
        else:
            parts.append(draw.choice(ATOMS) + draw.choice([""] * 6 + ["*", "+", "?", "{1,2}"]))
    return "".join(parts) + ("$" if draw.random() < 0.2 else "")


def generated(draw: random.Random) -> str:
    lines = ["key = a-key-for-drawn-patterns", "host = 127.0.1.1 { }"]
    for number in range(60):
        effects = draw.choice([["permit"], ["deny", "permit"], ["permit", "deny", "permit"]])
        rules = " ".join(f'{effect} "{pattern(draw)}"' for effect in effects)
        rest = " permit .*" if draw.random() < 0.3 and len(effects) > 1 else ""
        lines.append(f"user = u{number} {{ cmd = x {{ {rules}{rest} }} }}")
    return "\n".join(lines) + "\n"


def keys_by_host(config: str) -> dict[str, str]:
    key = r'key = (?:"([^"]*)"|(\S+))'
    shared = "".join(re.findall("(?m)^" + key, config)[0])
    hosts = re.findall(r"(?m)^host = (\S+) \{(?: " + key + ")?", config)
    return {host: quoted or plain or shared for host, quoted, plain in hosts}


def answers(port: int, user: str, host: str, key: str, lines: list[str]) -> str:
    def ask(arguments: list[str]) -> list[str] | None:
        with Exchange(("127.0.0.1", port), host, key, random.getrandbits(32), False) as exchange:
            reply = exchange.authorize((user, "tty1", "192.0.2.9"), ["service=shell", *arguments])
        return list(reply[2]) if reply[0] in PASSED else None

    def permits(line: str) -> bool:
        name, *words = line.split()
        return ask([f"cmd={name}", *(f"cmd-arg={word}" for word in [*words, "<cr>"])]) is not None

    shell = ask(["cmd*"])
    levels = [pair.partition("=")[2] for pair in shell or [] if pair.startswith("priv-lvl=")]
    level = "-" if shell is None else [*levels, "1"][0]
    return f"{user} {host} {level} " + "".join("y" if permits(line) else "n" for line in lines)


def record(program: str, file: Path, lines: list[str]) -> None:
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    config = file.read_text()
    with tempfile.TemporaryDirectory() as folder:
        options = ["-g", "-B", "127.0.0.1", "-p", str(port), "-l", f"{folder}/log"]
        server = subprocess.Popen([program, "-C", str(file), *options], stderr=subprocess.DEVNULL)
        try:
            time.sleep(1)
            rows = [
                answers(port, user, host, key, lines)
                for user in re.findall(r"(?m)^user = (\S+)", config)
                for host, key in keys_by_host(config).items()
            ]
        finally:
            server.kill()
            server.wait()
    file.with_suffix(".answers").write_text("\n".join(rows) + "\n")


def main() -> None:
    folder = Path(sys.argv[2]) if len(sys.argv) > 2 else ROOT / "cli/src/test/resources/imports"
    draw = random.Random(int(sys.argv[3]) if len(sys.argv) > 3 else 1)
    lines = commands(draw)
    (folder / "commands.txt").write_text("\n".join(lines) + "\n")
    (folder / "generated.conf").write_text(generated(draw))
    for file in sorted(folder.glob("*.conf")):
        record(sys.argv[1], file, lines)


if __name__ == "__main__":
    main()
