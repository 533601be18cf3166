# Masking secrets in commands

## The problem

One set of keywords served every command, and masked from a keyword to the end, since a device's password may hold spaces.
That hid evidence: all that followed `echo password x;`, a redirect after `include secret`, and `route-policy PASS`. It also
missed `/usr/bin/sshpass -p`, because it compared the program's whole path.

## Options

| Option | Why not |
|---|---|
| Always mask one word | Leaks the rest of `tacacs-server key a long phrase` |
| A list of whole commands for each platform | Leaks every command that is not listed, and old records do not name their platform |
| **Decide by the first word** | Chosen. A Unix program, `echo` or `show` loses one word for each keyword. A configuration command loses a phrase, which ends at a redirect or a `;` |

That first ended every phrase at a `;`, which leaked the rest of `password abc; def` on IOS. Signs now follow the grammar that policy has for the
device's platform. The line is still split at every sign, and where a sign is only text, a secret that reaches it goes on. Not splitting there would have
been simpler, but would miss the password in `description x; username y password z`. A record does not name its platform, so masking on the way out
looks the device up. A `[secret]` that is already there never grows, so a later change of platform hides nothing more.

The server's own reasons share the field `details` with devices' arguments. Moving them to a new field would not have helped records that
are masked on their way out, so a value that is a sentence with no `name=value` pair is left alone.

## An id that passed for a token

The [independent check](checking-from-outside.md) missed one record in 349,379, because 25 digits of its random request id had a token's checksum and were masked. Sparing the field `request_id` would let a pasted
token through, and would not help a hash in a command. So no token is now minted that is all hexadecimal digits, which rejects one draw in eight million, and masking passes over such text.
