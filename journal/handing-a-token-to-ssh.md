# Handing a token to ssh

## Problem

OpenSSH takes a password only from a terminal or from `SSH_ASKPASS`. The token must reach the device and
nobody else. A jump host that got it could log in to the device first.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| An SSH library in Java | Loses `~/.ssh/config`, known hosts, jump hosts and the site's patches |
| A pseudo-terminal, watched for "password:", as `sshpass` does | Cannot tell who is asking. A jump host or a banner can print anything |
| `SSH_ASKPASS`, with the token in the environment | A `ProxyCommand` inherits it, and `SendEnv` could send it |
| `SSH_ASKPASS`, with a named pipe | Chosen |

## Who is asking

The first idea was to match `USER@HOST` in the prompt. That needs the host as ssh resolves it, and fails when
the jump host and the device share a name and differ in port, as behind a console server. But a jump host always has
an ssh process of its own, so the script compares its parent's process id with the one that we started. The
prompt's form then only has to tell a password from that same process's other questions. `SshIT` uses two
servers whose prompts are the same to the letter.

The script is shell, since a second JVM for each question would double the wait. Forcing `SSH_ASKPASS` sends every
question to it, so it passes the others on to the terminal.

## When to mint

Minting first gives a plain refusal before any connection, and the user name. But comparing a host key can
outlast a token's 60 s. Opening the pipe blocks until the script reads it, so the command knows when the device
asks, and mints again if 5 s have passed.

At a second prompt the script ends ssh. If it merely failed, ssh would send an empty password.

## What the real sshd showed

- We expected it to show our Reply-Message, "The token was used already". With `pam_radius_auth` 2.0.0 the user sees
  only "Permission denied", so the test takes the reason from the audit log.
- As an ordinary user in its own user and mount namespaces, sshd runs PAM with private accounts and services. The test
  needs no root.

## A late token with another name

From a model tester's lead, shown by `denial-ssh-keeps-a-name-that-is-barred-meanwhile.py`. If a mark barred the user's line while `ssh` waited, the new token came with a numbered name, but `ssh` had already sent the old one. The good login was refused.
SSH cannot change its user within a connection, so the command now ends `ssh` and starts again. Nothing has run by then. The cost is that a jump host asks again.

The same script showed that a refused late token let `ssh` send an empty password. `ssh` is now ended first, and the command exits 1. `UserCommandsIT` has a test of each.
A model tester of this fix saw it hang once under a caller that ignores SIGTERM, so `ssh` gets SIGKILL (`denial-ssh-hangs-if-its-caller-ignores-sigterm.py`).

## Jump hosts, and scp

| Option for a jump host | Verdict |
|---|---|
| Rewrite `-J` as a `ProxyCommand` | Not built. It misses a `ProxyJump` in the configuration, where most people keep it |
| Ask `ssh -G` first | Not built. It runs `Match exec` twice, and we would have to parse chains and quote them for each level |
| Start ssh with our script as its `argv[0]` | Chosen. ssh runs `argv[0]` for each jump, so every spelling and any chain works. This is undocumented; if it changes, the user is asked, as before |

Each jump costs a JVM. A job's key reaches it through a second named pipe, so it is still in no `ssh`'s environment.
`scp -S` takes the same kind of script, so nothing here parses `host:path`, and a copy between two devices needed no code.

A test with the key on standard input found that `latchkey login --key-file` read its file twice, and so failed on a pipe.
