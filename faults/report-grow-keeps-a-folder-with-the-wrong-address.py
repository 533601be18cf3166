#!/usr/bin/env python3
"""A new member's address is corrected in the topology, and `grow` is run again. It says to copy the folders,
which still hold the wrong address, so the shard can never form. That breaks OPS-5 ("safe to stop and repeat")."""


from blackbox import Lab
from operator_tools import cli, say
from shells import check, need, run


def scenario(lab: Lab) -> None:
    topology = lab.dir / "topology.yaml"
    base = topology.read_text()

    def grow(last_host: str) -> tuple[str, str]:
        hosts = ("127.77.0.1", "127.77.0.2", last_host)
        shard = ", ".join(f"{{host: {it}, port: 7400}}" for it in hosts)
        topology.write_text(base.replace("  servers:", f"  - [{shard}]\n  servers:", 1))
        said = cli("grow", topology, "--dir", lab.dir, "--lab", lab.dir, "--wait", 1)[1]
        return said, (lab.dir / "west-store-1-0" / "config.yaml").read_text()

    need("control: a first run writes the address", "127.77.0.33:" in grow("127.77.0.33")[1], True)
    said, config = grow("127.77.0.3")
    say(said)
    stale = "Copy each folder" in said and "127.77.0.33:" in config
    check("it offers folders that have the old address", stale, False)


run(scenario, "--servers", "1")
