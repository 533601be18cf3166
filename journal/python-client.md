# A Python client that mints inside each connect

**Problem.** A tool that connects twice repeats its token and is refused, and the Ansible example starts four JVMs for each login.

**State.** The package installs with pip. Nothing else has been run, so what follows comes from reading code, and has no numbers.

| Question | Chosen | Rejected |
|---|---|---|
| HTTP | The standard library, with idle connections kept for each process id | One pool for all: forked workers would share a TLS stream |
| One sign-in for all workers | A locked file, sealed with the job's key | Memory: Ansible forks before anything signs in. The command's own file: the standard library has no cipher to open it |
| Netmiko's hook | `_connect_params_dict`, whose only callers in 2.4.2 are the login and `SCPConn` | Minting before `ConnectHandler`: the copy repeats the token |

The seal is made of HMAC-SHA256 and SHAKE256, to avoid a dependency. It needs a second reader.

## For the Ansible collection, which is not written

- `cisco.ios`, `net_put` and `cli_command` check only the last part of the connection's name, so the plugin must be called `network_cli`.
- `network_cli` logs in through `ssh_type_conn._connect()`, and `copy_file` and `get_file` through `_connect_uncached()`. With Paramiko the first calls the second, so mint there.
- The `ssh` plugin's `_connect` does nothing, and `_ssh_retry` repeats a command with the same password. Its control path hashes the user's name, so a new tagged name opens a second connection.
