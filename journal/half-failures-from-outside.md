# Shells and half failures, checked from outside

**Problem.** The [independent check](checking-from-outside.md) passed 2775af4, although a revoked shell could run again there, and one
slow member could stop a region. Its excuses and its load had been fitted to the product as it was.

| What hid the faults | What replaced it |
|---|---|
| No login expired under load, and every record arrived once and in order | Logins last 40 to 60 s, and some are revoked after that. Three shells in ten have a record lost, repeated or reordered |
| A lost store member excused any failure for 5 s | It excuses no denial, and holds up other requests for 2 s. The 5 s remain only beside a second fault |
| There were no slow disks, isolation or starvation | The lanes deal them, and a run opens with some that stand alone |
| Silence on a revoked command was no case of P6 | It is a permit, and so is an answer after 2 s |
| A region's deadline waited for its own directory majority | It also starts at a heal to any region that has the mark |
| Any refusal near the ceiling was excused | A token that was minted at the heal must work at its home |

The model that made these changes wrote no product code. It worked from the design, the docs and a description of the new shells. It read the
product's refusal messages and the lab's options, and later read the code for shells to trace the one fault below.

## Random sequences

The load gives each login a line of its own, so that its checker needs no model of lines. That is also why it cannot see most faults of
shared lines. There were two ways to test those.

| Option | Verdict |
|---|---|
| Model the count in the checker, and compare answers | Rejected. It would copy the product's reading of the design, and so share its mistakes |
| Play the device, know which shells are really open, and require only what a user can see | Chosen. It needs five rules and no count |

On 2775af4, seed 1 let a revoked shell run in 10 of its 42 sequences, and refused a fresh login in 19. On the new shells, 19 of 20 seeds
passed, and none of the 840 sequences had a wrong permit or a refused login.

Seed 101 found a fault that errs toward a numbered name. On Linux, a device's restart record ended no shell. Linux takes any service for a
shell's, so the record was read as a shell's start. 9b8f287 fixed it, and that seed now passes.

At 1269dc5, four more seeds were run. Seed 203 found another fault in the safe direction. A shell's stop had come and its start was late when an admin closed the line. The next login there
was revoked and stopped, and the late start then arrived. The line kept one shell, and so its bar, until it was closed again. We did not trace it.

## On separate machines

"The first set" of faults is the half failures in the table further down, and "the second" the regions' faults.
`independent-check/README.md` has the method. These are all the runs up to 0.2.0, which asked for 360 logins a second.

| Commit | Faults | Logins a second | Result |
|---|---|---|---|
| 2775af4 | A leader's slow disk; a leader and a server cut off | 80 | 1,717 of 5,568 good commands denied beside one bad member. The load died part of the way through |
| 2775af4 | A heal to one region; a heal after the ceiling; a region's power loss | 234 | East went on permitting revoked logins until the full heal. 1,564 permits broke P6 in connected regions too, and 302 logins joined a revoked line. Half of the load died. The cut-short snapshots did not recur |
| 09a1dcb, with P12 but the old shells | The first set, and hung disks | 295 | None of 54,647 good commands denied. The old shells broke P6 1,856 times |
| a8c9b8e, with the new shells | The second set | 350 | Only the heal to one region failed, with 7,201 late permits. Its fix had not landed |
| Shortly after b4f91f2 | The second set | 353 | No violation |
| ea2f05a | 33 random faults | 370 | No violation |
| cfc2a27 | The second set, and a power loss during a cut | 345 | No violation |
| cfc2a27 | The first set; a server's and a member's machines destroyed | 369 | No violation, and all 234,637 acknowledged records were found |
| 1269dc5 | The second set, and a power loss during a cut | 258 | **Failed**: 101 answers after 2 s, the longest 2.8 s |
| 1269dc5 | The first set; a server's machine destroyed | 287 | **Failed**: 111 answers after 2 s, the longest 3.8 s. Most came in the same 4 s, from every region |
| 1269dc5 | The 33 random faults again | 232 | **Failed**: 79 answers after 2 s, the longest 3.0 s, and 3 mints held up for 2.07 s at most |
| 61d6617 | Both sets in 240 s, from another load machine that lost at most 14% of its CPUs | 346 | No violation. The longest answer took 1.73 s |

