# Where a login's time goes

## The question

At the peak, 0.6.0 takes 5 to 7 ms for a redemption, and nobody had split that wait since 0.1.0. The last split covered only the commit.

## The method

Commit d000f1c4, which the history keeps, is 0.6.0 with a time stamp at each hop. Processes on one machine share a monotonic clock, so `bench/hops.py` in that commit can follow each request from the load, through the server, the leader and the follower that synced first, and back.
`perf` records when each thread was on a CPU, and the JVMs log their pauses. To repeat it on later code, pick that commit and move the probes.

The load was the peak of `bench/peak.py --warmup 14 --seconds 10`: 3,000 logins, 60,000 commands and 48,000 records a second, through one server on nine CPUs and three members that share six CPUs and one disk. The machine had 32 EPYC CPUs and ran nothing else.

**Two runs of five count.** In the other three the host withheld 8 to 11 CPUs, and the load itself fell seconds behind, with the probes and without. In these two it withheld 0.6 and 1.4, and every answer was right.
So the probes' own cost was not measured. The medians, 6.6 and 7.1 ms, lie within the 4.6 to 7.7 of earlier runs without them. The p99s, 33 and 70 ms, are above their 18 to 28.

## The split

Times are µs, and each cell has the first run, then the second. "Typical" is the mean over the requests between the 45th and the 55th percentile, so a column adds up. "Slowest" is the mean over the slowest 1%.
"On a CPU" is how much of the typical hop the thread that ends it was running, for this request or for others ahead of it. The rest is that thread asleep, waking up, or waiting for a CPU.

| Hop | Redemption: typical | On a CPU | Slowest | Mint: typical | Slowest | What it mostly is |
|---|--:|--:|--:|--:|--:|---|
| The load, and the prompt for the password | 448, 511 | | 13,650, 30,614 | 98, 103 | 415, 947 | Two logins in three first wait for a device thread to prompt |
| Until the server reads the request | 328, 341 | 215, 222 | 15,480, 30,255 | 277, 295 | 1,660, 4,889 | Waiting behind other requests. For a mint, a wake-up, TLS and HTTP |
| Judging it, and encoding the command | 30, 32 | 26, 25 | 23, 67 | 45, 40 | 86, 366 | Computing |
| To the server's loop, until it sends | 368, 375 | 131, 132 | 860, 1,486 | 299, 302 | 1,458, 2,572 | A wake-up |
| To the leader's loop | 446, 488 | 322, 304 | 710, 1,192 | 399, 484 | 700, 1,597 | Sending, then waiting while that loop applies earlier entries |
| Waiting for an entry | 789, 761 | 403, 374 | 842, 1,919 | 691, 718 | 3,587, 4,971 | The 1 ms between entries, and the limit of three in flight |
| Through JRaft's queue to the thread that sends | 389, 431 | 78, 76 | 643, 1,401 | 352, 440 | 1,560, 1,319 | Two wake-ups |
| To the follower | 261, 266 | 88, 85 | 362, 748 | 232, 235 | 429, 1,447 | Sending, and a wake-up |
| To its log's thread | 217, 286 | 34, 42 | 228, 833 | 192, 239 | 358, 876 | A wake-up, or the previous sync |
| **The sync** | 660, 733 | 167, 166 | 891, 1,925 | 620, 669 | 3,860, 2,486 | The disk |
| Back to the leader | 333, 366 | 69, 75 | 364, 820 | 285, 341 | 611, 1,164 | Two wake-ups, and sending |
| The rest of the leader's own sync | 140, 147 | 14, 17 | 187, 252 | 100, 113 | 544, 331 | The disk |
| To JRaft's applying thread | 179, 168 | 20, 22 | 157, 410 | 157, 160 | 314, 1,213 | A wake-up |
| To the leader's loop | 248, 276 | 180, 183 | 443, 548 | 200, 290 | 803, 2,255 | Waiting for that loop |
| Applying the entry, until the replies are sent | 478, 558 | 463, 536 | 889, 1,665 | 344, 424 | 1,976, 3,223 | Computing, for the whole entry and any behind it |
| To the server's loop | 540, 550 | 250, 256 | 1,294, 1,788 | 553, 576 | 1,825, 5,855 | Sending, a wake-up, and the replies ahead of it |
| Finishing, and back to the thread that read it | 646, 711 | 403, 413 | 7,718, 14,249 | 248, 261 | 1,356, 3,741 | A device thread sends only four late replies a turn. For a mint, a wake-up |
| To the load | 67, 73 | | 79, 243 | 179, 171 | 515, 477 | Sending |
| **Sum** | **6,567, 7,074** | 2,863, 2,928 | **44,820, 90,416** | **5,273, 5,861** | **22,054, 39,730** | |
| p50 and p99 of all | 6,570, 7,053 | | 33,208, 69,776 | 5,256, 5,848 | 19,180, 34,311 | |

The leader made 673 and 599 entries a second. Server and members took 8.5 and 8.3 cores.

By kind, in the typical redemption of the first run:

| | ms | How it was counted |
|---|--:|---|
| Computing for this request or its entry | 0.5 | Time on a CPU in the three hops that judge, apply and finish |
| Sending and receiving | 0.3 | Time on a CPU in the two hops between members, the server's flush, and the last hop |
| The disk | 0.8 | The follower's sync, and the rest of the leader's |
| Waiting for the next entry | 0.8 | That hop |
| Waiting for a thread that was busy with others | 1.5 | Time on a CPU in the hops that end at a loop or a device thread |
| Waiting for a thread to wake, or for a CPU | 2.3 | The rest. The switch records do not tell those two apart |
| The prompt | 0.4 | Not split further |

## The limit

On the same machine, idle, a write and sync of 2 KB took 183 µs (p99 308), and waking another thread through a pipe took 24 µs.
A redemption needs six messages, or eight with a prompt, at about 35 µs each. It needs one sync, and on average waits for half of the one before: 0.27 ms. It needs about 60 µs of computing.
**So the limit is about 0.6 ms, and 0.6.0 takes eleven times that.** A prototype with no elections, policy or other traffic took 1.2 ms on a busy machine.

## Why the slowest were slowest

- **Redemptions waited for device threads.** For 96% and 99% of the slowest, the longest hop was the prompt, the read or the reply, all on a device thread. That thread was on a CPU for only a quarter to a half of the wait. The shard accounted for 6 and 12 ms of the 45 and 90. Only 6 and 7% met a pause of a JVM.
- **Mints**, which have threads of their own, show the rest. 26% and 47% of the slowest met a pause of over 1 ms: the server stopped about once a second, for 7 ms on average, and the leader a little less often. For 21 and 24% the longest hop was the wait for an entry, behind three that were held up, and for 19 and 8% it was a slow sync.

## What follows

1. **Threads mostly wait for each other.** A wake-up costs 150 to 250 µs here, against 24 on the idle machine, and a redemption makes thirteen. We had thought of the hops as 0.3 to 0.5 ms in all. So the first job is fewer hand-offs.
2. **The leader's loop is in the way four times**: 1.4 ms of a request passes while it runs. Making a command cheaper shortens the wait as well as raising the rate.
3. **The sync takes 3.6 times what it takes alone**, and the timer between entries costs as much again.
4. No change to the shard can bring a redemption's p99 to its target. That needs device threads that keep up, and that send a login's reply ahead of the accounting replies.

[Fewer hops in a commit](fewer-hops-in-a-commit.md) has what was done about it, and the same split afterwards.
