# How many device threads, and how they are scheduled

## Where the peak's time went

Commit 4906e8b1 under `bench/peak.py`'s load, with the server on nine of 32 EPYC CPUs and 0.2 withheld by the host. Cores are from the kernel's counters, and the indented rows from async-profiler, which added 4%.
The peak took **8.8 cores, and the limit takes 3.3**. A cached command's p50 was 0.33 ms. Its p99 was 4 to 7 ms in most seconds, and 20 to 40 in one second of five.

| | Cores | Garbage, MB a second |
|---|--:|--:|
| **Device threads** | **5.25** | 83 |
| – the kernel: `shutdown`, which sends the reply, 0.87; `accept` 0.69; `send` 0.65; sleeping and waking 0.40; `close` 0.38; `recv` 0.31 | 3.4 | 17 |
| – records: masking 0.18, their other fields 0.19, the rest 0.10 | 0.47 | 15 |
| – MD5 | 0.26 | |
| – rules | 0.21 | 10 |
| – finding the sender, the caller, the line and the rights | 0.29 | 5 |
| – logins | 0.14 | 16 |
| – auditing denials | 0.10 | 7 |
| The API's threads | 0.47 | 33 |
| The loop | 0.36 | 15 |
| The audit log's threads | 0.47 | 34 |
| The collector and the compilers | 0.07 | |
| **Three store members** | **2.18** | |

- **The device threads' time in the kernel is already the whole limit.** With no Java at all on those threads, the peak would take 6.9 cores. So 5.6 cannot be reached on this path: logins and the audit log take 3.5.
- Requests that had to wait, whose chains of futures we had meant to replace, do not appear in the profile.
- A collection paused the server for 10 ms once a second, which is just the slowest hundredth.

## The options

Commit d361d123 rotates switches every 1.5 s under one run. Cells are three slots in order, and waits are in ms. "Waiting" is the seconds that the device threads together wait for a CPU in each second.
All rows but the first ask the kernel how many connections are queued, and accept just those. No answer was wrong.

| Threads; CPUs withheld | Switch | Their cores | Waiting | Cached command, p50 | p99 | Login, p50 |
|---|---|---|--:|---|---|---|
| 8; 1.5 | As it was | 4.96, 5.14, 5.15 | 1.48 | 1.19, 1.00, 0.70 | 40, 36, 13 | 15, 11, 9.0 |
| | Exact accepts | 4.99, 5.06, 5.08 | 1.64 | 1.66, 0.64, 0.47 | 34, 14, 13 | 21, 14, 6.6 |
| | A nap of 0.1 ms | 4.91, 5.02, 4.88 | 1.44 | 3.49, 0.90, 0.71 | 49, 14, 19 | 30, 9.3, 6.2 |
| | Slices of 0.1 ms | 4.95, 4.93, 4.99 | 1.61 | 1.06, 0.71, 0.52 | 22, 24, 41 | 13, 8.0, 7.6 |
| | Pinned | 5.18, 5.32, 5.19 | 0.92 | 0.49, 0.41, 0.27 | 8.7, 18, 7.0 | 8.9, 7.8, 4.3 |
| | Pinned, and a nap | 5.07, 5.04, 5.00 | 0.99 | 0.63, 0.58, 0.49 | 6.9, 6.1, 3.7 | 8.8, 7.1, 4.1 |
| | `SCHED_FIFO` | 5.60, 5.74, 5.67 | 0.03 | 0.32, 0.29, 0.21 | 7.7, 4.2, 2.1 | 24, 14, 8.3 |
| | That, and a nap | 5.59, 5.61, 5.58 | 0.03 | 0.48, 0.41, 0.37 | 6.2, 3.1, 3.1 | 20, 12, 10 |
| **6; 0** | **None** | 4.88, 4.76, 4.75 | 0.24 | 0.33, 0.26, 0.26 | 13, 4.6, 5.1 | 6.6, 3.9, 3.6 |
| | A nap | 4.65, 4.61, 4.86 | 0.29 | 0.58, 0.53, 0.65 | 11, 6.8, 18 | 4.7, 4.2, 7.9 |
| | Short slices | 4.87, 4.81, 4.86 | 0.20 | 0.28, 0.26, 0.30 | 2.3, 4.2, 25 | 3.9, 3.5, 3.6 |
| | Pinned | 4.72, 4.69, 4.82 | 0.20 | 0.25, 0.25, 0.24 | 5.8, 5.1, 1.6 | 3.4, 3.4, 3.2 |
| | `SCHED_FIFO` | 4.96, 4.78, 4.98 | 0.01 | 0.24, 0.23, 0.24 | 8.3, 12, 11 | 5.8, 5.7, 4.2 |
| 5; 0 | None | 4.45, 4.62, 4.61 | 0.08 | 0.34, 0.50, 0.40 | 9.6, 9.9, 6.1 | 4.0, 4.2, 4.1 |
| | `SCHED_FIFO` | 4.56, 4.46, 4.62 | 0.01 | 0.36, 0.31, 0.38 | 9.6, 6.4, 6.0 | 6.3, 4.8, 5.6 |

