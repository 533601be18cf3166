"""Ansible's ssh connection, with a new token for each login."""

import os
import socket
import subprocess
import tempfile
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

from ansible.errors import AnsibleError
from ansible.plugins.connection import ssh
from ansible.utils.path import makedirs_safe, unfrackpath
from ansible_collections.latchkey.tokens.plugins.plugin_utils.minting import Minting, digest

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

# If the shared connection gives it no session, ssh makes its own. These stop that one at the host's
# key, before a login that has no token.
_NO_LOGIN = (
    "BatchMode=yes",
    "HostKeyAlias=latchkey-no-token",
    "StrictHostKeyChecking=yes",
    "NoHostAuthenticationForLocalhost=no",
)


@contextmanager
def _watched_file(folder: str) -> Iterator[tuple[str, threading.Event]]:
    """Gives a path that reads as empty, and an event that is set before anyone has read it."""
    with tempfile.TemporaryDirectory(prefix=".", dir=folder) as private:
        path, opened = os.path.join(private, "watched"), threading.Event()
        os.mkfifo(path)

        def watch() -> None:
            with open(path, "wb"):
                opened.set()
                # A later reader would wait for a writer.
                os.unlink(path)

        watcher = threading.Thread(target=watch, daemon=True)
        watcher.start()
        try:
            yield path, opened
        finally:
            with suppress(FileNotFoundError), open(os.open(path, os.O_NONBLOCK), "rb"):
                watcher.join()


def _with_options(cmd: list[bytes], *options: str) -> list[bytes]:
    at = cmd.index(_METHODS)
    return [*cmd[:at], *(word for it in options for word in (it.encode(), b"-o")), *cmd[at:]]


def _control_path(socket_path: str) -> str:
    return f'ControlPath="{socket_path.replace("%", "%%")}"'


class Connection(Minting, ssh.Connection):
    """Ansible starts ssh several times for a task. Only a start that will log in needs a token."""

    _got_no_session = False

    def set_options(
        self, task_keys: Any = None, var_options: Any = None, direct: Any = None
    ) -> None:
        super().set_options(task_keys=task_keys, var_options=var_options, direct=direct)
        # Ansible would look for that user's home, and skip a `become` to that user.
        self.set_option("remote_user", None)

    def reset(self) -> None:
        """Ansible 2.14 gives a reset its variables unexpanded, so they name no socket."""
        for path in self._shells():
            stop = [self.get_option("ssh_executable"), "-o", _control_path(path), "-O", "stop", "_"]
            subprocess.run(stop, stdin=subprocess.DEVNULL, capture_output=True, check=False)
        self.close()

    def _build_command(self, binary: str, subsystem: str, *other_args: Any) -> list[bytes]:
        # Any password will do to have Ansible prepare for one. This one is never sent.
        self.set_option("password", "not minted")
        if self.has_option("password_mechanism"):
            # Ansible's own askpass would repeat a refused token at the next prompt.
            self.set_option("password_mechanism", "sshpass")
        command = super()._build_command(binary, subsystem, *other_args)
        # Where an option is given twice, ssh takes the first.
        first = command.index(os.fsencode(binary)) + 1
        shared = os.fsencode(_control_path(self._control_socket()))
        return [*command[:first], b"-o", _METHODS, b"-o", shared, *command[first:]]

    def _bare_run(self, cmd: list[bytes], *args: Any, **kwargs: Any) -> Any:
        """Each start of ssh, scp or sftp comes through here, and so does each retry."""
        with (
            self._holding_shared_connection() as is_logged_in,
            self._holding_password_pipe(),
            self._lending_the_key(),
        ):
            if is_logged_in and not self._got_no_session:
                return self._run_shared(cmd, *args, **kwargs)
            self._got_no_session = False
            minted = self._mint()
            self._note_shell(self._control_socket())
            self.set_option("password", minted.token)
            return super()._bare_run(_with_options(cmd, f'User="{minted.user}"'), *args, **kwargs)

    def _run_shared(self, cmd: list[bytes], *args: Any, **kwargs: Any) -> Any:
        """ssh reads hosts' keys only on a connection of its own. Its log could be silenced."""
        with _watched_file(os.path.dirname(self._control_socket())) as (keys, connected):
            cmd = _with_options(cmd, *_NO_LOGIN, f'GlobalKnownHostsFile="{keys}"')
            try:
                status, output, errors = super()._bare_run(cmd, *args, **kwargs)
                if status == 0 or not connected.is_set():
                    return status, output, errors
            except AnsibleError:
                if not connected.is_set():
                    raise
        # The command has not run. After this error Ansible starts it once more.
        self._got_no_session = True
        raise ssh.AnsibleControlPersistBrokenPipeError("the shared connection gave no session")

    @contextmanager
    def _holding_password_pipe(self) -> Iterator[None]:
        """Over a shared connection sshpass may end before Ansible has written to it."""
        with open(os.dup(self.sshpass_pipe[0]), "rb"):
            yield

    def _control_socket(self) -> str:
        """One for each run and key, lest a job works in a shell that another has opened."""
        folder = unfrackpath(self.get_option("control_path_dir"))
        makedirs_safe(folder, 0o700)
        return os.path.join(folder, digest(self._shell_name(), self.host, self.get_option("port")))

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
