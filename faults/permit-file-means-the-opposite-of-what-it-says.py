#!/usr/bin/env python3
"""A NetBox device with the tag `!pci` comes under the grants for `pci`. And a job's `keys: null`, which a
YAML library writes once the last key is deleted, is applied while the key goes on working.
From model testers' leads."""

from api_kit import apply, command, control, key_status, new_job, run
from shells import check


EXPORT = """Name,Site,Platform,IP Address,Tags
inside,West,Cisco IOS,127.8.0.101/24,pci
outside,West,Cisco IOS,127.8.0.102/24,!pci
"""


def scenario(lab):
    server, admin = lab.server(0), lab.facts["admin_key"]
    job, key = new_job("scanner", groups=["scanners"])
    grant = {"name": "pci", "principal_groups": ["scanners"], "device_groups": ["pci"]}
    apply(lab, server, principals=[job], grants=[{**grant, "role": "read-only"}])
    secret = lab.dir / "secret"
    secret.write_text("s" * 20)

    def applies(name, text):
        (lab.dir / name).write_text(text)
        args = ("apply", "--device-secret-file", secret, lab.dir / name)
        return command(lab, [server], *args, key=admin)[0] == 0

    control("the export is applied", applies("netbox.csv", EXPORT), True)
    for judge, device, wanted in ((control, "inside", 0), (check, "outside", 3)):
        args = ("policy", "explain", "scanner", device, "show version")
        judge(f"explain on {device}", command(lab, [server], *args, key=admin)[0], wanted)

    for judge, keys in ((control, ""), (check, "null"), (check, "~")):
        taken = applies("job.yaml", f"principals:\n- name: scanner\n  kind: job\n  keys: {keys}\n")
        works = key_status(lab, server, key) == 200
        judge(f"'keys: {keys}' is taken and the key works", taken and works, False)


run(scenario, "--servers", "1")