## The choice

**Three threads for every four CPUs, and nothing else.** The run with eight lost CPUs to the host, so its waits flatter the others. But its time spent waiting for a CPU is that of an earlier, quieter run.

- **We expected to take `SCHED_FIFO`, and it lost.** The earlier experiment had not looked at logins. It hands the commands' wait to the loop and the API, and with six threads gains commands nothing. So no flood can starve a lease by it either.
- Pinning is a little better still, and needs no privilege. But servers that share a machine would pin to the same CPUs, and three slots do not show that the gain is real.
- A nap saves 3% of the CPU and doubles the median. Exact accepts save nothing that can be seen.
- The price: a server that gets nothing but commands can use only three quarters of its CPUs for them, unless `threads` is set.

## Smaller changes

| Change | By itself |
|---|---|
| `Linux.call` is compiled by itself | In a loop of calls under a server's flags, 32 bytes for each became 0, since `Object`'s own constructor had been too deep to inline. **In a real server it gained nothing:** 17 MB a second before, and 16 after. We do not know why |
| A shell keeps its cached line and its records' shared fields | By the profile, at most 0.12 core. Not measured apart |
| Records' replies leave a quarter at a time, and never all at once | A login's reply waits for 29 of a group of 100. Not measured apart |
| The young generation is at least a quarter of the heap | See below |

**The collector chased its goal.** A pause takes 9 to 11 ms however little it copies, and the goal is 10. So G1 shrank the young generation to its floor, and at 9cf228f3 paused 18 to 31 times in 10 s: 1.6 to 3.3% of the time.
With the threads four fifths busy, each pause's queue outlasts it several times over. A run with a goal of 40 ms lost 12 CPUs to the host, refused 34,821 requests and says nothing. The output of two more, one with ZGC, was lost.

## The peak afterwards

Commit 3abdc517, which has other work on logins and the audit log too, on the same kind of machine. These are three loads in turn on one lab, so they are **not alternating runs**. No answer was wrong. The limit's column is from the run of 9cf228f3.

| | 4906e8b1 | 3abdc517 | The limit |
|---|---|---|---|
| CPUs withheld | 0.2 | 0.2, 0.3, 0.1 | 0 |
| Cores | 8.8 | 9.0, 8.6, 8.6 | 3.3 |
| The device threads' | 5.25 | 4.84, 4.90, 4.92 | |
| Cached command: p50, ms | 0.33 | 0.37, 0.36, 0.32 | 0.15 |
| p99 | 39, with a profiler attached for a part | 15, 12, 7.2 | 0.9 |
| Collections, as a share of the time | 1% | 0.9, 1.0, 0.7% | |

So the device threads take 7% less, and the whole is where it was. The floor for the young generation undid the 1.6 to 3.3% of 9cf228f3, and no more.
The device threads still leave 80 MB of garbage a second. About 170 bytes of each request are the system calls' and the header's, so the aim of 100 is missed. The audit log's threads now leave 92 MB.

RADIUS took 10,000 logins a second and their records at 9cf228f3, with none dropped and 1.3 cores on its threads. But the shard's loop was full, so only 9,400 were redeemed in each measured second, after 400 ms at the median.

## The storm

`retransmit-storm.json --wan-rtt 80ms --seed 311411791` ran once at 3abdc517, alone on 32 CPUs, and **failed**. The host withheld 5.5 s of CPU in all. Its logs were not kept, so nothing was traced.

- 6,672 mints and 75 probes were refused as `overloaded` with no fault to explain it. The examples are all at 100 to 101 s: five seconds into the flood of marks, and thirteen after a killed server was started again.
- One good command of seven million was denied, by a server that had just been paused for 6 s. That is what known issue 24 describes.
- No wrong permit was given. The last storm before had refused 12,856 and denied 21, under another seed. We did not try whether fewer device threads cost anything here.

## Against tac_plus-ng

`bench/authorize.py`'s load, with each server on one CPU and the load on two others. Five alternating runs of 3 s, on a busy machine whose host withheld nothing from that CPU. Every answer was right. Cells are thousands a second.

| Connections | Latchkey | tac_plus-ng (843586f) | Ratio of medians | Aim |
|---|---|---|--:|--:|
| One for each request | 28, 31, 30, 32, 34 | 11, 13, 13, 13, 15 | 2.4 | 3 |
| 256 held | 79, 70, 83, 59, 78 | 72, 74, 84, 46, 62 | 1.1 | 1.5 |

On held connections the kernel has two thirds of the server's CPU, MD5 a tenth, the decision a tenth and the audit of denials a twelfth. tac_plus-ng logs nothing.

## What was not rebuilt

A request that must wait is still a chain of futures. Parking it would be simpler to read, but it costs under 1% at the peak, and its timers hold what was learnt about paused and starved servers.
