# A Python client that mints inside each connect

**Problem.** A tool that connects twice repeats its token and is refused, and the Ansible example started four JVMs for each login.

| Question | Chosen | Rejected |
|---|---|---|
| HTTP | The standard library, with idle connections kept for each process id | One pool for all: forked workers would share a TLS stream |
| One sign-in for all workers | A locked file | Memory: Ansible forks before anything signs in. The command's own file: the standard library has no cipher to open it |
| Guarding that file | Mode 0600, checked with its owner after opening, and no links followed | A seal of our own from HMAC and SHAKE, which the first draft had: unreviewed cryptography. `cryptography`: a compiled dependency |
| Netmiko's hook | `_connect_params_dict`, whose only callers in 2.4.2 and 4.8.0 are the login and `SCPConn` | Minting before `ConnectHandler`: the copy repeats the token |

Without the seal, whoever reads the job's files can mint until that sign-in expires, even with no key. The file of `latchkey login` is the same.

## Cost of a mint

A `--brief` lab and the client shared 4 CPUs. The package came by pip from a git URL. The server's time is the mean of `latchkey_wait_seconds{request="mint"}`.

| Run | Client's mean | Server's | Difference | Client's CPU |
|---|---|---|---|---|
| 500 mints by a kept client | 5.18 ms | 3.71 | 1.47 | 0.99 |
| Again | 5.53 | 4.00 | 1.53 | 1.08 |
| Again | 4.52 | 3.28 | 1.24 | 0.89 |
| 100, each by a new client | 11.12 | 3.47 | 7.65 | 5.63 |

Most of the difference is the client's own CPU. An SSH login takes far longer, so a parser of our own would gain nothing that a user sees.

A wrong guess: an unknown device is refused as `no_role`, not `unknown_subject`.
