# Login names, tried from outside

Login names replaced the count of shells. This check was made from the design and the manual, with clients that share no code with the broker.
It asked three things. Can a revoked shell run again? Can a token work twice? Is good work denied beyond what the manual says?
It found one way to revive a revoked shell, and four smaller faults. All judgements here are model-labelled.

## Random stories

A story has two jobs with two keys each, two boxes of one platform, one remote address and up to 45 steps. Between 24 and 40 stories ran at once,
on a `--brief` lab of three regions with two servers each, `--wan-rtt 80ms` and four CPUs. Each request goes to a random server, mostly of the device's region.
After each step, up to eight of the story's shells run a command. One step in six tries to log in again under an earlier shell's name, a revoked one if there is any.

| What was played | Count |
|---|---|
| Stories | 308: IOS 88, Linux 67, NX-OS 37, IOS XR 36, Junos 31, SR OS 30, EOS 19. A quarter also used RADIUS |
| Revocations | 1,132: tokens, sign-ins, keys, removed keys, principals, devices, and groups of both |
| Locks with their unlocks; local locks with theirs; logouts | 88; 101; 152 |
| Attempts to close names, after ending the shells that the admin vouches for | 403 |
| Renames, moves, new addresses, swaps of records and of boxes, removals, changes between host and network | 734 |
| Accounting records: sent, lost, late, repeated. Half had a wrong time | 2,377; 1,203; 1,170; 1,188 |
| Faults, one at a time | 13: three cuts, one growth, three kills, three pauses, three wiped members |

| Promise | Cases | Broken |
|---|---|---|
| A revoked shell is denied (P6) | 18,750 requests | 0 |
| A shell under a retired standing name is denied | 1,682 | 0 |
| A logout is final under a sign-in name and on IOS | 695 | 8, in one story: find 4 |
| A spent token is refused, under any name (P1) | 885 | 0 |
| A revoked token is refused | 48 | 0 |
| A good login is taken | 4,238 | 5: find 5 |
| A good command is permitted | 31,677 | 0 |

The last two rows leave out 92 commands and 5 logins that were sent across a cut, and 113 and 14 that got silence while a server was killed or paused.
Two mints lost their TLS connection after a server's restart. They were not traced.

## Single cases

These held, once each unless a number is given:

- 30 tokens raced on six servers under two names, and each passed once.
- A resend, and a late first copy, gave a revoked IOS port no rights, even after a close of its line.
- Other spellings of a name meant the same line, before and after a revocation. NX-OS got the standing name at the 17th sign-in.
- A revocation after a logout was final, as was one of a token from before the horizon. Revoked shells stayed dead past the time for which marks are kept.
- A server's kept yes ended with its login's lifetime.
- In a cut, a local lock denied four kinds of shell, and no name could be closed. After the heal, twelve locked or revoked shells were denied on all six servers.
- A disconnect ended the revoked one of two RADIUS sessions.
- `logins`, `logins close`, `lock`, `unlock`, `revoke`, `get`, `access` and `policy explain` took tagged names.

## Finds

| # | What happened | Outcome |
|---|---|---|
| 1 | Everything was lost and restored twice from one backup, within one minute. Three shells that were revoked between the restores ran beside the next login | Fixed. See below |
| 2 | `logins close --user` hid an unstoppable shell under a tagged name, for which nobody had vouched. `close --era` did so too, on a cluster that was never restored, and no disconnect came afterwards | Fixed, and shown again on a lab |
| 3 | A closed line ran a command 40 s later, on a server that had kept its yes. The server asked its shard only after it had answered | Fixed: an old yes is checked first. Not tried again from outside |
| 4 | A logged-out IOS shell ran again after two records swapped addresses, on the same user's live login from the other box | Not fixed. Two boxes that swap addresses look the same, so it is in the manual's limits |
| 5 | A `linux` host had used only RADIUS, and turned to TACACS+. The mint offered a retired plain name, which the look-up and the login both refused | Not fixed. The manual gives the way out, which is one login under `standing_user` |

Some messages misled too. `logins close --user` said "Brought back" of a name that was not retired, and of one that the era still kept retired.
Its dry run showed none of the rows that the close would take off the list.

## Two restores in one era

A standing name's tag is a hash of an index, so names are safe only while no index is used twice. A restore takes its era from the clock's minute, or from 2029 its quarter hour.
With no survivor to tell it of an earlier restore, it began at the same index, and the same tag was current again.
The stories could not find this. It came from asking what the argument for safety assumes.

| Option | Judgement |
|---|---|
| `restore` waits until its era has passed | Not built. It adds up to a minute to an outage, and later up to 15 |
| A random part in the tag | Not built. Sign-ins from after the first restore would still lie above the second's horizon |
| Begin at an index that the second within the era gives | Chosen. Each second has 65,536 indexes, and at most 5.5% of an era goes unused. It starts with level 5 |

The new case in `LostDirectoryTest` requires that both restores get the same era. It fails in all four worlds without the fix, and passes with it.
The lab's script passed afterwards too, but its restores fell in different minutes, so that shows only that restores still work.
Overrides had the same fault. [One era twice](one-era-twice.md) has the fix that replaced this one.

## What this does not show

- The stories ran at commit 86ab4410, before these fixes, for six minutes in all. No bug was planted to test their checker.
- The checker gives no verdict on a good shell after most edits of its own record, or on one that was opened while a server lagged. Nor does it on IOS, once a mark follows an edit or a RADIUS login.
- It does not check listings. The upgrade, a shard's memory budget, shards restored from disk copies and two faults at once were not tried.
