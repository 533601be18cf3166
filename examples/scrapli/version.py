#!/usr/bin/env python3
"""Shows a device's version with scrapli, in its releases before 2.0.

    version.py core-1
"""

import sys

import latchkey
from scrapli import Scrapli

client = latchkey.Client()


def connect(device: str, platform: str) -> Scrapli:
    """A driver keeps its password, so never open one twice. Call this again to reconnect."""
    minted = client.token(device)
    return Scrapli(
        host=device,
        platform=platform,
        auth_username=minted.user,
        auth_password=minted.token,
        ssh_config_file=True,
    )


with connect(sys.argv[1], "cisco_iosxe") as router:
    print(router.send_command("show version").result)
