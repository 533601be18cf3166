# Fewer hops in a commit

## The problem

[The split of a login's wait](where-a-logins-time-goes.md) put 4.1 of a redemption's 6.6 ms inside the shard. Four of the wake-ups there only passed an entry on, and another 0.8 ms went on waiting for the next entry.
The aims were 0.4 of 0.6.0's waits, twice its logins on one shard, and three members on 1.2 cores. **All three are missed.** What landed takes about a tenth off the median, and 0.1 to 0.3 off two cores.

## What changed

[An earlier entry](login-path.md#why-the-aims-are-missed) says that JRaft cannot be made to append, send and commit on fewer threads. That was wrong. It builds all its queues with one small class, `DisruptorBuilder`, and a queue tells its wait strategy of each event, on the thread that added it.
So we replace that class, as we do one of Kafka's, and `RaftThreads` decides where each queue is drained. JRaft's logic, messages and files are untouched.

| Change | Before | After |
|---|---|---|
| **The queues.** A leader's new entry | Its loop, JRaft's queue thread, the Raft loop | Its loop, the Raft loop |
| A leader's commit | The Raft loop, JRaft's applying thread, its loop | The thread that completes the majority, its loop |
| **The lane of entries.** A follower's append | The Raft loop, the log's thread, the Raft loop | The log's thread reads, syncs and answers |
| **Small batches** of starts and stops | 300 records every 50 ms, applied in one go | About 24 at a time |

Heartbeats and votes stay on the Raft loop and its own connection, so a hung disk still silences nobody. A member uses the new lane only with a peer that supports level 7, and nothing of it is stored, so it works in mixed groups and before the level is committed.

## What each gains

A noisy host moves a run's waits by more than any of these changes. So all designs were built into one commit (6c60aa73, which the history keeps), and **took turns of half a second within each run**. The first row is the old arrangement of threads, inside the new build.
The load and machine are those of the split. Each design had about 3 s of a run. No answer was wrong, but in the second run 64 commands took over 2 s.

A mint's p50, in ms. A redemption's is in the same proportions, with more noise from the device threads.

| CPUs that the host withheld | 0.05 | 2.4 | 1.4 | 5.3 | 1.1 | 0.9 |
|---|--:|--:|--:|--:|--:|--:|
| As in 0.6.0 | 4.73 | 6.26 | 7.72 | 23.6 | 6.61 | 5.73 |
| The queues | 4.51 | 5.68 | 7.00 | 22.3 | 6.41 | 5.88 |
| And the lane | 3.98 | 6.03 | 7.26 | 21.1 | 6.37 | 5.17 |
| **And small batches** | | | | 18.1 | 5.87 | 5.48 |
| A redemption: 0.6.0, then the last row measured | 5.22, 4.50 | 7.82, 7.55 | 10.3, 9.0 | 31.6, 21.7 | 7.05, 6.62 | 6.22, 6.10 |

The three members' cores, without their compilers:

| | | | | | | |
|---|--:|--:|--:|--:|--:|--:|
| As in 0.6.0 | 2.00 | 1.86 | 1.95 | 2.19 | 1.88 | 1.93 |
| The queues | 1.83 | 1.90 | 1.91 | 2.17 | 1.89 | 1.95 |
| And the lane | 1.68 | 1.82 | 1.79 | 2.07 | 1.79 | 1.81 |
| And small batches | | | | 2.06 | 1.89 | 1.79 |

- **The queues** took 0.25 and 0.35 ms out of their two hops, in the last two runs.
- **The lane** took out another 0.35 and 0.5 ms, but the request then waited 0.15 and 0.25 ms longer for the follower's previous sync and for the leader's own. We had not expected the disk to take back so much.
- **Small batches** are for the slower requests. Between the 90th and 99th percentile, a mint's three hops at the leader's loop fell from 11.0, 3.2 and 2.9 ms to 8.0, 2.9 and 2.2. The p99s of 3 s are too noisy to compare.

## What lost

| Tried | A mint's p50 over that of the design that stayed, in each run | Cores | Verdict |
|---|---|---|---|
| One entry in flight, so each holds what came during the last commit | 1.24, 1.01, 1.10 | 0.1 to 0.2 fewer | A request waits for half a commit, which is longer than the timer |
| Two in flight, no timer | 1.10, 1.09, 1.03 | About the same | Slower |
| Three, no timer | 1.07, 0.78, 0.99, 1.20, 0.93, 0.95 | Up to 0.3 either way | A draw. The wait moves to the follower's sync, with a third more entries |
| Eight, no timer | 1.05, 0.87, 0.94 | 0.05 to 0.3 more | A draw, with twice the entries |
| No trailing follower | 1.15, 1.07, 0.99 | 0.1 to 0.2 more | A third sync of each entry slows the other two, on one disk |
| Direct writes, with `fdatasync` or `O_DSYNC` | In a test of the disk alone, 357 and 347 µs against 373 | | Not built |

So the 1 ms between entries stays. We had expected its removal to give 0.5 ms. All three members share one disk here, and with a disk each the answer may differ.

## Not built, and why

| Idea | Why not |
|---|---|
| The leader logs the bytes that the server sent, and applies the command that it has already decoded | A profile gives the second encoding 1.8% of the leader's loop, and the second decoding 3.6%. That is about 25 µs of a wait |
| The leader's loop carries the lane of entries itself | It would save two wake-ups, 0.3 ms. But that loop would take JRaft's locks, which are held while a disk is read, and would gain 0.1 ms of work for each entry. It is already the limit on logins |
| Another library | Every hop that MicroRaft's single thread saves is now saved, but for those two. It would have to speak JRaft's messages during an upgrade |

## Where the time goes now

One run of the whole new path, with 0.9 CPUs withheld, beside the first run of 0.6.0. Times are µs, for a typical mint.

| | 0.6.0 | Now |
|---|--:|--:|
| In the server, and to and from the client | 1,699 | 1,901 |
| To the leader's loop, and waiting for an entry | 1,090 | 970 |
| To the follower's log | 776 | 697 |
| The two syncs | 720 | 940 |
| Back to the leader's loop | 642 | 443 |
| Applying | 344 | 428 |
| Sum | 5,273 | 5,378 |

These are different machines on a shared host, and the server's hops, which did not change, were an eighth slower. So compare the shares, and take the gain from the tables above. **What stands in the way:**

1. A mint still makes nine wake-ups, at about 0.2 ms each on these virtual CPUs. Only four could go: two by the idea above, and two if each API thread had its own link to the leader.
2. A sync takes 0.7 ms under load, and a request waits for about one and a half. With five wake-ups that is already 2 ms, which is the aim.
3. 82% of the slowest mints met a collector's pause. The server stops for 8 ms about once a second, and the leader nearly as often, so together they cover more than 1% of the time.
4. Logins alone reached 21,000 a second in one run, which is no more than before. A follower, which only decodes and applies, [takes 22 µs](a-cheaper-login.md#the-result) for a login, and no part of that is over a sixth. Twice the rate leaves a leader about that for everything.
5. Of the members' 1.8 cores, their loops take 0.7, the log 0.4, Raft 0.25 and audit copies 0.3.
