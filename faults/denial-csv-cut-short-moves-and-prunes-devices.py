#!/usr/bin/env python3
"""A NetBox export that was cut short inside a row is applied with no complaint. The last row has
fewer cells than the header, and half an address, so its device moves to another address and loses
its tags, and --prune removes the devices that the file lost. That breaks POL-6."""


from api_kit import command, control, run
from blackbox import Lab
from shells import check


WHOLE = """Name,Status,Site,Platform,IP Address,Tags
sw-a,Active,West,Cisco IOS,127.8.0.101/24,pci
sw-b,Active,West,Cisco IOS,127.8.0.123/24,pci
sw-c,Active,West,Cisco IOS,127.8.0.124/24,pci
"""


def scenario(lab: Lab) -> None:
    server, admin = lab.server(0), lab.facts["admin_key"]
    secret, rest, table = lab.dir / "secret", lab.dir / "rest.yaml", lab.dir / "netbox.csv"
    secret.write_text("s" * 20)
    rest.write_text(command(lab, [server], "export", "devices", key=admin)[1])

    def sync(text: str) -> list[str]:
        table.write_text(text)
        args = ("apply", "--prune", "devices", "--device-secret-file", secret, rest, table)
        code = command(lab, [server], *args, key=admin)[0]
        rows = command(lab, [server], "get", "devices", key=admin)[1].splitlines()
        print(f"      apply exited {code}")
        return [" ".join(row.split()[:2]) for row in rows if row.startswith("sw-")]

    right = ["sw-a 127.8.0.101", "sw-b 127.8.0.123", "sw-c 127.8.0.124"]
    control("the whole export", sync(WHOLE), right)
    check("the export cut inside sw-b's address", sync(WHOLE[: WHOLE.index("23/24")]), right)
    plain = WHOLE.replace(",Tags", "").replace(",pci", "")
    control("a whole export that ends in an address", sync(plain.strip()), right)
    check("the same cut inside it", sync(plain[: plain.index("23/24")]), right)


run(scenario, "--servers", "1")
