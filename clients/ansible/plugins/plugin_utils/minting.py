"""What both connection plugins share."""

from typing import Any

from ansible.errors import AnsibleAuthenticationFailure, AnsibleConnectionFailure, AnsibleError
from ansible.plugins.connection import ConnectionBase

try:
    import latchkey
except ImportError:
    raise AnsibleError(
        "install Latchkey's Python package, clients/python, for the Python that runs Ansible"
    ) from None


class Minting(ConnectionBase):
    """A connection that knows its device, and can mint for it."""

    def set_options(
        self, task_keys: Any = None, var_options: Any = None, direct: Any = None
    ) -> None:
        super().set_options(task_keys=task_keys, var_options=var_options, direct=direct)
        # A delegated task has the variables of its delegate, except for inventory_hostname.
        if delegate := (task_keys or {}).get("delegate_to"):
            self.set_option("latchkey_inventory_name", delegate)

    def _device(self) -> str:
        return self.get_option("latchkey_device") or self.get_option("latchkey_inventory_name")

    def _mint(self) -> latchkey.Token:
        servers, ca, key = (self.get_option(f"latchkey_{it}") for it in ("servers", "ca", "key"))
        try:
            with latchkey.Client(servers, ca, key) as client:
                return client.token(self._device())
        except latchkey.LatchkeyError as error:
            is_final = isinstance(error, latchkey.Refused) and error.is_verdict
            failure = AnsibleAuthenticationFailure if is_final else AnsibleConnectionFailure
            raise failure(f"Latchkey gave no token for {self._device()}: {error}") from None
