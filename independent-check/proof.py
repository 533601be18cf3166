"""Tries the audit log's proof on the files that a run left: as they are, forged, and with openssl."""

import base64
import hashlib
import json
import random
import subprocess
from collections.abc import Callable
from pathlib import Path

from clients.recording import recorded
from cluster.fleet import Server
from cluster.lab import Lab, latchkey
from record import NO, UNDECIDED, YES, Labelled, Writer

# By the finding that each must cause. Each forges the line at this place, or it and the next.
FORGERIES: dict[str, Callable[[list[str], int], list[str]]] = {
    "": lambda lines, at: lines,
    "changed": lambda lines, at: [
        *lines[:at],
        lines[at].replace('"event":"', '"event":"x'),
        *lines[at + 1 :],
    ],
    "missing": lambda lines, at: [*lines[:at], *lines[at + 1 :]],
    "moved": lambda lines, at: [*lines[:at], lines[at + 1], lines[at], *lines[at + 2 :]],
    "missing tail": lambda lines, at: lines[:at],
}


def check(lab: Lab, kept: list[dict], writer: Writer, folder: Path, rng: random.Random) -> None:
    """The lab is down, and `kept` are the checkpoints that a search gave before that."""
    folder.mkdir()
    crashed = {_fields(each)["server"] for each in kept if "sealed_by" in _fields(each)}
    server = rng.choice([it for it in lab.fleet.servers if it.id in crashed] or lab.fleet.servers)
    calls = Labelled(writer, feature="proof")
    _verify(calls, server, "", _saved(folder / "all.jsonl", kept), "--lab", lab.folder)

    its = [each for each in kept if _fields(each)["server"] == server.id]
    stored = _stored(lab, server)
    lines, places = list(stored.values()), {name: at for at, name in enumerate(stored)}
    signed: list[int] = []
    sealed: list[int] = []
    for checkpoint in its:
        with recorded(calls, "checkpoint", server, request=str(_name(checkpoint))) as call:
            stretches = _stretches(checkpoint, places)
            call.reason = _mismatch(stretches, lines) or _bad_signature(checkpoint, lab, folder)
            call.answer = NO if call.reason else YES
        covered = sealed if "sealed_by" in _fields(checkpoint) else signed
        covered += [at for _, some in stretches for at in some[:-1]]

    trusted = _saved(folder / "its.jsonl", its), "--ca", lab.fleet.ca
    # What a crashed run left unsigned has only a store member's seal.
    for whose, among in (("signed", signed), ("sealed", sorted(set(sealed) - set(signed)))):
        for forgery, forge in FORGERIES.items() if among else ():
            forged = folder / f"{whose} {forgery or 'sound'}" / "audit.jsonl"
            forged.parent.mkdir()
            forged.write_text("\n".join([*forge(lines, rng.choice(among)), ""]), encoding="utf-8")
            _verify(calls, server, forgery.partition(" ")[0], *trusted, forged.parent)


def _stored(lab: Lab, server: Server) -> dict[tuple[str, int], str]:
    """Each of its records that any copy has, in order."""
    copies = lab.folder.glob(f"{server.region}-*/audit/copies")
    lines = latchkey("audit", "cat", server.audit_dir, *copies).stdout.split("\n")[:-1]
    entries = zip(map(json.loads, lines), lines)
    return dict(sorted((_name(it), line) for it, line in entries if it["server"] == server.id))


def _verify(calls: Labelled, server: Server, flaw: str, kept: Path, *words: object) -> None:
    with recorded(calls, "verify", server, flaw=flaw) as call:
        done = latchkey("audit", "verify", "--json", "--checkpoints", kept, *words)
        call.answer = {0: YES, 1: NO}.get(done.returncode, UNDECIDED)
        findings = json.loads(done.stdout or "{}").get("findings", [])
        call.reason = " ".join(sorted({each["kind"] for each in findings})) or done.stderr
        alarms = (each for each in findings if each["kind"] not in ("unsigned", "sealed"))
        call.text = " ".join(each["records"] for each in alarms)


def _stretches(checkpoint: dict, places: dict[tuple[str, int], int]) -> list[tuple[str, list[int]]]:
    """The hash of each that must be there, and the places of those of its records that are."""
    fields = _fields(checkpoint)
    seq, found = int(fields["first"]), []
    for stretch in fields["stretches"].replace(",", " ").split():
        count, kind, digest = stretch.split(":")[:3]
        names = [(fields["run"], each) for each in range(seq, seq + int(count))]
        if kind != "refused":
            found.append((digest, [places[name] for name in names if name in places]))
        seq += int(count)
    return found


def _mismatch(stretches: list[tuple[str, list[int]]], lines: list[str]) -> str:
    for digest, places in stretches:
        hashes = b"".join(hashlib.sha256(lines[at].encode()).digest() for at in places)
        if hashlib.sha256(hashes).hexdigest()[:32] != digest:
            return f"no stretch of the files has the hash {digest}"
    return ""


def _bad_signature(checkpoint: dict, lab: Lab, folder: Path) -> str:
    (folder / "signed").write_text(checkpoint["signed"], encoding="utf-8")
    for field in ("signature", "certificate"):
        (folder / field).write_bytes(base64.b64decode(checkpoint[field]))
    for words in (
        ["x509", "-inform", "der", "-in", "certificate", "-out", "signer.pem"],
        ["verify", "-CAfile", str(lab.fleet.ca), "signer.pem"],
        ["x509", "-in", "signer.pem", "-noout", "-pubkey", "-out", "signer.pub"],
        ["dgst", "-sha256", "-verify", "signer.pub", "-signature", "signature", "signed"],
    ):
        done = subprocess.run(["openssl", *words], cwd=folder, capture_output=True, text=True)
        if done.returncode:
            return f"openssl {words[0]}: {done.stdout}{done.stderr}"
    return ""


def _fields(checkpoint: dict) -> dict[str, str]:
    return dict(word.split("=") for word in checkpoint["signed"].split()[1:])


def _name(entry: dict) -> tuple[str, int]:
    return entry["run"], int(entry["seq"])


def _saved(path: Path, entries: list[dict]) -> Path:
    lines = (json.dumps(each, separators=(",", ":")) + "\n" for each in entries)
    path.write_text("".join(lines), encoding="utf-8")
    return path
