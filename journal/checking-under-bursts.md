# The record of clients' requests, under bursts and lost majorities

A model tester who wrote none of the system ran these rounds with `faults/checker`. This is its report, but for the list of each round.

```text
Record and check on real processes, by a model tester.
Commits: 70136853, 910add36, and last d7dad5c6. Upgrades start from 7e2e881.
Each round: a --brief lab of 18 to 27 processes on 4 CPUs, files in memory, a fresh seed, about 150 requests a second in lulls and bursts.
The checker is faults/checker with additions (bursts.py, new plans, commands on uncached lines). It is not a new one.

== THE PROMISES, AND WHETHER THEY WERE JUDGED
B1/P1 a token redeems once; B2/B9/P2 a resend gets the same answer; B3/P3 a code's step signs in once; B4/P4 no code without a majority;
B5/P5 a saved revocation lasts; B6/P6 denial in 2 s, or 10 s after a heal; B7/P7 a cut region serves until the ceiling (15 s here), then refuses;
B8/P8 a change in a cut fails visibly and wholly; B10/P9 no restart lifts a mark (2 servers, not 300); B11/P10 a heal of 20,000 marks stalls nothing
(cuts of under a minute); P11 faults cost time, never an answer; P12 one bad member denies nothing; P13 records outlive a machine; P15 local locks: all judged.
Also judged in part: CORE-1,2,4,7; SHELL-2,3,4,5,7,8,11; DEV-1,4; POL-1,2,5; API-1; AUD-1,3,4,5; OPS-3,4,5,13.
NOT judged: P14, CORE-3,5,6,8, SHELL-9,10, CLI-*, SEC-*, the other DEV, POL, API, AUD and OPS rows, wrong clocks, overrides, vouch, real disks.

== REVIEW OF THE CHECKER
- Lies on a mixed round: check.py caught 21 of 21 (2 more had no case), second.py 12 of 12. None is tried on stories.py.
- second.py took expired sleepers and refusals past the ceiling for violations in "short" rounds. Corrected, and cuts+short judged again.
- It excuses every failure at a server that is itself faulted. They are counted below.
- I added excuses: P4, P8 and OPS-13 are not judged while a cut passes blips of traffic; requests to a frozen region, or a shard with no majority, are "~";
  and lateness at a stuttering server is "~", with its own line in the totals.

== THE VIOLATIONS, READ ONE BY ONE
1. New (SHELL-3): denial-late-start-never-gets-its-rights-back.py and denial-late-stop-of-a-reused-task-id-never-empties-a-line.py. 0.3.0 has both.
2. mixed 200654869: 2 permits for revoked shells, about 2.8 s after "saved" or less, and 10 statuses that lacked a due mark. East was cut and central's directory member
   dead, so west held 6 s leases. The majority returned, and west-server-0 was isolated at that moment. That is inside P6's 10 s after a region regains a
   majority (excuses.md), which check.py does not allow for. West's own links were never cut, so a strict reading of the brief's 2 s is broken. Seen once.
3. restorestorm 1031377835: west went back to copies of its disks. 419 commands (check.py) of shells opened after the copy were denied, and sleepers were barred;
   3 resends were refused; lines did not empty. These are the stated costs of lost state. No token worked twice, and no revoked shell ran.
4. quorum 822436382 (2 shards on 4 CPUs, 99% busy): 11 good commands failed in the first 12 s, with no fault. A starved machine; the known P14 issue.
5. A paused server denied good commands when it woke just before 3 or 5 s. P11 states that limit.
6. A server that runs for 1 to 3% of the time, in bursts, denies good commands as "overloaded", and is late with owed denials, on a machine with idle CPUs.
   The README names only a machine whose CPUs are all taken, and P12 names no such limit. No script. A stuttering store or directory member denied none.
7. Calm writes: "conflict" between concurrent changes, and one change with no answer in 9 s at a round trip of 300 ms (not traced).
8. Stories: good shells denied, and revoked ones permitted (2 NX-OS stories, 24 commands), where a further session's start was lost or late. Those that I read fit
   the README's known issues, or level 3's, but for item 1 and this lead: after a box's restart record, a late stop from before the restart ended a newer NX-OS
   login whose start was lost (blips 813984348, story-283). I did not read every denied story.

== TOTALS
29 rounds, 929906 requests, 424 faults.
Good commands (second.py): {'permitted': 387382, 'denied': 421, 'error': 5}
At a faulted server or home, across a cut or near the ceiling: {'permitted': 33249, 'late': 515, 'denied': 1931, 'unanswered': 4926, 'error': 585}
Owed denials at a stuttering server: 783, of which 85 took over 3 s or got no answer.

```

| Promise | Cases | Violations |
|---|---|---|
| A token redeems once | 3,704 | 0 |
| A resend gets the same answer | 19,397 | 3, in the restored region of item 3 |
| A code signs in once | 483 | 0 |
| No code or change in a cut | 684 | 0 |
| A revoked shell is denied on time | 25,821 | 2, which are item 2 |
| It is still denied 30 s later | 6,308 | 0 |
| Denied under a local lock | 6,438 | 0 |
| Denied after a restore of the directory | 12,350 | 0 |
| Commands beside one bad member | 72,835 | 0 |
| Audit records kept | 289,832 | 0 |

The first bug of item 1 has since been narrowed, and the rest of that item and item 6 are known issues.
