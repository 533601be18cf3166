"""Ansible's ssh connection, with a new token for each login."""

import os
import socket
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from ansible.plugins.connection import ssh
from ansible.utils.path import makedirs_safe, unfrackpath
from ansible_collections.latchkey.tokens.plugins.plugin_utils.minting import Minting

DOCUMENTATION = """
name: ssh
short_description: Connect with OpenSSH and a Latchkey token
description:
  - Works like ansible.builtin.ssh, but mints a name and a password for each login.
  - The options for a user, a password, a private key and a control path have no effect.
author: The Latchkey project
requirements: [Latchkey's Python package, sshpass]
extends_documentation_fragment: [latchkey.tokens.options, latchkey.tokens.options.ssh]
"""

_METHODS = b"PreferredAuthentications=keyboard-interactive,password"


class Connection(Minting, ssh.Connection):
    """Ansible starts ssh several times for a task. Only a start that will log in needs a token."""

    def __init__(self, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        # A reset comes from the playbook's own process, and all else from its workers.
        self._playbook_pid = kwargs.get("ansible_playbook_pid") or os.getpid()

    def _build_command(self, binary: str, subsystem: str, *other_args: Any) -> list[bytes]:
        # Any password will do to have Ansible prepare for one. This one is never sent.
        self.set_option("password", "not minted")
        if self.has_option("password_mechanism"):
            # Ansible's own askpass would repeat a refused token at the next prompt.
            self.set_option("password_mechanism", "sshpass")
        command = super()._build_command(binary, subsystem, *other_args)
        # Where an option is given twice, ssh takes the first.
        first = command.index(os.fsencode(binary)) + 1
        shared = os.fsencode(f'ControlPath="{self._control_socket().replace("%", "%%")}"')
        return [*command[:first], b"-o", _METHODS, b"-o", shared, *command[first:]]

    def _bare_run(self, cmd: list[bytes], *args: Any, **kwargs: Any) -> Any:
        """Each start of ssh, scp or sftp comes through here, and so does each retry."""
        with self._holding_shared_connection() as is_logged_in, self._holding_password_pipe():
            if is_logged_in:
                option = "BatchMode=yes"
            else:
                minted = self._mint()
                self.set_option("password", minted.token)
                option = f'User="{minted.user}"'
            at = cmd.index(_METHODS)
            return super()._bare_run(
                [*cmd[:at], option.encode(), b"-o", *cmd[at:]], *args, **kwargs
            )

    @contextmanager
    def _holding_password_pipe(self) -> Iterator[None]:
        """Over a shared connection sshpass may end before Ansible has written to it."""
        with open(os.dup(self.sshpass_pipe[0]), "rb"):
            yield

    def _control_socket(self) -> str:
        """One for each run and key, lest a job works in a shell that another has opened."""
        folder = unfrackpath(self.get_option("control_path_dir"))
        makedirs_safe(folder, 0o700)
        who = f"{self._device()} {self.get_option('latchkey_key')}"
        path = self._create_control_path(self.host, self.port, who, pid=self._playbook_pid)
        return path % {"directory": folder}

    @contextmanager
    def _holding_shared_connection(self) -> Iterator[bool]:
        """Says whether there is one. With a client attached, it cannot reach its idle time-out."""
        with socket.socket(socket.AF_UNIX) as control:
            control.settimeout(self.get_option("timeout"))
            try:
                control.connect(self._control_socket())
                greeted = bool(control.recv(1024))
            except OSError:
                greeted = False
            yield greeted
