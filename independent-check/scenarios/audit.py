"""What the audit log must hold, and must not."""

from clients.devices import Use
from cluster import disks
from cluster.users import at_once
from scenarios.scene import expect, passed

RECORDS = 20


def acknowledged_records_outlive_a_kill(scene):
    server = scene.server("central")
    sign_in = scene.sign_in("central")
    logins = [scene.redeem(scene.token("central", sign_in=sign_in)) for _ in range(RECORDS)]
    mistyped = scene.token("central")
    scene.devices.redeem(server, Use(mistyped, user=mistyped.password))
    calls = at_once(lambda login: scene.devices.account(server, login, "start"), logins)
    expect(passed(calls) == calls, "every record to be acknowledged", *calls)
    scene.lab.kill(server)
    audit = b"".join(disks.copy(server.audit_dir).values())
    logs = b"".join(disks.copy(scene.lab.folder / "logs").values())
    scene.lab.start(server)
    kept = all(login.request.encode() in audit for login in logins)
    expect(kept, "every record in the audit log")
    secrets = [sign_in.credential, scene.fleet.jobs[0].key, mistyped.password]
    secrets += [login.token.password for login in logins]
    written = (audit + logs).lower()
    leaked = any(secret.lower().encode() in written for secret in secrets)
    expect(not leaked, "no secret in any log")
    return f"{RECORDS} records on disk; none of {len(secrets)} secrets in a log"
