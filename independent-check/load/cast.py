"""The principals that try emergency access, stored secrets, vetoes and reverts, and their stories."""

import random
import re
import subprocess
import time
from datetime import datetime, timezone
from pathlib import Path

from clients.api import Token
from cluster.fleet import Principal
from cluster.lab import latchkey
from cluster.users import Users
from load import emergency, stored_secrets, vetoes
from load.plan import Plan
from record import YES

KEY_TYPES = ("ed25519", "ecdsa", "rsa", "ed25519")
ENGINEERS = len(KEY_TYPES)


def hire(users: Users, folder: Path, plan: Plan) -> list[tuple]:
    """Takes them from the fleet or adds them. Returns each story, with its arguments."""
    fleet, rng = users.fleet, random.Random(f"{plan.seed} cast")
    folder.mkdir()
    crew = emergency.Crew(
        *(_with_an_ssh_key(fleet.engineers.pop(), folder, it) for it in KEY_TYPES)
    )
    endings = rng.sample(stored_secrets.ENDINGS, len(stored_secrets.ENDINGS))
    printed = [_new_service(folder, f"poller-{number}") for number in range(len(endings))]
    job, key = _new_job(folder, "limited-job")
    began = time.time()

    def some_time() -> int:
        return int(began + rng.uniform(20, max(30, plan.duration_s)))

    services = [_service(*each, end, some_time()) for each, end in zip(printed, endings)]
    expires = some_time()
    limited: dict = {"name": job.name, "kind": "job", "groups": ["operator"]}
    limited |= {"from_addresses": [stored_secrets.KEY_SOURCE], "keys": [_until(key, expires)]}
    principals = [*crew.records(), *(service.record for service in services), limited]
    records = {"principals": principals, **emergency.POLICY}
    if (call := users.api.apply(fleet.servers[0], users.admin, records)).answer != YES:
        raise RuntimeError(f"the cast was not saved: {call}")
    return [
        *((emergency.work_nights, crew, region) for region in fleet.regions),
        *((stored_secrets.run_a_service, service) for service in services),
        (stored_secrets.use_a_limited_key, job, expires),
        (vetoes.veto_and_revert, fleet.jobs.pop()),
    ]


def _with_an_ssh_key(engineer: Principal, folder: Path, kind: str) -> emergency.Engineer:
    key_file = folder / engineer.name
    subprocess.run(["ssh-keygen", "-q", "-t", kind, "-N", "", "-f", str(key_file)], check=True)
    return emergency.Engineer(engineer.name, engineer.password, key_file)


def _new_service(folder: Path, name: str) -> tuple[list[Token], list[dict]]:
    """Its two passwords, and their entries for `keys`."""
    files = [folder / f"{name}.password", folder / f"{name}.next"]
    _new("service", name, "--from", stored_secrets.NETWORK, "--expires", "1d", "--dir", folder)
    keys = _keys_in(_new("password", *files, "--expires", "1d"))
    pairs = (each.read_text().split() for each in files)
    return [Token(key["id"], name, a, None, b) for key, (a, b) in zip(keys, pairs)], keys


def _service(
    passwords: list[Token], keys: list[dict], ending: str, ends_at: int
) -> stored_secrets.Service:
    expiries = [ends_at + 24 * 3600 * (ending != "expire"), ends_at + 24 * 3600]
    record = {"name": passwords[0].user, "kind": "service", "groups": ["operator"]}
    limits = {"from_addresses": [stored_secrets.NETWORK], "keys": list(map(_until, keys, expiries))}
    return stored_secrets.Service(record | limits, dict(zip(passwords, expiries)), ending, ends_at)


def _new_job(folder: Path, name: str) -> tuple[Principal, dict]:
    _new("job", name, "--dir", folder)
    (key,) = _keys_in((folder / f"{name}.yaml").read_text())
    return Principal(name, key=(folder / f"{name}.key").read_text().strip()), key


def _new(*words: object) -> str:
    done = latchkey("new", *words)
    if done.returncode:
        raise RuntimeError(f"new {words}: {done.stderr}")
    return done.stdout


def _keys_in(yaml: str) -> list[dict]:
    return [
        each.groupdict() for each in re.finditer(r"id: (?P<id>\S+)\s+hash: (?P<hash>\S+)", yaml)
    ]


def _until(key: dict, expires: int) -> dict:
    return {**key, "expires": datetime.fromtimestamp(expires, timezone.utc).isoformat()}
