# A recorded round after the last fix

A model tester recorded clients' requests under load and faults at commit 0c7f165b (0.6.0, level 6), and checked them with the earlier testers' checker, unchanged.
**It found no wrong permit, second use, changed answer or lost record.** It counted 2,531 denials, delays and the like. Those that were traced are stated limits or known issues.

## The round

Seed 960401 ran for 418 s, with 96,712 requests. Its eight CPUs were 47% busy at the median, and over 90% for 4 s. The recorder never stalled.

The recorder counted 37 faults, beside wrong clocks. There were 11 cuts, 4 pauses of servers, 2 servers that ran in bursts, and a restart of a cut region's servers from replayed and deleted snapshots.
Leaders were killed 5 times, paused 4 times and isolated once. A machine and a shard's majority were killed, and a region was drained and brought back.
Twice a region lost its members during large changes, and was then cut off.

## Safety

| Promise | Cases | Violations |
|---|--:|--:|
| P1: a token logs in once, for its own user and device | 263 | 0 |
| P2: a resend's answer never changes | 3,507 | 0 |
| P3: a code signs in once | 270 | 0 |
| P4: no code signs in inside a cut | 32 | 0 |
| P5: a saved lock is never lost | 10,181 | 0 |
| P5: what is revoked, locked or expired gets no sign-in, token or login | 1,383 | 0 |
| P6: no permit after a revocation's deadline | 19,768 | 0 |
| P6: none on a connection held across a pause | 388 | 0 |
| P6: none in a region that was late with a large change | 650 | 0 |
| No permit after a logout, close, removal or loss of a role, against policy, or with no login | 5,220 | 0 |
| P8: a change applies whole and once, and is refused in a cut | 13,194 | 0 |
| P9: no restart lifts a mark | 4,040 | 0 |
| P11: the cluster recovers from each fault | 37 | 0 |
| P13: the audit log has each acknowledged record | 21,481 | 0 |
| P15: a local lock binds, and is saved once | 2,083 | 0 |
| A retired name takes no login, and returns only by a close | 1,239 | 0 |
| Statuses, errors, lists of open and revoked shells, and disconnects are right | 45,158 | 0 |

## Denials and delays

No fault excuses a violation here, so a request to a dead server counts. One request can count under several rules.

| Promise | Cases | Violations |
|---|--:|--:|
| P2: a resend gets an answer | 3,208 | 289 |
| P6: an owed denial comes within 3 s | 26,469 | 292 |
| P7: a good command in a cut region is not denied | 786 | 20 |
| P7: a good login is not refused | 3,560 | 0 |
| P7, P11: a good sign-in, mint, change, local lock or close succeeds | 10,235 | 412 |
| P11: a good command is not denied | 23,225 | 972 |
| P12: a good login or command is decided within 2 s | 26,719 | 501 |
| Good shells stay good and listed through others' marks, pauses and edits | 4,648 | 42 |
| Stand-ins and drains work, and keep shells | 1,732 | 3 |

Of the 992 good commands that were denied:

- 651 were for a shell whose region was across a cut.
- 276 came while a region's shard had no working majority, or within 2 s of its members' restart (P7, P11). Each group began and ended with its fault.
- 26 were in a late region that had been cut off, and that doubted their principal or device. This is a known issue.
- 25 were on three IOS shells under a plain name. Each user had also logged in to that box over RADIUS, and then had another credential revoked. logins.md states this limit.
- 14 were at a server that was paused, or ran in bursts. This is a known issue.

Of the 292 owed denials that were late or missing, 289 were at a server that was dead or stopped. Three took 3.8 to 4.1 s at a server that ran for 30 ms in each second, which is a known issue.
Nine resends got an error after their devices were removed, also a known issue. One of them was the only violation with no fault near.

## Planted lies

The checker caught 58 of 60 as the script scores them, so **the script exited 2**. Both misses were traced.

- One lie turned a refused sign-in into a second use of its code. Replayed alone, it broke three safety rules, but P3's report named the later, real sign-in. The script looks only at the planted one.
- One lie delayed a good command's answer by 3.2 s, past the sending of its shell's revocation. The checker does not judge such a command, so this lie did pass.

## Not traced, and not run

- The violations across a cut or at a dead or stopped server were only grouped. So were the failed sign-ins, mints, changes and local locks, the slow logins and commands, and the other unanswered resends.
- Three changes got `409 conflict` during a pause or bursts, and one close got it just after a cut. They were not traced.
- The checker does not judge 11,878 commands that fell between a mark and its deadline, under a retired name, or near an expiry. Nor does it judge 74 checks of locks in a late region's list.
- The earlier known issue, a login under a retired name in a late region, did not show. That does not show that it is gone.
- This was one seed. It had no restore, override, upgrade, loss of a region's power, overload (P14), approval or grant by address. No cut reached P7's ceiling, and P10's rule for a flood after a heal had no cases.