None of the three failed runs had a wrong yes or a wrong no. All three were asked for 360 logins a second and fell short. Samples
showed the host withholding 20 to 50% of the load machine's CPUs, and once half of a server's. We replaced that machine before the third run, and
the new one fared no better. We infer that the waits were the load's own, but a wait cannot be split between a client and a server
afterwards. Before the last run we measured the load machine first, and we changed no limit.

| Faults | What was done |
|---|---|
| Half failures | A store leader cut off from the servers, one way and both; a leader's disk capped at 20 operations a second; a store's and the directory's leader with a hung disk; a server cut off from the cluster; machines destroyed and replaced |
| Regions | A heal to one region whose directory member waits below its floor; a heal after the ceiling; a region's power loss; another during a cut, followed by `latchkey vouch` |
| Random | 33 overlapping kills, pauses, power losses, slow disks, cuts and isolations in 300 s |

Each cell gives the cases, with the violations in bold. A dash means that the run's faults gave no case.

| Run | A | B | C | D | E | F | G |
|---|--:|--:|--:|--:|--:|--:|--:|
| Faults | Half failures | Regions | Random | Half failures | Regions | Random | Both sets |
| Commit | cfc2a27 | cfc2a27 | ea2f05a | 1269dc5 | 1269dc5 | 1269dc5 | 61d6617 |
| Logins a second | 369 | 345 | 370 | 287 | 258 | 232 | 346 |
| P1 | 4,954 | 4,575 | 5,389 | 3,048 | 3,444 | 3,227 | 3,506 |
| P2 | 9,008 | 6,110 | 9,434 | 5,547 | 4,614 | 5,634 | 5,174 |
| P3 | 411 | 345 | 434 | 325 | 348 | 408 | 278 |
| P4 | - | 338 | 74 | - | 321 | 73 | 209 |
| P5 | - | 29,547 | 39,149 | - | 24,272 **(4)** | 24,391 **(2)** | 20,165 |
| P6 | 119,161 | 74,515 | 112,457 | 78,031 **(7)** | 59,339 **(6)** | 66,908 **(11)** | 68,668 |
| P7 | - | 114,637 | 28,575 | - | 81,941 | 13,819 | 55,031 |
| P8 | 1,777 | 2,867 | 1,657 | 1,080 | 2,206 | 1,661 | 1,860 |
| P9 | 2,599 | 8,961 | 6,452 | 1,518 | 6,355 **(3)** | 4,004 | 3,481 |
| P10 | - | 15,351 | 14,676 | - | 11,865 | 6,578 | 11,568 |
| P11 | 135,062 | 33,277 | 199,764 | 53,658 | 24,105 | 128,898 | 69,848 |
| P12 | 120,930 | 152,552 | 220,017 | 66,153 | 131,150 | 130,670 **(3)** | 129,413 |
| Records kept (A1) | 234,637 | 210,143 | 249,419 | 150,422 | 157,724 | 151,446 | 161,189 |
| Answered in 2 s (D3) | 616,087 | 605,916 | 679,997 | 394,161 **(111)** | 433,002 **(101)** | 405,342 **(79)** | 432,516 |
| Served (S1) | 911,112 | 831,052 | 966,920 | 586,081 | 624,569 | 588,821 | 630,975 |
| Bars and names (M5, M6) | 12,960 | 7,856 | 12,741 | 7,570 | 5,698 | 7,193 | 6,397 |
| Expiry (T2) | 47,623 | 44,861 | 54,075 | 29,111 | 33,634 | 31,736 | 29,765 |
| The other rules | 1,405,693 | 1,327,686 | 1,497,976 | 901,661 | 983,590 | 909,393 | 981,527 |

