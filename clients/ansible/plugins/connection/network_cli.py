"""Ansible's network_cli connection, with a new token for each login.

Network modules insist that a connection's name ends in network_cli.
"""

from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any

from ansible.module_utils import connection
from ansible_collections.ansible.netcommon.plugins.connection import network_cli
from ansible_collections.latchkey.tokens.plugins.plugin_utils.minting import Minting

DOCUMENTATION = """
name: network_cli
short_description: Connect to a network device's command line with a Latchkey token
description:
  - Works like ansible.netcommon.network_cli, but mints a name and a password for each login.
  - The options for a user and a password have no effect.
author: The Latchkey project
requirements: [Latchkey's Python package, ansible.netcommon]
extends_documentation_fragment:
  - latchkey.tokens.options
  - latchkey.tokens.options.network_cli
  - ansible.netcommon.connection_persistent
"""


class Connection(Minting, network_cli.Connection):
    def update_vars(self, variables: dict[str, Any]) -> None:
        super().update_vars(variables)
        # Ansible keeps one process, with one shell, for each address, port and user.
        self._play_context.remote_user = self._shell_name()

    def reset(self) -> None:
        """Ansible resets only the first of a host's processes."""
        for path in self._shells():
            if path != self._socket_path:
                with suppress(connection.ConnectionError):
                    connection.Connection(path).close()
        super().reset()

    @property
    def ssh_type_conn(self) -> Any:
        """Paramiko's plugin or libssh's. The shell and each file copy log in by the same method."""
        if self._ssh_type_conn is None:
            ssh = super().ssh_type_conn
            ssh._connect_uncached = partial(self._log_in, ssh, ssh._connect_uncached)
        return self._ssh_type_conn

    def _log_in(self, ssh: Any, connect: Callable[[], Any]) -> Any:
        minted = self._mint()
        self._note_shell(self._socket_path)
        ssh.set_option("remote_user", minted.user)
        ssh.set_option("password", minted.token)
        ssh.set_option("look_for_keys", False)
        # Ansible 2.14 takes the name from here instead.
        ssh._play_context.remote_user = minted.user
        with self._lending_the_key():
            return connect()
