# The device path against its targets

## The table

The last commit that changed the path is 42060239. **Its measurement was spoilt**: the host withheld 3 to 12 of 32 CPUs, and even the limit ran seconds late in two runs of three.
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

**One thing there needs a second look.** At 1.4 peaks the three further device threads hardly served, though commands were 6 s late. The load may have been what was late.
But `Crew` goes by the threads' mean, so one thread whose CPU is stolen can have a queue while the others are not full.

## Two faults of the system calls without garbage

Making a failed call again, to learn why it failed, is sound only if the failure lasts. Commit 7f951b49 did so for two calls whose failures do not.

- A `send` uses up its socket's error, so a drill's load took a refused connection for a broken one. `SocketTest` caught it.
- A poll ends with `EINTR` when its process wakes from a pause. Polling again let a device thread read before its head start, or sleep through a short burst of CPU. We found that by reading, after the first.

Both keep their error number again.
