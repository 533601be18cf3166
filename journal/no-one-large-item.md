# The device path has no one large item left

## The problem

The device threads spent 18 µs of their own on a request, where [a prototype](a-device-path-with-little-garbage.md#the-problem) spent 3.7. The plan was to rebuild the path in the prototype's shape, largest item first.

## Where the 18 µs go

This is async-profiler on commit b4d56d84, with `bench/peak.py`'s commands and one device thread at 12,000 requests a second. Sessions had 80 commands, so logins count for a quarter of what they do at the peak.
The machine was busy, and its virtual CPUs have no counters for cycles or cache misses. Cells are shares of the thread's time.

| | Share | Did the prototype do it? |
|---|--:|---|
| The kernel | 57% | Yes |
| Masking: the search for clues 2.5, the rules for lines that have one 5.9 | 8.4% | No |
| The policy: 400 roles' automata 4.4, and splitting lines with signs or from Linux 2.7 | 7.2% | One role of 20 rules, and no splitting |
| Finding the sender 2.5, the shell 1.8, and its line and rights 2.0 | 6.3% | Yes, in flat tables |
| MD5 | 3.8% | Yes |
| Logins, execs, starts and stops | About 4% | It took a login at its word |
| The rest of a record and of a denial's record | About 4% | It copied the packet |
| Foreign calls, clocks, buffers and the connection's state | About 9% | Yes |

**Half of the user time is work that the prototype left out.** A cached command already made no future and was parsed in place. So the prototype's shape could gain at most the look-ups and part of the last row: about a tenth of the device threads, or a twentieth of the whole.

## What we changed

Commit 77fbb8d2 took the pointers out of the look-ups that the profile showed most.

| Change | Its share, before and after, in units of MD5's |
|---|---|
| Senders are in one table with open addressing, and hold their own key and count | 0.66, 0.52 |
| The masking patterns' states are rows of one array | 2.2, 2.2 for all of masking |
| Roles are in arrays, and Linux's arguments are split with no streams | 1.9, 2.1 |
| A listening socket gives one connection in a turn until a queue stands, and small batches skip io_uring | Not told apart |

**Together they saved nothing that could be measured at the peak:** 4.97 cores against 4.93, in one run each, though the first had [spare threads](threads-that-follow-the-load.md#the-options) too.
A one-line getter still shows in the profile as if it were a loop, so we take the time to be misses in the caches. Taking one pointer out moves the miss to the next load. We could not count the misses.

Masking was compared with b4d56d84's on 300,000 generated lines, and all were alike. Against 0.6.0's on 200,000, none showed more (`bench/Masking.java same`).

## Other collectors

A collection pauses the server for 10 ms once a second, which alone sets a p99. These ran in turn on one machine, once each, at 99ff6597. Waits are in ms.

| | CPUs withheld | The server's cores | GB | Pauses in 8 s | Cached command, p99 | The worst second of the step up |
|---|--:|--:|--:|---|--:|--:|
| G1 | 0.2 | 6.82 | 3.6 | 88 ms | 11.1 | 534 |
| ZGC | 0.3 | 7.04 | 4.7 | 4 ms | 8.9 | 969 |
| Generational Shenandoah | 1.5 | 7.23 | 6.1 | 3 ms | 270 | 1,522, with 37 commands over 2 s |

**We expected the pauses to be the p99, and they are only part of it.** With none, the best seconds still had 4 ms. We take the rest to be waiting for a CPU. Neither other collector had a cache that was recorded for it, and Shenandoah's run lost CPUs to the host. G1 stays.

## The garbage of a system call

A call that keeps `errno` slices a memory segment. That was a fifth of the device threads' garbage, but only in a server that starts from the ahead-of-time cache.

| Option | MB a second at the peak |
|---|---|
| Compile `Linux.call` by itself | 16, as before. The directive is gone |
| Tell the compiler the segment's exact class (77fbb8d2) | 19 |
| **Do not keep `errno` in the frequent calls** (7f951b49) | Only calls that fail leave any |

`accept` is made again if it fails, to learn why. So were `send` and `epoll_wait`, [which was wrong](the-device-path-against-its-targets.md#two-faults-of-the-system-calls-without-garbage), and the figures here are from before that was undone. A `recv` that fails counts as empty, since a broken stream gives its end next.

With one short line on IOS, a cached command then left about 80 bytes, and its record about 150. Those are from 75 and 125 samples of an allocation profiler. A record's are its header, its receipt, a callback, and a lambda inside the metrics library.

## An edit of a grant

Any new estate made each device be found again: a look-up by address, a comparison of records, and a new object that outlived a collection. Estates with the same devices now share an edition, and only a new edition does that.
With one edit a second, a cached command's p99 was 17 ms against 11.5 with none (334dbf64, one run each, nothing withheld). [It had been](a-policy-before-its-first-request.md#an-edit-of-one-grant) 50 against 12. Other changes came between those runs.

## Replies and polls without garbage

[Our first try](the-device-path-against-its-targets.md#two-faults-of-the-system-calls-without-garbage) made every failed call again. Commit 746b6113 does less. A server's reply needs to know only that its stream broke, so only the drill's load keeps the error of a `send`.
A failed poll counts as an empty one, and the next asks for its error.

| Bytes on the device threads, at 3,700 commands a second on IOS | Before | After |
|---|--:|--:|
| A cached command | 120, of which system calls 51 | 74, of which 4 |
| Its record | | 111 |

Each is one run of an allocation profiler, and the first had twice the rate. A command leaves its packet's header, which is 32 bytes, and a share of its line's refresh. A record leaves a header too, a receipt of 30, a callback of 16, and 24 inside the metrics library.
Other threads left more: 91 bytes a command on the loop, and 1,100 a record in the audit log's, whose batches held about one record each at that rate.
