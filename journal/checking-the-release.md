# Checking the release against every promise

A model tester checked commit 0abf84c8 (0.4.0) on real processes. In 221,634 requests beside 95 faults, nothing saved was lost, no token or code worked twice, and no revoked shell got a permit after its deadline.
There were 21 violations from seven causes, and 65 good commands that were permitted late. One denial, and four permits for logged-out shells, were in no known issue.

## Method

Eight rounds of `faults/checker/round.py` (since removed) ran at once, with four CPUs each, fresh seeds, and their disks in memory. Each ran once, and all are here.
They had `SCALE=0.3 TIDES=1 STORIES=20 BOXES=600 SLEEPERS=100 TYPISTS=3`. `check.py`, `second.py` and `strict.py` judged the records, and the stories judged themselves.
The CPUs were 91 to 96% busy at the median, and the recorder stalled for over 1 s in every round. **So the run says more about right answers than about their times.**
`lies.py` planted 22 of its 23 lies in two rounds, and `second_lies.py` its 12 in one. All were caught. The lie on P12 had no case in those two.

| Round, seconds, sessions a second | Seed | Faults | Requests | Longest stall | Violations: `check.py`, stories | Good commands: in time, late | Excused ones that failed |
|---|---|--:|--:|--:|--:|--:|--:|
| `mixed 190 10` | 546649406 | 18 | 25,494 | 1.3 s | 0, 1 | 9,090, 0 | 389 |
| `cuts 190 10`, `LATE=1` | 245611117 | 6 | 27,581 | 1.1 s | 0, 10 | 9,996, 0 | 263 |
| `growrestore 200 8` | 114471222 | 11 | 35,865 | 2.6 s | 3, 0 | 7,960, 57 | 211 |
| `uprestore 200 8`, from 7e2e881 | 856768263 | 24 | 46,691 | 1.7 s | 4, 1 | 15,032, 5 | 704 |
| `mixed+short 190 10` | 900491930 | 20 | 23,751 | 1.2 s | 0, 0 | 1,616, 0 | 280 |
| `single 190 10`, `RTT=300ms QUIET=1` | 759900444 | 7 | 25,083 | 1.1 s | 0, 2 | 11,860, 0 | 119 |
| `growlost 200 8`, `BLIND=outside` | 551175103 | 6 | 22,893 | 1.2 s | 0, 0 | 4,914, 0 | 69 |
| `floodpower 100 10` | 271003348 | 3 | 14,276 | 1.8 s | 0, 0 | 4,253, 3 | 349 |

**`uprestore` did not finish.** The tester's time ran out in its last probe of revoked shells, after all its faults were mended. Its audit log was not read back, so P13 and the other rules that need the log are not judged across an upgrade.

## Cases and violations

| Promise | Cases | Violations | Promise | Cases | Violations |
|---|--:|--:|---|--:|--:|
| P1, a token redeems once | 13,022 | 0 | P9, no restart lifts a mark | 617 | 0 |
| P2, a resend's answer | 5,680 | 0 | P10, a heal of 20,000 marks | 989 | 0 |
| P3, a code signs in once | 275 | 0 | P11, a fault costs only time | 129,555 | 1 |
| P4, no code in a cut | 87 | 0 | P12, one bad member | 15,657 | 0 |
| P5, a saved mark lasts | 16,645 | 0 | P13, records are kept | 61,937 | 0 |
| P6, denial by the deadline | 72,477 | 0 | P14, overload | not judged | |
| P7, a cut region serves, then refuses | 39,516 | 0 | P15, local locks | 15,737 | 0 |
| P8, no change in a cut | 654 | 0 | A restore ends earlier credentials | 3,050 | 0 |
| A job's logout | 1,018 | 4 | Listings are true | 2,629 | 2 |

The brief's four promises are P1 to P8, and its three storms are P2, P9 and P10. The other rules of `check.py` had no violation, nor had those of `strict.py` that can fail a round. `second.py` found only the late commands.
In the stories, none of 7,989 commands of revoked shells was permitted, and 12 of 42,692 good ones were denied. One of 6,271 open shells was not listed, and one of 915 lines did not empty.

| Good commands (`second.py`) | Permitted in 2 s | Permitted late | Denied | ERROR | Unanswered |
|---|--:|--:|--:|--:|--:|
| Where service is promised | 64,721 | 65 | 0 | 0 | 0 |
| At a faulted server, across a cut, with no power, or near the ceiling | 7,170 | 10 | 538 | 152 | 1,684 |

That table leaves out the stories' 12 denials and the new one below. Every unanswered command met a closed port or connection at a server that was being killed or started.

## The violations

