# An outside check of 0.7.0's later redesigns and features

A model tester who had written none of them used the manual, real packets and the recorder that checked 0.6.0. No fault excuses a violation.
**Every round had four CPUs, at 92 to 100% busy, and no start-up caches.** So they say nothing about waits, and their denials need a run on quiet CPUs.

## Load under faults

| Round | Build | Seed | Faults | Beside it | Requests |
|---|---|--:|---|---|--:|
| A | ab30d938 | 73101 | 10 cuts, hung and paused members, a restart storm, a heal of 20,000 marks, two lost leaders | A second lab and a compiler | 65,336 |
| B | ab30d938 | 73102 | Shard leaders killed, paused, hung, wiped and stopped; a directory leader and a machine killed; servers starved and paused | A build, at times | 73,778 |
| C | fd7e9661 | 73101 | Four dead leaders and a paused one, a cut with a restart storm, a heal of 20,000 marks | Nothing | 38,722 |
| D | fd7e9661 | 73101 | That cut alone | The same round on 0.6.0 | 32,474 |

| Rule, in A to C | Cases | Violations |
|---|--:|--:|
| A token redeems at most once | 1,720 | 0 |
| A resend gets the same answer | 5,531 | 0 |
| No permit for a revoked shell 2 s after "saved"; after a restart | 27,183; 721 | 0 |
| **No permit for a revoked shell 10 s after a heal** | 1,213 | **18**, all in A |
| No permit under a local lock | 4,366 | 0 |
| A saved lock is listed | 8,005 | 0, and **46 of 951 in D** |
| Each acknowledged record is in the log at the end | 40,003 | 0 |

### Revoked shells ran for 12 s after a heal

In A, nine revoked shells got 18 permits from 10.3 to 12.3 s after a cut of 64 s had healed. P6 allows 10.

1. Throughout the cut, the witness's leader dialled about 18 connections a second. The lab's relay holds those until the heal, and they then all shook hands at once.
2. The witness reached the far directory members only after 4.8 to 6.4 s, and the directory lost its leader meanwhile.
3. Until then it went on giving a cut's leases, which last 6 s. Servers said `cut` until 12.2 s, and `unsure` at 13.

Steps 1 and 2 are in the logs. That the last lease explains the rest is by its timing and by reading. P6's sum leaves 4 s for reconnecting, and nothing enforces that.

**It was seen once.** C had no such permit. D gave each release the other's lab as a load, and neither had one: 0 of 330 for this release, and 0 of 550 for 0.6.0. Both dialled as often, and the sum is the same in both. So the cause is probably old, but 0.6.0 was not seen to fail.
In D, west was `current` again after 10 s on 0.6.0 and after 19 s on this release. Only 0.6.0 had its start-up caches, and the two heals came 27 s apart, so that is a lead and no comparison.

Not built: rounds need only one lane to each of two members. If every other far peer and lane waited until something in its region had answered, a heal would bring about a ninth of the handshakes, and nothing that P6 counts would be later.

### Two listings lacked locks

In D, 15 s after the heal, one server's two listings each lacked the same 23 pairs of locks. It had them all 8 s later. Its status was `unsure`, which fits a view that was overdue.
Such a listing should say so in `missing`. The recorder does not keep that field, so **whether these did is not known**. The rounds with hung and paused members, which had found [known issue 57](bugs/n-a-list-of-locks-in-a-catch-up.md), were clean.

### Good requests that failed

Most were for a region across a cut, or at a server that was down. These were not:

- When a shard's leader was killed, good commands were denied after 1.8 s: 27 in B and 2 in C. P12 allows none.
- In C, east had no lease for a moment while west was cut off and 20,000 marks were being saved, and denied 8 commands.
- In A, 9 commands were denied with no fault near them, and more beside faults elsewhere.

In C, five permits came over 2 s after a mark that was saved just after the heal. P6 allows that, since it counts 10 s from the heal.

## The new features

| Feature | Tried | Result |
|---|---|---|
| Emergency access | `faults/permit-emergency-access-beyond-its-limits.py`: replays, locks, five platforms, two losses of power, extensions, the heal and a second cut | Every check held. `whoami` listed rights that the sign-in lacked. Not tried: RADIUS, hardware keys, alerts |
| The audit log's files and proof | `faults/loss-audit-records-under-faults.py`: a server and a member each crashed, destroyed, hung, destroyed after a hang, and filled | All 288,168 acknowledged records were found once, as sent, and on two members. `verify` raised no false alarm, and found one changed bit. About 13,000 records of three crashed runs stay unsigned. Not tried: `--checkpoints`, and forgery in all copies |
| Import from tac_plus | 13,596 requests to a real tac_plus and to a lab, with 48 odd patterns and 22 users | **496 were permitted that tac_plus denied.** Each lacked the final `<cr>`, had the whole line in `cmd`, had odd spaces or had a letter outside ASCII. Denies now hold under the first two forms, which was not tried again from outside |
| Services | 63 checks of addresses, names, rotation, revocation and expiry, over TACACS+ and RADIUS | All held. Not tried: Linux, locks, and adding a removed service again |
| `--against` and `revert` | One narrowed role | It predicted 7 of 7 denials. The export was the same after the revert, and a revoked password stayed revoked |

The features' checks ran on the builds of their first hour, and no round ran on the release's last commit.

## The drill's checker

Most of its own tests had gone by the rules of level 4, since a scripted session had no standing name unless it asked for one. With those rules removed, all but eight passed under the rules in use. Those eight were about counting shells.
Seven went, with one more of that kind that passed by chance, and one now waits for the login's expiry. So did three cases of a load across the commit of level 5, which makes eleven deleted.
