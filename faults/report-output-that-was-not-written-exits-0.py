#!/usr/bin/env python3
"""When standard output cannot be written, as on a full disk, `latchkey audit > FILE` stops, says
nothing and exits 0, with part of the records. So do get, access, logins, token and invite. AUD-3
says that a search returns every record or exits 4. `export` alone notices."""

import subprocess

from api_kit import command_env, control, run
from blackbox import Lab
from shells import check, need


def scenario(lab: Lab) -> None:
    server, admin, job = lab.server(0), lab.facts["admin_key"], next(lab.jobs())

    def status(target: str, key: str, *args: str, before: tuple[str, ...] = ()) -> int:
        with open(target, "w") as out:
            return subprocess.run(
                [*before, "./latchkey", *args],
                env=command_env(lab, [server], key),
                stdin=subprocess.DEVNULL,
                stdout=out,
                stderr=subprocess.DEVNULL,
            ).returncode

    whole, part = lab.dir / "whole.jsonl", lab.dir / "part.jsonl"
    control("a search with room", status(str(whole), admin, "audit", "--json"), 0)
    code = status(str(part), admin, "audit", "--json", before=("prlimit", "--fsize=8192"))
    need("the file was cut short", 0 < part.stat().st_size < whole.stat().st_size, True)
    check(f"a search that wrote 8192 of {whole.stat().st_size} bytes exits 0", code == 0, False)
    control("export to a full disk", status("/dev/full", admin, "export"), 1)
    for key, args in (
        (admin, ("audit",)),
        (admin, ("get", "devices", "--json")),
        (admin, ("get", "locks", "--json")),
        (admin, ("access", job["name"])),
        (admin, ("logins", "--json")),
        (admin, ("invite", "engineer-1")),
        (job["key"], ("token", lab.device(0)["name"])),
    ):
        check(
            f"{' '.join(args)} to a full disk exits 0", not status("/dev/full", key, *args), False
        )


run(scenario, "--servers", "1")