Run G had the half failures and the regions' faults in 240 s, without the hung directory disk or a destroyed machine. In it, one bad
member held up a login for at most 0.75 s. The last permit came 0.81 s after "saved", or 1.4 s after a heal.

### Two runs after 0.2.0

These runs used 19 virtual machines: 2 cores for each member, 4 for each of the six servers, and 8 for the load. Their speeds differ by up to
a factor of two. The regions were 40, 60 and 80 ms apart. There were 1,800 devices, logins lasted 60 s, and the ceiling was 45 s. Each run was
given a new cluster and asked for 200 sessions a second for 580 s.

The faults overlapped: cuts of regions and links, one of them past the ceiling; kills, reboots, pauses, isolations and a slow disk; wipes and rollbacks; and deleted, replayed
or damaged snapshots. Then one region lost its power. Last, a server's machine and a store member's were destroyed and replaced. The seed chose the victims. Each cell gives the cases, with the violations in bold.

| Commit, seed | fffccb2, 477997 | 0166927, 941197 |
|---|--:|--:|
| Faults, counted for each process | 86 | 82 |
| P1 | 8,316 | 8,595 |
| P2 | 13,669 | 14,375 |
| P3 | 1,360 | 1,353 |
| P4 | 330 | 291 |
| P5 | 65,815 | 71,925 |
| P6 | 176,774 | 186,606 |
| P7 | 27,566 | 28,532 |
| P8 | 3,007 | 3,032 |
| P9 | 68,687 | 74,122 |
| P10 | 11,994 | 9,555 |
| P11 | 264,178 | 192,760 |
| P12 | 174,861 | 128,446 |
| Accounting records kept (A1) | 216,505 | 223,235 |
| Other records kept (P13) | 339,330 | 349,379 **(1)** |
| Answered in 2 s (D3) | 670,513 | 698,109 |
| Served (S1) | 873,128 | 898,354 |

The first run passed. **The second failed**, on one record of a job's logout. The record was kept, but the log had [masked](../docs/audit.md#secrets-and-users-text) part of its random request id as if that were a token, so the check
could not find it. 6d192d7 fixed that. No other rule had a violation. In the second run, the last permit came 1.47 s after "saved", or 2.27 s after a heal.

### With a growing region

**Commit 36d2a8c passed with seed 168420.** Among 1,443,011 calls, every rule had cases and none had a violation.

The run used 19 virtual machines: 2 cores for each of nine store machines, 4 for each of the three directory members and six servers, and 8 for the load.
Their speeds may differ by up to a factor of two. The regions were 40, 80 and 150 ms apart. There were 1,800 devices, logins lasted 60 s, the ceiling was 45 s,
and servers took a snapshot every 2 s. The load asked for 200 sessions a second for 545 s.

The seed chose the victims of 64 faults, many of which overlapped. After two minutes, one region grew from one shard to two, on the same three machines.

| Faults | How many |
|---|---|
| The network | 3 cuts of a region, one of them past the ceiling; 2 cuts of a link, one of them one way; 3 isolated machines |
| Processes | 10 kills, 3 reboots and 11 pauses |
| Members' disks | 7 wipes, 3 rollbacks and 4 slow disks |
| Servers' snapshots | 2 deleted, 4 replayed and 4 damaged |
| Machines | 6 single power losses, then a whole region's. Last, a server's machine was destroyed and replaced |

