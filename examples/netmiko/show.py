#!/usr/bin/env python3
"""Runs a command on a device with Netmiko, with a new token for the connection.

It needs the package in clients/python, and a sign-in:
run `latchkey login`, or set LATCHKEY_SERVERS, LATCHKEY_CA and LATCHKEY_KEY.

    show.py core-1 'show version' --type cisco_xr
"""

import argparse

from latchkey.netmiko import connect


def main() -> None:
    parser = argparse.ArgumentParser(description="Run a command on a device.")
    parser.add_argument("device", help="its name in Latchkey")
    parser.add_argument("command")
    parser.add_argument("--type", default="cisco_ios", help="Netmiko's device type")
    parser.add_argument("--host", help="its address, if its name does not resolve")
    parser.add_argument("--port", type=int, default=22)
    args = parser.parse_args()
    with connect(
        args.device,
        args.type,
        host=args.host or args.device,
        port=args.port,
        system_host_keys=True,
        ssh_strict=True,
    ) as connection:
        print(connection.send_command(args.command))


if __name__ == "__main__":
    main()
