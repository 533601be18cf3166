#!/usr/bin/env python3
"""Times `latchkey sync ldap` from a real slapd into a new lab, and checks every record.

Usage: bench/sync.py FOLDER PEOPLE [options of `latchkey lab up`]
"""

import hashlib
import json
import random
import socket
import subprocess
import sys
import time
from pathlib import Path

LATCHKEY = Path(__file__).resolve().parent.parent / "latchkey"
GROUPS = [f"team-{n}" for n in range(40)]
SLAPD = """include /etc/ldap/schema/core.schema
include /etc/ldap/schema/cosine.schema
include /etc/ldap/schema/inetorgperson.schema
modulepath /usr/lib/ldap
moduleload back_mdb
TLSCertificateFile {0}/ldap.pem
TLSCertificateKeyFile {0}/ldap.key
database mdb
maxsize 2000000000
suffix dc=example
rootdn cn=root,dc=example
rootpw secret
directory {1}
index objectClass eq
"""

People = dict[str, list[str]]


def run(*command: object) -> str:
    done = subprocess.run([str(word) for word in command], capture_output=True, text=True)
    if done.returncode:
        sys.exit(done.stdout[-2000:] + done.stderr)
    return done.stdout


def some_groups() -> list[str]:
    weights = [1 / (rank + 1) for rank in range(len(GROUPS))]
    return sorted(set(random.choices(GROUPS, weights, k=random.randint(1, 5))))


def ldif(people: People) -> str:
    entries = ["dn: dc=example\nobjectClass: domain\ndc: example\n"]
    for name in people:
        h = hashlib.sha256(name.encode()).hexdigest()
        entries.append(
            f"dn: uid={name},dc=example\nobjectClass: inetOrgPerson\nuid: {name}\ncn: {name}\n"
            f"sn: {name}\nentryUUID: {h[:8]}-{h[8:12]}-{h[12:16]}-{h[16:20]}-{h[20:32]}\n"
        )
    for group in GROUPS:
        members = "".join(f"member: uid={it},dc=example\n" for it in people if group in people[it])
        entries.append(
            f"dn: cn={group},dc=example\nobjectClass: groupOfNames\ncn: {group}\n{members}"
        )
    return "\n".join(entries)


def timed_sync(folder: Path, step: str, people: People) -> None:
    data, config = folder / step, folder / "slapd.conf"
    data.mkdir()
    config.write_text(SLAPD.format(folder, data))
    (data / "all.ldif").write_text(ldif(people))
    run("/usr/sbin/slapadd", "-q", "-f", config, "-l", data / "all.ldif")
    with socket.create_server(("127.0.0.1", 0)) as free:
        url = f"ldaps://127.0.0.1:{free.getsockname()[1]}"
    file = {
        "job": "ldap-sync",
        "kind": "openldap",
        "url": url,
        "ca": "ldap.pem",
        "bind_dn": "cn=root,dc=example",
        "password_file": "password",
        "people": {"base": "dc=example"},
        "groups": {group: [f"cn={group},dc=example"] for group in GROUPS},
        "sso": {"issuer": "https://sso.example"},
    }
    (folder / "sync.yaml").write_text(json.dumps(file))
    lab = ("--lab", folder / "lab")
    with subprocess.Popen(["/usr/sbin/slapd", "-d", "0", "-f", str(config), "-h", url]) as slapd:
        try:
            time.sleep(1)
            began = time.monotonic()
            key = ("--key-file", folder / "ldap-sync.key")
            said = run(LATCHKEY, "sync", "ldap", folder / "sync.yaml", *lab, *key)
            took = time.monotonic() - began
        finally:
            slapd.terminate()
    records = json.loads(run(LATCHKEY, "get", "principals", "--json", *lab))["principals"]
    assert {it["name"]: it["groups"] for it in records if "synced" in it} == people
    print(f"{step}: {took:.1f} s.", next(it for it in said.splitlines() if "unchanged" in it))


def main() -> None:
    folder, count = Path(sys.argv[1]).resolve(), int(sys.argv[2])
    folder.mkdir(parents=True)
    (folder / "password").write_text("secret")
    run(
        *"openssl req -x509 -nodes -subj /CN=ldap -addext subjectAltName=IP:127.0.0.1".split(),
        *("-newkey", "rsa:2048", "-keyout", folder / "ldap.key", "-out", folder / "ldap.pem"),
    )
    run(LATCHKEY, "lab", "up", "--dir", folder / "lab", *sys.argv[3:])
    try:
        run(LATCHKEY, "new", "job", "ldap-sync", "--dir", folder)
        job = folder / "ldap-sync.yaml"
        rights = f"kind: job\n    admin_rights: [sync]\n    sync_groups: {GROUPS}"
        job.write_text(job.read_text().replace("kind: job", rights))
        run(LATCHKEY, "apply", job, "--lab", folder / "lab")
        people = {f"person-{n}": some_groups() for n in range(count)}
        timed_sync(folder, "first", people)
        timed_sync(folder, "unchanged", people)
        for n, name in enumerate(random.sample(sorted(people), count // 50)):
            people[name] = some_groups()
            if n % 2:
                people[f"joiner-{n}"] = people.pop(name)
        timed_sync(folder, "churn", people)
    finally:
        run(LATCHKEY, "lab", "down", "--dir", folder / "lab")


if __name__ == "__main__":
    main()
