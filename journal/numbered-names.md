# Names that every device takes

## The problem

0.2.0 spelt a numbered name `alice+1`. SONiC makes an account for each name with `useradd`, which on Debian 13 refuses `+`. NX-OS takes 28 characters,
and a hand-over's number has 6 digits and a restore's has 12. So a job with a name of 22 characters was locked out of every NX-OS switch after a restore,
though `apply` had found room for `+999`. No device was at hand, so these rules come from manuals and from `useradd`'s source.

## The characters

A principal's name starts with a letter or a digit, and may go on with any of `._@-`. That is all of `useradd`'s punctuation, so no separator is free.

| Option | Why not |
|---|---|
| Reserve a form such as `alice.1` | A principal may have that name already, and stored data must open whole |
| `alice.1$` | `useradd` takes a final `$`, but it needs quoting in every script |
| `_alice.1` everywhere | As we know NX-OS, a name must start with a letter or a digit. It would also change names that work |
| **`_alice.1` on Linux alone** | Chosen. No principal starts with `_` |

## The length

| Option | Why not |
|---|---|
| Numbers in base 36 | A restore's number still takes 8 characters |
| Smaller blocks of numbers | It ties the names to the hand-over's design, and a restored shard cannot know which small numbers it has used |
| **Abbreviate the principal** | Chosen. Any name fits with any number of up to 15 digits, and no state machine changes |

The abbreviation is the start of the name and 11 letters of its hash, which hold 51 bits. Letters, because the number's digits follow with no separator.
Among 8,200 principals the chance that two share a tag is about 1 in 100 million, and they would have to share the start too. Such a name would then be read as nobody's.
A server makes its index of tags only when an abbreviated name arrives.

## Shells that are open under an old name

Lines are kept by principal and number, and every spelling is read everywhere. So `alice+1` and `_alice.1` are one line, and nothing is migrated. Two places
depend on the text. A RADIUS Disconnect-Request must repeat it, so a NAK is followed by the older spelling. And the shard refuses a line whose user looks numbered,
since that comes from a server at level 1. At level 2 that test has to stay as 0.2.0 had it, or the members of a mixed group would disagree.

These options were weighed and not built. The choice is in 80a03a8.
