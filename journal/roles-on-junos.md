# Roles on Junos

## The problem

Junos takes patterns at login, with no order, and an allow beats a deny. Any permit after a deny was left out, so the example's
`viewer` could run nothing while `policy explain` said "Permitted". NETCONF, configuration statements and `| save` escaped.

## Options

| Option | Why not |
|---|---|
| Turn the role into an automaton, and write that out as one expression | Exact, but the text can grow exponentially, and an attribute holds 255 bytes. Not built |
| Subtract the denies from each permit | Needs the complement of a deny, and denies are where people write `.*secret.*`. Not built |
| **Deny everything outside the overlapping permits, and send the denies beside that as they are** | Chosen. It needs the complement only of permits, which are nearly always plain words and `.*` |

A permit that no earlier deny can touch is still sent as an allow, since that also overrides the template's class, and the
`read-only` class has no `ping`.

## What failed

- Sending each deny as its separate branches doubled its length, and the example's `maintainer` no longer fitted. A rule is now sent whole if it can be.
- The property test found that a quote opened before the first bar made a later `; start shell` look quoted.
- A `deny-configuration` of `.*` for every narrow role would have been simple, but it also hides the configuration from a backup job. It is sent only to a role that can enter configuration mode.

The tests check the patterns against a model of Junos that was written from its manual. No device has seen them.
