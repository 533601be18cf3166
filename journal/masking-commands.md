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

The known leak is the part of a password that follows `; ` in a configuration command. We took that over a second command that nobody can see.

The server's own reasons share the field `details` with devices' arguments. Moving them to a new field would not have helped records that
are masked on their way out, so a value that is a sentence with no `name=value` pair is left alone.
