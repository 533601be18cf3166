# Minting inside Ansible's connections

**Problem.** A look-up in `ansible_password` mints for each task, connected or not, and any module that connects twice fails.

## `ssh`

Its `_connect` does nothing. A task starts ssh, sftp or scp several times, and any start may be the one that logs in.

| Option | Verdict |
|---|---|
| Mint for each start | Not built: several unused tokens for each task |
| `ssh -O check` first | Not built: a process for each start, and the master may expire between the check and its use |
| Connect to the control socket, and stay until the command ends | Chosen. OpenSSH counts that as an open channel, so the idle time-out cannot fire |

- The control path has the playbook's process id and the key. Otherwise a second job under the same account would get the first one's shell.
- A delegated task keeps the first host's `inventory_hostname`. Taken as the device, it would send that host's token to the delegate.
- The askpass of Ansible 2.20 answers every prompt with the same password, by design, and starts Python for each. So the plugin asks for `sshpass`.
- With `latchkey ssh -W` as the `ProxyCommand`, the first task passed and the second was unreachable. `sshpass` closes its terminal, which hangs up on the proxy. Under `setsid` both passed, with one login on each host.

## `network_cli`

The shell and each file copy log in through the inner plugin's `_connect_uncached`, so that is wrapped.
A subclass inherits no options, so a documentation fragment reads the parent's. The first try missed those of the parent's own fragment.
The simulated router first waited for a newline, where Ansible sends a carriage return, and echoed whole lines, where scrapli waits for each key.

## The example: 10 real sshds, two tasks

ansible-core 2.14 with 5 forks, on 4 CPUs shared with a `--brief` lab.

| Playbook | Time |
|---|---|
| The old look-ups, once | 40.6 s |
| The plugin | 2.40, 2.53 and 2.59 s |
| `connection: local`, as a floor | 1.20 s |

An earlier round overlapped a build on the same CPUs. It gave 51 s against 3.0 to 3.2 s, and on 2.20, 46 s against 3.1 to 3.4 s.

## A broken pipe on one host in forty

On busy CPUs, a copy failed with `Broken pipe`. Over a shared connection `sshpass` needs no password, and can be on its way out before Ansible writes one.
Ansible forgives that only once the process has fully ended. The plugin now holds the pipe open during the call.
