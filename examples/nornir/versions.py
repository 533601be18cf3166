#!/usr/bin/env python3
"""Shows the version of each host in Nornir's hosts.yaml, with a new token for each connection.

A host's `hostname` is its name in Latchkey, and its `platform` is Netmiko's device type.
"""

from typing import Any

import latchkey
from latchkey.netmiko import connect
from nornir import InitNornir
from nornir.core.plugins.connections import ConnectionPluginRegister
from nornir_netmiko import netmiko_send_command

client = latchkey.Client()


class NetmikoWithTokens:
    def open(self, hostname: str, port: int | None, platform: str, extras: Any, **_: Any) -> None:
        options = {"port": port, "ssh_strict": True, "system_host_keys": True, **(extras or {})}
        self.connection = connect(hostname, platform, client=client, **options)

    def close(self) -> None:
        self.connection.disconnect()


with InitNornir() as nornir:
    ConnectionPluginRegister.deregister("netmiko")
    ConnectionPluginRegister.register("netmiko", NetmikoWithTokens)
    for name, result in nornir.run(netmiko_send_command, command_string="show version").items():
        print(name, result.result)