Each cause is read from the record and the code. None was repeated by a script. The first two have since been repeated in the simulation, and are known issues.

| Count | What happened | Verdict |
|--:|---|---|
| 3 | `growrestore`: a region had been cut off during a restore. Two seconds after the heal it minted a token for a sign-in of the new era, and took the login. The era arrived within a second. The exec was denied as `revoked`, and two listings said `revoked` | **New**, against P11. The token seems to count as the old era's. [Backups](../docs/backups.md#what-a-restore-ends) ends only earlier tokens. It errs toward denial |
| 4 | `uprestore`: a job's logged-out NX-OS shells got permits 6 to 9 s after the last live shell on their line had stopped. An exec there had been sent twice, past a server that was stopping | **In no known issue.** [Shells](../docs/internals/shells.md) says that such an exec can pass later logins' rights on, and that the cure is a guess. The changelog of 0.3.0 calls it fixed. The shard's leader ran 0.3.0 at level 3, but `RightsGuess.startedBy` is the same in 0.4.0 |
| 9 | `cuts`, two NX-OS stories: a further session's start was late, and the line's other shell stopped. One stayed barred after its start came, since its user had a mark | Known issue: a further session's start is late or lost |
| 2 | `single`, NX-OS: the same, but the late start was the first session's | The same known issue |
| 1 | `cuts`, EOS with no clock: the late stop of a logged-out shell, whose start had not come, ended a new login's rights | Known issue: a stop ends a newer shell's rights |
| 1 | `mixed`, NX-OS: a start was lost, a second session came and went, and the first shell was not listed | Known issue: a start record is lost on NX-OS. The stories excuse it as `~late start` |
| 1 | `uprestore`, Junos, at level 3: sessions began seconds apart, their records were late, and the line stayed listed | Known issue: Junos sessions that begin seconds apart |
| 65 | Good commands were permitted after 2 to 3.9 s. Of these, 57 came while three leaders were killed in a growth, and the recorder stalled for 2.6 s | Undecided. The recorder and the lab shared full CPUs. If the servers were late, it is the known issue of a machine with no CPU to spare |

The logs had two kinds of error. Two members of 0.3.0 logged rejected tasks as they stopped. One server could not keep audit records while it was isolated.

## What the excuses hide

| Excuse | Does it hide a broken promise? |
|---|---|
| `~across a cut` | **Yes.** Across one cut link, 58 of 100 good commands and 10 of 60 other requests failed. It is a known issue. From 2 to 10 s after a heal, none of 368 failed |
| `~server starve` | **Yes**, P11. At 3% of a CPU, servers failed 43 good commands, 34 of them with a final FAIL. One owed denial took 2.1 s. It is a known issue |
| `~late start` | **Yes**, the one unlisted shell above. It hid no permit in 2,268 cases |
| `~... the recorder itself stalled` | **It may.** It took 158 refusals of revoked shells that came after over 2 s. Sixteen took over 3 s and the slowest 4.1 s, when a device may have given up. It also took 77 late permits, and 90 unanswered logins, mints and records |
| `~server down`, `~region without power` | Not for dead servers, which broke off 38 commands of revoked shells. Servers that had just regained power refused three more only after 2.3 to 2.8 s |
| `~server isolate`, `~past the ceiling` | No. P12 and P7 state these limits. Accounting went on past the ceiling, and service was back 3 s after the heal |
| `~a local lock is taken` | No. Two locks got 404 as a cut was being healed, each for a device that had just been renamed |

## Not judged

P14 and the peak's rates; a restart of 300 servers, since a region had two; a real ceiling of 4 hours or cut of 6, since the ceiling was 15 s; real disks and devices; wrong clocks; overrides; a region restored from disk backups; going back to 0.3.0; exports; enrolment; and most of the command line.
No rule of `check.py` judged 10,393 commands, such as those between a mark and its deadline. `single` drew no fault of a directory member, and only `floodpower` had a flood or a loss of power.

## The earlier run, at 54ad1ad3

A model tester ran eleven rounds, with 179 faults and 329,805 requests. All 109,216 good commands were permitted where service is promised. Of the excused ones, 8,470 were permitted, 26 late, 847 denied, 94 ERROR and 2,395 unanswered.
`check.py` found 20 violations. Twelve were of P15, for local locks from before the commit of level 4, in a plan (`upcut`) that the present run lacks. The manual covered one, and promised too much for the eleven that a rename escaped. It now states that limit.
Seven were a small change's `conflict`, which the known issues now name. One was a denial by a server that woke after 2.8 s, which is P11's stated limit.
The stories had 63 violations. Those that were read matched known issues, but not all were read. The excuses for a cut link, a starved server and a late start hid broken promises then too.