| Rule | Cases | Violations | Rule | Cases | Violations | Rule | Cases | Violations |
|---|--:|--:|---|--:|--:|---|--:|--:|
| P1 | 8,189 | 0 | P9 | 53,788 | 0 | D4 | 1,443,011 | 0 |
| P2 | 13,603 | 0 | P10 | 12,539 | 0 | F1 | 16,669 | 0 |
| P3 | 1,253 | 0 | P11a | 188,749 | 0 | F2 | 17,070 | 0 |
| P4 | 296 | 0 | P11b | 59 | 0 | M1 | 8,927 | 0 |
| P5 | 75,590 | 0 | P12a | 112,326 | 0 | M2 | 2,665 | 0 |
| P6a | 140,461 | 0 | P12b | 53,014 | 0 | M3 | 11,302 | 0 |
| P6b | 35,760 | 0 | P12c | 631 | 0 | M4 | 7,327 | 0 |
| P7a | 28,864 | 0 | P13 | 325,220 | 0 | M5 | 2,219 | 0 |
| P7b | 2,101 | 0 | A1 | 211,043 | 0 | M6 | 14,696 | 0 |
| P7c | 671 | 0 | C1 | 1,432 | 0 | S1 | 903,434 | 0 |
| P8a | 529 | 0 | D1 | 78,568 | 0 | T1 | 1,728 | 0 |
| P8b | 451 | 0 | D2 | 10,395 | 0 | T2 | 95,576 | 0 |
| P8c | 1,944 | 0 | D3 | 724,949 | 0 | | | |

The last permit came 0.99 s after "saved", or 2.45 s after a heal. One bad member held up a login for at most 0.82 s, and the slowest answer to a command took 1.90 s.
Another 39,518 rightful requests went unserved under one of the excuses.

It was the only full run, and no rule was changed for it.
A trial of 45 s at a8133cd, with seed 1, 7 faults and a growth, tested the set-up first. It had no violation in 115,178 calls, but was too short to give every rule a case.

- The faults were drawn beforehand, so none could wait until its group was whole. A member that had lost its disk was given 20 s without a cut before its group's next kill, pause or disk fault.
- The checker was told of the added shard from the start, and a fault on a machine named both members there. The move of 23 steps took 10 s. It began as a directory member came back from a power loss.
- The machines' faults were widened by 0.15 s for the clocks, and the processes' by 0.02 s after correcting for each clock's offset.
- The load's machine was 57% busy. The grown region's store machines were 45 to 58% busy, and each was full for 9 to 26 s of the run.
- Two servers logged that they could not keep audit records while they were isolated, and one lacked 3 or 4 records just after two of its restarts. No success or acknowledged record was missing.
- No member's machine was destroyed this time, and no process was starved.

## Wrong guesses, all in the check

- The load ran out of threads at 360 sessions a second. We first blamed the sessions that linger. The cause was the lock around the
  record's file, for which thousands of threads queued. Each entry is now one unlocked append.
- The runs at a8c9b8e and just after b4f91f2 also cut a region's power during another's cut, and the directory came back with no operator. The
  simulated power loss had kept `/dev/shm`, and so the promise records. A real one does not. The machines now empty it when they start again.
- The restore scenario expected the restored region to serve. It is `stale` until a round confirms it, as the docs say.
- That scenario also timed the denial from the start of `lab heal`, which once took 12 s on a busy host. It now counts from the command's end.
- An edit got `conflict` after one rival. The API now says so of a request that was held up, and the check allows it if the answer took over 0.3 s.

## Four CPUs

With five labs at once, four CPUs missed deadlines everywhere. We would not widen a limit or add an excuse for that, so the work had to shrink.
These ran on virtual machines with four cores, each 1.5 to 2 times slower than the development machine's.

| Tried | Result |
|---|---|
| The run under faults alone, then four labs of scenarios together | Both failed. The first had 70 late answers, and dealt only 3 faults, since each lab command took seconds |
| One lab at a time | Every scenario passed |
| The run under faults with lighter JVM flags and a third of the load | Failed on both machines, with 10 and 22 late answers and the CPUs 95% busy |
| Also one flood, one bulk change, and one process at fault at a time | Passed on four of five. The fifth failed 3 requests while the flood was being saved. An 8-core machine with two labs had one answer at 2.03 s |
| Also saving the flood one batch at a time, after a longer warm-up | Passed on four of four, one of them with 8 cores. It passed again at 1269dc5 |

A machine with 12 CPUs or more keeps the full load. The price on four is 14 minutes.
