"""The options of the connection plugins. Ansible passes none down to a subclass."""

import importlib
import json

import yaml  # type: ignore[import]


def _options_of(module: str) -> str:
    documentation = yaml.load(
        importlib.import_module(module).DOCUMENTATION, getattr(yaml, "CSafeLoader", yaml.SafeLoader)
    )
    return json.dumps({"options": documentation["options"]}, default=str)


class ModuleDocFragment:
    DOCUMENTATION = """
options:
  latchkey_device:
    description: The device's name in Latchkey, if that is not its name in the inventory.
    type: str
    vars: [{name: latchkey_device}]
  latchkey_inventory_name:
    description: The device's name in the inventory. Ansible sets it.
    type: str
    vars: [{name: inventory_hostname}]
  latchkey_run_folder:
    description: The run's own temporary folder. The plugin sets it.
    type: str
  latchkey_servers:
    description: The servers' URLs. By default, LATCHKEY_SERVERS or those of the last login.
    type: list
    elements: str
    vars: [{name: latchkey_servers}]
  latchkey_ca:
    description: The PEM that signs their certificates. By default, LATCHKEY_CA or the last login's.
    type: path
    vars: [{name: latchkey_ca}]
  latchkey_key:
    description: A job's key. By default, LATCHKEY_KEY. With neither, the last login is used.
    type: str
    vars: [{name: latchkey_key}]
"""

    @property
    def SSH(self) -> str:
        return _options_of("ansible.plugins.connection.ssh")

    @property
    def NETWORK_CLI(self) -> str:
        return _options_of("ansible_collections.ansible.netcommon.plugins.connection.network_cli")
