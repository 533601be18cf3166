# Flat tables for lines, and a mint's own link

## The problem

[The last attempt](fewer-hops-in-a-commit.md) left a mint with nine wake-ups, a leader's loop that is in the way four times, and collectors' pauses in most of the slowest requests.
The aims were 0.4 of 0.6.0's waits, twice its logins on one shard, and three members on 1.2 cores. **None is shown.** The median mint is about a quarter shorter, by two gains that were measured apart. The rate and the cores are no better.

Unless a line says otherwise, runs are of the load and layout of `bench/peak.py --load=-E`, on 32 virtual EPYC CPUs that ran nothing else.

## Where the time went

These are of e5bb1575 at the peak, with 0.09 CPUs withheld. A mint took 4.6 ms and a redemption 4.7. The limit is [0.6 ms](where-a-logins-time-goes.md#the-limit).

| Thread | Cores | Wake-ups a second | µs in a CPU's queue for each |
|---|--:|--:|--:|
| The server's API threads | 0.50 | 4,545 | 123 |
| Its loop | 0.38 | 3,068 | 94 |
| Its device threads | 5.50 | 19,187 | 68 |
| The leader's loop | 0.51 | 2,020 | 37 |
| Its Raft loop | 0.19 | 1,832 | 71 |
| Each member's log | 0.12 to 0.17 | 1,446 to 2,631 | 50 to 91 |
| Each follower's loop | 0.24 | 260 | 109 to 176 |

| The leader's loop | Share at the peak | Share when full |
|---|--:|--:|
| Applying redemptions | 23% | 50% |
| Applying mints | 10% | 19% |
| Of those two: the privilege, which was worked out three times | 10% or more | 24% |
| Of those two: marks | 4% | 10% |
| Applying starts and stops | 13% | None were sent |
| Reading and judging requests | 16% | 15% |
| Waking, sleeping, sending and receiving | 20% | Under 5% |

A follower spends 80 µs on a session at the peak. The same code takes 25 µs in a tight loop. So most of the cost is memory that has left the CPU's caches, and no one method has much of it.

## What changed, and what each gains

| Change | Its gain by itself |
|---|---|
| **Lines lie in flat blocks** (10c31587, 550d48a9). `SlotHeap` holds their bytes, and `SlotIndex` orders them by line, number and shelf, with no references in either. A redemption works out its privilege once | In `StepCost`, both builds at once on two CPUs each of a busy machine: 38.5 to 33.6 µs a login, and a young collection from 16.2 to 5.9 ms. The snapshots have the same hash |
| Of that, using dead blocks again | Pauses of 7.7 ms beside the old 14.2 without it, and 5.9 beside 16.2 with it |
| **Short slices** for the API threads, the loops and the log (550d48a9) | A mint's p50: 7.85 to 6.50, 4.25 to 3.74, 5.26 to 4.66, and 8.04 to 7.02 ms. A redemption's: 9.17 to 7.91, 4.78 to 4.49, 5.53 to 5.21, and 11.07 to 10.40. It cost the members up to 0.15 cores |
| **A busy API thread sends its mints itself**, and reads their answers (088eca5f). That is two wake-ups fewer | A mint's p50: 7.35 to 6.25 ms, and 10.36 to 8.59. The members took 0.08 and 0.18 cores more, since the leader answers on five connections |
| The leader applies a mint, a redemption or a batch of records as it was given, and does not decode it again | 3% of its loop, by the profile. Not timed |

The slices and the links **took turns of half a second within one run** (487bec6d and 0b6f3854). The host withheld 1.5, 0.01, 0.07 and 1.6 CPUs in the runs of the slices, and 1.6 and 2.3 in those of the links. A wake-up costs more on such a host, so the links may gain less on a quiet one.
The first three runs had slices of 0.1 ms, and the fourth the 0.3 ms that stayed. In that run, 0.1 ms gave 7.35 without the followers' loops and 8.27 with them, so a single pair means little.
**Two runs of 0b6f3854 fell behind**: the second of the links, under ZGC, and one under a profiler with 5.3 CPUs withheld. The load counted 26 and 423 wrong answers, and 4,108 and 10,926 commands that took over 2 s. We did not keep what those answers were.

### When a mint takes its own link

A link that has been idle may lead to a leader that fell silent hours ago, and its first use needs a handshake. So `MintWays` uses one only while a call of the last 200 ms has been answered on it. A busy thread tries its link out with a read, at most once a second, and all other mints go by the loop.

At first any answer counted, however slow. A drill with half failures on a starved machine then failed (below), and showed that mints stayed where nothing puts redemptions first. d5f934f6 sends them back to the loop.

## What lost, and wrong guesses

| Tried or guessed | Result |
|---|---|
| ZGC in servers and members | With nothing withheld, a mint took 4.25 ms and 13 at p99, and a redemption 4.8 and 27. G1, in a run nearly as quiet but under a profiler, gave 4.6 and 34, and 4.7 and 39. ZGC took 5.2 GB against 2.8, and cannot use the start-up cache as it is built. Not taken |
| Generational Shenandoah | 5.3 and 23, 5.5 and 52, with 0.3 more cores in the members and 5.6 GB |
| That pauses make the p99 | Only in part. With ZGC a cached command, which waits for no shard, still took 10 ms at p99. The server's nine CPUs were four fifths busy |
| No millisecond between entries, beside the slices | A mint's p50 over that with it: 0.87, 0.87, 1.18 and 1.31. A draw again |
| Promoting at once, in a heap that is touched beforehand | Pauses of 11.5 ms beside 9.7 |
| The JDK's own limits on inlining | 26.1 µs a login beside 24.9 |
| That flat tables would halve the cost of applying | They took an eighth off. The misses are spread over the view's tables too |
| Using the log's segments again | Not built. A sync that grows a segment by 256 KB takes 1.9 ms against 0.3, eight times a second on each member. But old bytes that look like a later entry would stop a restart, unless the format salted its checksums |
| Direct, synchronous writes | 242 and 302 µs, against 284 and 361, in a test of the disk alone. Not built |

## Beside 0.6.0

The two builds ran in turn, each with 16 s of warm-up and 8 s measured (6c078bc7, which has the other work of this release too). No answer at the peak was wrong.

| | 0.7.0 | 0.6.0 | 0.7.0 | 0.6.0 | 0.7.0 |
|---|--:|--:|--:|--:|--:|
| CPUs withheld | 0.55 | 0.99 | 3.8 | 0.69 | 0.35 |
| A mint, p50 and p99 ms | 4.5, 37 | 254, 1,096 | 11.9, 86 | 15, 312 | 3.6, 25 |
| A redemption | 6.3, 62 | 412, 1,091 | 18, 156 | 110, 631 | 4.7, 35 |
| The members' cores, with 0.2 of compiling | 2.44 | 2.00 | 2.09 | 2.03 | 2.30 |
| Logins alone, a second | 12,766 | 12,159 | | 18,504 | 17,782 |
| The members' loops for each of those, µs | 122 | 146 | | 119 | 97 |

**These waits do not show the aim.** Under the carrier's policy 0.6.0's device threads were full, so its logins waited for those. Against the 4.6 and 4.7 ms that this work began with, the best run has a shorter mint and the same redemption.

Logins alone were offered at 36,000 a second, and counted for 3 s after 4 s, so the compilers were still at work. The load counted 178,378 and 123,606 of 0.6.0's answers as wrong. We take them for mints refused as overloaded, but did not read them. This build had none, and left the mints waiting in the load.
A login costs the loops a sixth less, but the rate did not rise. If the leader has its usual share, its loop was busy for about 0.7 of the time. We did not find what it waits for.

The third run went on, with one trial of each:

| At the peak | Result | Aim |
|---|---|---|
| The leader is killed | The longest login took 185 ms | 300 |
| It falls silent | 617 ms | 700 |
| 117 sign-ins a second, for 8 s and not a minute | All succeeded, on 3.1 cores. A cached command's p99 was 113 ms, after 99 without them. The host withheld 2.8 and 3.8 CPUs, so that says little | A fifth more |

Vault was not measured again.

## Drills

Each had a whole lab and its load on four CPUs of a shared machine, with 120 to 150 sessions a second through one API thread.

| Faults of the leader | Build | The machine's load average | Verdict |
|---|---|--:|---|
| Killed, then paused | 088eca5f | Not read | Passed |
| Cut off from servers, a hung disk, cut off one way | e2f55a6e | About 150 | **Failed.** 541 requests took over 2 s or were refused as overloaded. The examples are all from after the last fault, when commands took up to 2.3 s too |
| The same | d5f934f6 | 100 to 150 | **Failed** from its first seconds, before any fault and in other regions too. Two good commands were denied, and two that were owed a denial got no answer |
| The same | d5f934f6 and later work, with its start-up cache | 80 | Passed |

The drill found the lab's CPUs full during the first failure, and other work shared them in both. We take starvation for the cause, but ran no build without the links beside them. In the first, the link also stayed on a relay for 10 s after the heal, where the loop's took 0.6 s. We do not know why.

## What stands in the way

1. **A redemption still crosses the server's loop twice.** Device threads do not run on Netty, so they cannot carry a link. They are also the busiest threads, and the line cache takes answers in one order. By the mint's figures this would gain a tenth.
2. **A sync and the wait for it** take 1.3 to 1.6 ms under load, which is most of the aim. P13 needs that sync.
3. **The leader's loop is half busy**, and its profile is flat. The largest step left is for the server to send its judgement of marks and privilege, with the view's chain, so that a shard at the same view need not repeat it. That is about a fifth of applying, on all three members. Followers also work out replies that nobody hears, which is a tenth of theirs.
4. **Each entry costs about 0.8 ms of CPU** in Raft and the three logs, so those alone take 0.65 of the 1.2 cores.
5. Members take their snapshots at the same moment, for half a second. Nearly half of the slowest mints of one run met one.
