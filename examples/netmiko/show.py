#!/usr/bin/env python3
"""Runs a command on a device with Netmiko, with a new token for the connection.

It needs a sign-in: run `latchkey login`, or set LATCHKEY_SERVERS, LATCHKEY_CA and LATCHKEY_KEY.

    show.py core-1 'show version' --type cisco_xr
"""

import argparse
import json
import subprocess

from netmiko import ConnectHandler


def connect(device, device_type, host, port):
    """A token works once, so call this again to reconnect. Never reuse the password."""
    minted = json.loads(subprocess.check_output(["latchkey", "token", "--json", "--", device]))
    return ConnectHandler(
        device_type=device_type,
        host=host or device,
        port=port,
        username=minted["user"],
        password=minted["token"],
        system_host_keys=True,
        ssh_strict=True,
    )


def main():
    parser = argparse.ArgumentParser(description="Run a command on a device.")
    parser.add_argument("device", help="its name in Latchkey")
    parser.add_argument("command")
    parser.add_argument("--type", default="cisco_ios", help="Netmiko's device type")
    parser.add_argument("--host", help="its address, if its name does not resolve")
    parser.add_argument("--port", type=int, default=22)
    args = parser.parse_args()
    with connect(args.device, args.type, args.host, args.port) as connection:
        print(connection.send_command(args.command))


if __name__ == "__main__":
    main()
