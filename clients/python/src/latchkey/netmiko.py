"""Netmiko connections that mint a token for each login, including that of a file copy."""

from typing import Any

from netmiko import BaseConnection, platforms, ssh_dispatcher

from ._client import Client


def connect(
    device: str, device_type: str, *, client: Client | None = None, **options: Any
) -> BaseConnection:
    """Like `ConnectHandler`, for the device of this name in Latchkey. `host` defaults to that."""
    if device_type not in platforms or device_type.endswith(("_telnet", "_serial")):
        raise ValueError(f"{device_type} is not one of Netmiko's device types for SSH")
    if "username" in options or "password" in options:
        raise ValueError("leave out username and password: they come with each token")
    if "ip" not in options:
        options.setdefault("host", device)
    minter = client or Client()
    driver: Any = ssh_dispatcher(device_type)
    connection = driver.__new__(driver)

    def with_a_new_token() -> Any:
        """Netmiko calls this once for each SSH connection that it makes."""
        minted = minter.token(device)
        connection.username, connection.password = minted.user, minted.token
        return type(connection)._connect_params_dict(connection)

    # On the object, since `redispatch` replaces its class, and before `__init__`, which connects.
    connection._connect_params_dict = with_a_new_token
    connection.__init__(device_type=device_type, **options)
    return connection
