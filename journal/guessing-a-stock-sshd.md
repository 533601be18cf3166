# Guessing that a Linux host has a stock sshd

## The problem

A `linux` host whose logins had all come over RADIUS was offered the plain name, since a stock `sshd` takes no other. When it turned to TACACS+, a retired plain name was offered and then refused.
The drill's hosts use both protocols, so its checker had an excuse for this.

## Options

| Option | Outcome |
|---|---|
| Take the offered plain name over TACACS+ | Unsafe. A revoked shell that came in over RADIUS may ask about commands, and would share the line |
| Learn from the look-up that comes before a TACACS+ login | The token has been minted by then, so the first login still fails |
| Never guess, and require `linux-radius` | Every host that was set up by the manual of 0.4.0 would lock a user out after their first revocation |
| Guess only where the record has `require_message_authenticator: false` | Chosen. That manual told such hosts to set it, and it means nothing to TACACS+ |

At default settings the offer now follows from the platform alone, and the excuse is gone. Two costs remain.
A stock `sshd` whose module does send Message-Authenticator needs `linux-radius` at the upgrade.
A host that turns to TACACS+ and keeps the opt-out looks, at the mint, just like one that has not. That is in `docs/limits.md`.
