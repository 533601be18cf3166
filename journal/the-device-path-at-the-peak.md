# The device path at the peak

## The problem

After a step to the peak a server fell behind, and [the load sometimes died](what-is-full-at-the-peak.md). A cached command's p99 was ten times the limit's, and the region took 2.4 times its cores.

## What the step is

The load opens a steady state's 26,400 sessions in its first 3 s, on top of the usual ones. So the step is to four times the peak's logins, which a warm server on nine CPUs may not carry either.
The load died once it needed 20,000 sockets, which a backlog of a fifth of a second takes. `bench/peakload.c` now holds a request until a socket is free, and counts that wait. **That ended the deaths, and is no gain of the server's.** `-E` leaves the extra sessions out.

## The profile

At a sixth of the peak, 57% of the TACACS+ threads' time was in system calls: `shutdown` with the loopback's delivery 12, `accept4` 10, epoll 8, `sendto` 6, `close` 6, the ring 5 and `recvfrom` 4.
The Java part is flat. MD5 is a ninth of it, and no other line is over a twentieth. These threads make three quarters of a server's garbage, which is about 400 MB a second at the peak. A pause of about 5 ms then comes twice a second.

## Options

Each row is one run of `bench/peak.py` at 3,000 logins a second on 32 CPUs, measured for 7 to 10 s. The flags went to every process. Trust only the large differences: the first row shows how two like runs differ.

First, after 8 s at a fifth of the peak, with under 0.2 CPU withheld. All but the first row have huge pages.

| | Slowest command after the step, ms | Cores: TACACS+, all | Cached p99, ms |
|---|---|---|---|
| As it was, twice | 1,582 and 946 | 5.0, 8.5 and 5.2, 8.8 | 8.6 and 5.7 |
| Huge pages | 1,336 | 5.0, 8.5 | 8.0 |
| No speculation in the optimizing compiler | 1,230 | 5.2, 8.9 | 3.8 |
| Only the quick compiler | 3,526 | 6.5, 10.8 | 149 |
| A scheduler slice of 0.1 ms for device threads | 1,080 | 5.1, 8.5 | 5.7 |
| That slice, and `TCP_DEFER_ACCEPT` | 848 | 5.1, 8.6 | 4.8 |
| That slice, and five threads in place of eight | 1,009 | 4.4, 7.9 | 6.3 |
| That slice, and generational Shenandoah | 3,092 | 5.2, 9.3 | 6.2 |
| That slice, and the parallel collector | 911 | 5.1, 8.5 | 3.6 |

Then a later build on a wholly cold server. The limit took 3.3 cores, with a p99 of 0.59 ms. From the third row on, all have huge pages and, unless it says otherwise, the optimizing compiler at an ordinary priority.

| | Threads | Slowest command after the step, ms | Cores | Cached p50, p99 | CPUs withheld |
|---|---|---|---|---|---|
| Flags as they were | 8 | 1,696 | 8.5 | 0.30, 9.8 | 0.2 |
| The same | 6 | 1,677 | 8.4 | 0.31, 8.9 | 0.5 |
| Huge pages | 6 | 1,112 | 8.1 | 0.24, 19 | 0 |
| A fixed young generation of 768 MB | 6 | 806 | 8.0 | 0.23, 7.0 | 0 |
| That, and short slices for all threads | 6 | 1,883 | 8.0 | 0.22, 13 | 0 |
| The same, with the compiler at the lowest priority | 8 | 687 | 8.5 | 0.24, 7.1 | 0 |
| 768 MB, and short slices for device threads | 8 | 657 | 8.2 | 0.23, 10 | 0 |
| The same, and `TCP_DEFER_ACCEPT` | 6 | 686 | 8.2 | 0.25, 5.7 | 0 |
| A heap that G1 grows, short slices and `TCP_DEFER_ACCEPT` | 6 | 754 | 8.1 | 0.25, 6.2 | 0 |

In this second table the load's own lateness had a p99 of 1.2 to 3.7 ms, against 0.5 in the first and 0.3 beside the limit. So its p99s rank nothing. We did not find why; the disk's work on the load's CPUs is a guess.

## The choice

**Huge pages, and a heap that grows with the load**, up to a young generation of 512 MB. That is the old choice of [a small heap](garbage-collector.md) partly undone, since crowded servers now have flags of their own.
The price is memory. Just after a lab's start an idle server held 212 MB in place of 189, and the one that had applied 45,000 devices held 767 in place of 335.

Not kept: short slices and `TCP_DEFER_ACCEPT`, whose gains are within the noise; the parallel collector, which would stop for each full collection; and a higher priority for the compiler.

With the flags that ship, on a third machine:

| Before the step | CPUs withheld | Slowest command after the step, ms |
|---|---|---|
| A fifth of the peak, on six platforms | 0.1 | 315 |
| Nothing | 0.4 | 1,240 |
| Nothing | 2.9, 2.6, 3.6 | 1,892, **2,312**, **3,070** |

**So a cold server on a starved host is still late.** No answer was wrong or missing.

Three small changes were not timed apart. Each thread counts its own connections, a wake-up no longer reads its event counter, and arguments are matched with fewer calls.

## New connections behind held ones

With 15,000 busy held connections on one thread, 390 to 3,752 requests timed out in each run. Epoll hands out ready sockets in turn, so a listening socket came up once in each pass over them all.
Now a poll that comes back full is followed by a visit to every listening socket. In `TacacsListenerTest`, none of 200 new connections was served while 2,048 held ones were, and now all are. The run with 15,000 was not repeated.

## Against tac_plus-ng

Each server had one CPU of a busy machine, so this is only a hint. tac_plus-ng was 843586f with `-O2`. These are CPU µs for a command, in three alternating runs.

| | Latchkey | tac_plus-ng | The limit |
|---|---|---|---|
| A connection for each | 25, 25, 42 | 60, 71, 74 | 18, 18, 17 |
| 256 held | 15, 15, 16 | 15, 15, 12 | 8, 8, 7 |

## A crowd signing in

With 53 sign-ins a second at the whole peak, hashing takes 1.4 cores and brings the server to 7.2 of its nine. A cached command's p99 rose from about 7 ms to 40 and 69.
We guessed that waking threads avoid the CPUs that hash, and built hashing in Linux's idle class, with a fallback after 250 ms. With 2.6 CPUs withheld its p99 was 256 ms, against 177 without it and 2.9 withheld. In its second run a sign-in was refused as `overloaded`. It was taken out again.
The server's time in the kernel rises by half a core, probably because libsodium maps 19 MB afresh for each hash. A library that can reuse its memory is the next thing to try.

## Wrong guesses

- That cold code is slow because threads share its profiling counters. Code with no counters was the worst of all.
- That an overload takes new branches, and so throws optimized code away just when it is needed. Forbidding that removed nearly all deoptimizations, and the step was the same.
- That two thirds as many threads as CPUs would do. We made that the default on one run. It then saved only 0.2 core of theirs, and six threads were 94% busy at 1.5 times the peak, so it was undone.
- That this load could show 1.5 times the peak. From idle, with one job sending half, nothing was refused and a command's p90 was 53 to 61 ms. But the p99 of 1.1 and 2.2 s was the load's own lateness.

## Not built

- **Waking only as many threads as the load needs.** Held connections would have to move between threads, for about 0.3 core.
- **Playing thousands of sessions after the ports open**, to get the path optimized. It would cost every start several CPU-seconds, and do nothing for a restart under load.
