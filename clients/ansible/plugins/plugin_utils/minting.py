"""What both connection plugins share."""

import hashlib
import os
import re
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from ansible.constants import DEFAULT_LOCAL_TMP
from ansible.errors import (
    AnsibleAuthenticationFailure,
    AnsibleConnectionFailure,
    AnsibleError,
    AnsibleUndefinedVariable,
)
from ansible.parsing.dataloader import DataLoader
from ansible.plugins.connection import ConnectionBase
from ansible.template import Templar

try:
    import latchkey
except ImportError:
    raise AnsibleError(
        "install Latchkey's Python package, clients/python, for the Python that runs Ansible"
    ) from None


# The variables that can decide where a connection goes.
_ADDRESSING = re.compile(
    r"ansible_(host|port)"
    r"|ansible_(ssh|scp|sftp|paramiko|libssh)_\w*(host|port|args|executable|command|config_file)"
)


def digest(*parts: object) -> str:
    """Short enough for the name of a socket."""
    return hashlib.sha256(repr([str(it) for it in parts]).encode()).hexdigest()[:16]


def _device_of_delegate(delegate: str, variables: dict[str, Any]) -> str:
    """Ansible expands a delegate's variables with the inventory_hostname of the task's own host."""

    def value(name: str, among: dict[str, Any]) -> Any:
        return Templar(loader=DataLoader(), variables=among).template(among.get(name, ""))

    def if_defined(name: str, among: dict[str, Any]) -> Any:
        with suppress(AnsibleUndefinedVariable):
            return value(name, among)

    given = variables["ansible_delegated_vars"][delegate]
    meant = {**given, "inventory_hostname": delegate}
    for name in filter(_ADDRESSING.fullmatch, given):
        if if_defined(name, given) != if_defined(name, meant):
            raise AnsibleError(
                f"The {name} of {delegate} depends on inventory_hostname, so a delegated task could"
                " take its token to another host. Use inventory_hostname_short"
            )
    device = value("latchkey_device", meant) or delegate
    hosts = variables["hostvars"]
    its_own = hosts[delegate].get("latchkey_device") if delegate in hosts else None
    if (
        delegate != variables["inventory_hostname"]
        and device == if_defined("latchkey_device", variables)
        and device != (its_own or delegate)
    ):
        raise AnsibleError(
            f"{delegate} would get a token for {device}. Set latchkey_device in the inventory"
        )
    return device


class Minting(ConnectionBase):
    """A connection that knows its device, and can mint for it."""

    def set_options(
        self, task_keys: Any = None, var_options: Any = None, direct: Any = None
    ) -> None:
        super().set_options(task_keys=task_keys, var_options=var_options, direct=direct)
        self._delegate = (task_keys or {}).get("delegate_to")
        if (var_options or {}).get("latchkey_key", "") is None:
            # Ansible takes a null for no value at all, and the last login would be used.
            self.set_option("latchkey_key", "")
        if not self.get_option("latchkey_run_folder"):
            self.set_option("latchkey_run_folder", DEFAULT_LOCAL_TMP)

    def update_vars(self, variables: dict[str, Any]) -> None:
        """Ansible calls this for each task, after set_options, with all of the task's variables."""
        if self._delegate:
            self.set_option("latchkey_inventory_name", self._delegate)
            self.set_option("latchkey_device", _device_of_delegate(self._delegate, variables))
        super().update_vars(variables)

    def _shell_name(self) -> str:
        """Tasks may share a shell only if they agree on this. Process ids repeat, and it does not."""
        options = (self.get_option(f"latchkey_{it}") for it in ("run_folder", "servers", "key"))
        return digest(self._device(), *options)

    def _note_shell(self, socket_path: str) -> None:
        with suppress(FileExistsError):
            (self._notes() / digest(socket_path)).symlink_to(socket_path)

    def _shells(self) -> list[str]:
        """The sockets of all that this run has open on this host, under whichever key."""
        return [str(note.readlink()) for note in self._notes().iterdir() if note.exists()]

    def _notes(self) -> Path:
        host = digest(self.get_option("latchkey_inventory_name"))
        folder = Path(self.get_option("latchkey_run_folder"), f"latchkey-{host}")
        folder.mkdir(exist_ok=True)
        return folder

    def _device(self) -> str:
        return self.get_option("latchkey_device") or self.get_option("latchkey_inventory_name")

    @contextmanager
    def _lending_the_key(self) -> Iterator[None]:
        """A ProxyCommand that mints reads the environment, and must act as the same job."""
        before = dict(os.environ)
        for name in "servers", "ca", "key":
            if value := self.get_option(f"latchkey_{name}"):
                text = ",".join(value) if isinstance(value, list) else value
                os.environ[f"LATCHKEY_{name.upper()}"] = text
        try:
            yield
        finally:
            os.environ.clear()
            os.environ.update(before)

    def _mint(self) -> latchkey.Token:
        servers, ca, key = (self.get_option(f"latchkey_{it}") for it in ("servers", "ca", "key"))
        try:
            with latchkey.Client(servers, ca, key) as client:
                return client.token(self._device())
        except latchkey.LatchkeyError as error:
            is_final = isinstance(error, latchkey.Refused) and error.is_verdict
            failure = AnsibleAuthenticationFailure if is_final else AnsibleConnectionFailure
            raise failure(f"Latchkey gave no token for {self._device()}: {error}") from None
