# The device path against its targets

## At the release

Waits are in ms. A row that names a commit before 85cbf0c7 was **not repeated** on the release's code, and [the earlier table](#the-earlier-table) has its method.

| | Target | Result | Commit | What stands in the way |
|---|---|---|---|---|
| The peak's cores, over the limit's | 1.7 | **Missed**: 2.8 in each of three runs | 85cbf0c7 | The device threads' time in the kernel is about the limit's whole. With no Java on them at all it would be 2.2. [No large item is left](no-one-large-item.md), and we took no further gain |
| A cached command's p99, over the limit's | 2 | **Missed**: 20 against 0.83, 49 against 15, and 23 against 1.5, with up to 3.9 CPUs withheld | 85cbf0c7 | Collections, and waits for a CPU. With no pauses it was still 8.9 |
| Garbage for a cached command; for its record | 100 bytes | 74, met; 111, **missed**. Both count only the device threads | 746b6113 | [Four small objects](no-one-large-item.md#replies-and-polls-without-garbage) |
| Peaks that nine CPUs carry | 2 | **Missed**: 1 | 42060239 | One takes 6.5 of the nine cores |
| Over tac_plus-ng: a connection each; held | 3; 1.5 | **Missed**: 1.8 to 2.2; 1.2 (48, 49 and 51 thousand a second against 42, 42 and 44, on a very busy machine) | 7f951b49; 7f074caa | The kernel has three quarters of the time on held connections |
| From idle to the peak: the worst second's p99 | 50 | **Missed**: 62, with 3 CPUs withheld. It was 45 once | 42060239 | The compilers take 1.8 cores in those seconds |
| RADIUS logins a second | 10,000 | **Missed**: 7,904, with 7 CPUs withheld | 42060239 | The mints and redemptions behind them. The RADIUS threads took one core |
| A p99 with a grant edited each second | 1.2 times | **Missed**: 1.5 | 334dbf64 | The edit's own work |
| `retransmit-storm.json` on three seeds | Passes | **Missed**: [five failed](the-storms-on-one-machine.md#the-storm-again-and-a-throttle-that-was-wrong), of which only the last had every fix, and a noisy host | 85cbf0c7 to ee161d0a | The survivor's threads wait for a CPU as long as they run. A woken server's lease can come after a device's time-out |
| `heal-flood.json` | Passes | Passed (seed 222863772, 33 CPU-seconds withheld), with no session told to wait | 5f56f73e | |
| `half-failures.json` | Passes | Passed (seed 305868718, 57 withheld), the same | 5f56f73e | |
| `peak-in-one-region.json` | Passes | Passed | 42060239 | |
| `one-job.json` | Refuses only the job | **Missed**: [eight runs failed](one-job-sends-half.md#a-hog-gets-nothing-while-others-are-refused). The rule that we kept ran only in the model | 36235480 | The others alone ask for twice what the drill's one CPU carries |
| Masking hides all that it hid | | Met, on 200,000 generated lines against 0.6.0. Its code has not changed since | 77fbb8d2 | |
| A starved server passes its devices on | | Met: `StarvedServerIT` | 7f074caa | |
| Every other call that users wait for | Timed | [Done](every-call-that-users-wait-for.md) | 4d995869 | |

**`Crew`'s mean does hide one starved thread**, so [the threads now help each other](one-late-thread.md#built-again-in-070).

**We did not find why `peakload.c` once ended with a corrupted heap.** Under AddressSanitizer, two overloads showed nothing. It called `exit` while other threads used OpenSSL, which is unsafe and is now mended, but 160 provoked exits did not crash it.

## The earlier table

This was at commit 42060239. **Its measurement was spoilt**: the host withheld 3 to 12 of 32 CPUs, and even the limit ran seconds late in two runs of three.
So most rows give the last quiet run, of a commit that lacks only the system calls without garbage and the old yes at a deadline. Those are **single runs, and not in turn with 0.6.0**. Waits are in ms.

| | Target | Measured | What stands in the way |
|---|---|---|---|
| The peak's cores, over the limit's 3.1 | 1.7 | **2.8 and 3.0**: 8.76 and 9.36 cores (334dbf64, nothing withheld). About 0.75 of that packs audit files, which earlier figures left out | Device threads take 4.6, of which 2.7 in the kernel. The server's other threads take 1.9, and the members 2.3 to 2.7. With no Java at all on the device threads it would be 2.2 times. [No large item is left](no-one-large-item.md) |
| A cached command's p99, over the limit's 0.6 to 2.6 | 2 | **8.7 and 11.5**, with a p50 of 0.3 (the same runs) | Collections take 1.2% of the time, and device threads wait 0.4 s a second for a CPU. [ZGC](no-one-large-item.md#other-collectors) leaves 8.9 |
| Garbage for a cached command; for its record | 100 bytes | About 80; **150** (7f951b49). Since then each `send` and poll leaves 32 more, so **both probably miss** | [The error number of a system call](no-one-large-item.md#the-garbage-of-a-system-call) |
| Peaks that nine CPUs carry | 2 | **1**. At 1.4 and at 2 it fell seconds behind (42060239), but 8.5 and 10.3 CPUs were withheld | One peak takes 6.5 of the server's nine cores |
| Over tac_plus-ng: a connection each; held | 3; 1.5 | **1.8 and 2.2; 1.3** (below) | On held connections the kernel has 74% of the time, and MD5 6% |
| From idle to the peak: the worst second's p99 | 50 | 45 (99ff6597, nothing withheld, with a profiler); **62** and **2,504** (42060239, 3.1 and 12.5 withheld). No mint was refused | The compilers take 1.8 cores in those seconds |
| RADIUS logins a second | 10,000 | **7,904**, with none dropped, after 2.6 s (42060239, 6.9 withheld). The last quiet run had [9,400](device-threads.md#the-peak-afterwards) | Not the RADIUS threads, which took one core. Mints waited as long as redemptions, so it is the shard or the host |
| A p99 with a grant edited each second | 1.2 times | **1.5**: 17 against 11.5 (334dbf64, nothing withheld) | The edit's own work: 0.1 core to build it, 0.2 of compiling, and a third more time in collections |

A record's p50 was 3.3 and 2.9 in the two quiet runs, and its p99 24 and 18.

Against tac_plus-ng (843586f), each server had one CPU of a busy machine, in three alternating runs of 3 s. Cells are thousands a second, and Latchkey answered all rightly.

| Commit | Connections | Latchkey | tac_plus-ng |
|---|---|---|---|
| 696962b7, with no start-up cache | 256 held | 133, 121, 77 | 91, 92, 76 |
| | One for each request | 32, 28, 28 | 15, 17, 13 |
| 7f951b49 | One for each request | 39, 33, 40 | 18, 20, 17 |

We lost the second commit's figures for held connections.

## The spoilt runs

`bench/peak.py --warmup 12 --seconds 10 --no-rest`, in turn. Each cell has the CPUs withheld, and the requests that went wrong. The examples that were printed are all mints refused as `overloaded`, but we have no count by kind.

| 0.6.0 | 42060239 | The limit |
|---|---|---|
| 12.0; 17,058 | 10.7; 9,342 | 12.0; 9 s late |
| 10.9; 38,831 | 10.1; none, but 6 s late | 5.3; in time, on 3.14 cores |
| 7.3; 47,506 | 8.6; 24,100 | 9.7; 6 s late |

On that host the run at 1.4 peaks had 10,019 go wrong, and one with edits of grants 19,105.

**One thing there needed a second look.** At 1.4 peaks the three further device threads hardly served, though commands were 6 s late. The load may have been what was late.
But `Crew` goes by the threads' mean, so one thread whose CPU is stolen can have a queue while the others are not full.

## Two faults of the system calls without garbage

Making a failed call again, to learn why it failed, is sound only if the failure lasts. Commit 7f951b49 did so for two calls whose failures do not.

- A `send` uses up its socket's error, so a drill's load took a refused connection for a broken one. `SocketTest` caught it.
- A poll ends with `EINTR` when its process wakes from a pause. Polling again let a device thread read before its head start, or sleep through a short burst of CPU. We found that by reading, after the first.

Both keep their error number again.
