# Figures of 0.1.0 and 0.2.0

These stood in the manual until 0.3.0 replaced them. Those outside the section on 0.2.0 are of 0.1.0, or of earlier commits where so marked. The drills had the rates and fleet of
`bench/peak.json`, a longer list of commands, and 80 ms between regions.

## Version 0.2.0

**No run at the full peak has been judged yet**, because the load ran late in each. These are of commit 9feefe8, with 80 ms between regions.

| Run | Result |
|---|---|
| `half-failures.json` at half the peak, two seeds | Both passed. The slowest login took 1.4 s |
| The same at the peak | Unjudged, with no violation. The load ran 9 s late |
| From "saved" to denial, at 0.3 of the peak, the worst of each of three runs | Connected: 178, 219 and 40 ms, where 0.1.0 took 287, 298 and 281. After a heal: 481, 658 and 477 ms, which is **slower** than its 316, 464 and 198 |
| 30 minutes at the peak in one region, on 28 CPUs (`no_stop_share` 0.1, `login_lifetime=5m`) | Unjudged: the load ran up to 2.6 s late. No wrong yes in 5.6 million logins. But 60 commands that were to be denied got no answer, and 3,500 good ones of 125 million were denied. The p99 to authorize was 1.3 s |

## The carrier's peak in one region

`region_share` is `[1, 0, 0]`: two servers and one shard. The cluster and its load share a VM with 32 CPUs of an AMD EPYC.
These are three runs of 70 s, the first 40 being warm-up, with no violation and no time-out.

| Waits in ms | p50 | p99 | p99.9 | Target |
|---|---|---|---|---|
| Authorize | 0.6, 0.6, 0.9 | 10, 14, 23 | 20, 40, 57 | p99 2, p99.9 20: **missed** |
| Mint | 4.8, 4.7, 5.7 | 19, 23, 40 | 32, 46, 71 | p99 10: **missed** |
| Redeem | 4.6, 4.5, 5.5 | 15, 18, 27 | 29, 33, 50 | p99 10: **missed** |
| The load's lateness | | 8, 11, 30 | | |

All six servers and nine store members, idle ones included, used at most 10.8 cores (target 12: met), and 3.1 and 4.3 GB (PSS).
On an earlier commit, when the VM's host withheld 285 and 552 CPU-seconds, the p99 to authorize was 1 and 10 s, and the second run failed.

The p99 is set by pauses for garbage collection, in the servers, the stores and the load, and by waits for a CPU. Collectors
without pauses need CPU that this machine did not have; [the journal](garbage-collector.md) has the trials.

## Other shapes

One run each, with no time-out, and no violation. The last three ran on [separate machines](ten-times-the-peak.md).

| Shape | Result | Target |
|---|---|---|
| A mint from another region, 80 ms away | p50 88 ms, p99 139 | 90 ms: met at the median only |
| A store leader killed twice | Redemptions resumed within 0.54 s | 1 s: met |
| From idle to 1.5 times the peak on nine new servers, one job sending half (`principal_skew` 1.87) | The others' p99, from the send: authorize 4 ms, redeem 41, mint 72. All under 20 after 4 s. One 32-CPU machine carries it with no time-out, but its load falls 1.2 s behind. On 25 CPUs, an earlier commit's mints timed out | 20 ms: **missed** |
| Every device spreads over 24 servers (`spread_share` 1) | It holds. Authorizing takes 6.7 ms, and 25 at p99, across a network with a 2 ms round trip | 5 ms: **missed** |
| 300 servers restart with a million marks, on 104 cores, with [`crowded.options`](../docs/configuration.md) and 600 logins a second | A median of 3.0 CPU-s (at most 5.6) and 166 MB each. All answered within 16.4 s, and 14.0 s the second time | 3 CPU-s, 150 MB, 15 s: **missed**, narrowly |

With the default flags and the whole peak, those 300 servers filled their 104 cores with compiling, and denied 0.8% of good commands.

## Through faults

Full-scale drills on one machine: retransmit storms, restart storms, heal floods and member faults. Version 0.1.0 (4c8a2ab) ran
one seed of each, and earlier commits three. They had no violation in 44 and 126 million answers. Each cell is the worst case.

| | 0.1.0 | Earlier commits | [Separate machines](separate-machines.md), earlier | Limit |
|---|---|---|---|---|
| From "saved" to denial on every connected server | 0.54 s | 0.83 s | 0.72 s; 3.3 s for one probe that a full network link held up | 2 s |
| From a heal to denial | 0.67 s | 1.0 s | 1.8 s after a real 135 s partition | 10 s |
| Longest gap in a region's answers, with members killed, paused or wiped | 0.54 s | 0.61 s | | |
| From the restart of all of a region's servers to the last one's first answer | 3.9 s | 6.7 s, in one further run | 11 s after a region's power loss | |
| p99 to redeem while 20,000 marks arrive, against before: the healed region | 2.05 times (21 to 42 ms): **missed** | 1.2 times | | 2 times |
| The same, in the other regions | 1.8 times | 1.7 times | | 2 times |

With a 30 s ceiling, the healed region reopened in 0.53 s.

The [independent check](checking-from-outside.md#the-repeat) and the drill both judged these 15-minute runs, and neither found a violation.

| Commit | Machines | Load | Random faults | Slowest denial: connected, healed | Commands that a running server answered after 2 s |
|---|---|---|---|---|---|
| 4c8a2ab | 23 | A quarter of the peak | 180 | 0.62 s, 3.0 s | None of 19 million |
| 9d4d1ac, earlier | 45 | The peak | 155 | 1.2 s, 6.1 s | 1,653 of 78 million, all but 11 by one overloaded server |

## Authorizations a second on four cores

One server with its defaults: 45,000 devices, 8,200 live logins on 2,048 of them, 100,000 standing
marks, 20 rules, TLS between processes, and the audit log. Logins are drawn by Zipf's law. A tenth of
the commands are denied, and each denial is audited. Every answer is checked, and none was wrong.

Each cell is the median of three alternating runs, then the worst and the best, in thousands.

| Connections | Latchkey | tac_plus-ng | The limit | Against tac_plus-ng | Target |
|---|---|---|---|---|---|
| One for each request | 167 (141, 175) | 52 (52, 53) | 194 (180, 218) | 3.2x | 2x: met. The aim of 3x is met in two runs of three |
| 15,000 held, opened at once | 308 (295, 311) | 170 (161, 221) | 389 (336, 399) | 1.8x | 2x: **missed** |
| 256 held | 379 (379, 393) | 261 (257, 268) | 462 (461, 477) | 1.45x | 1.5x: **missed**; 82% of the limit |

With 15,000 connections Latchkey had no time-out, and tac_plus-ng had 11,000 to 16,200 in each run.
The load is a closed loop, so waits show the queue: Latchkey's p99 was 9.5, 74 and 1.7 ms at worst, and
tac_plus-ng's 12, 2,005 and 1.5 ms. After these runs the server held 740 MB (PSS).

- **The limit** is a C server on epoll that permits every request unread.
- **tac_plus-ng** is 774d7b4 with four workers and gcc `-O2`, and has the same users and rules. It logs
  nothing, keeps no logins and checks no marks. `md5_xor` in its `packet.c` needs the two bounds of its
  `hash` array swapped, or the optimised build garbles packets. Restart it after a run with time-outs,
  which can leave one of its workers idle.
- **The machine** is a VM with 32 CPUs of an AMD EPYC, on Linux 7.3 and Temurin 25. All traffic is on
  loopback. Other work ran on it, at a load average of 10 to 24 including the benchmark's own, so
  trust the ratios more than the rates. The generator used at most 14 of its 20 threads' time for
  the first row, and 5.5 of 8 for the others.
- **io_uring** sends the replies on held connections. Where Linux is older than 6.6 or refuses it, as
  container runtimes often do, the server sends them one by one, and answers about 7% fewer.

### Why held connections miss

A request costs the limit 8.6 µs, nearly all in the kernel, and Latchkey 10.4. It would have to fall
to 10.2 for 1.5x. With 15,000 connections the limit itself is only 2.3x tac_plus-ng. This profile has
256 connections, two CPUs and no io_uring:

| Share of the server's CPU | |
|---|---|
| 71% | `send`, `recv` and `epoll_pwait`. On loopback a `send` also delivers the packet and wakes the generator |
| 10% | MD5 pads: six or seven blocks a request, each of which needs the one before |
| 6% | Look-ups of the line, its marks and the ruling, mostly cache misses |
| 2% | The audit of denials |
| 1% | Leases, and reading busy lines again from the store |
| under 1% | Garbage collection |

The rest is decoding, copying and compilation. [The journal](device-listener.md) has what
was tried.

## The peak on one server and one shard, at 0.3.0 and 0.4.0

The server had nine CPUs and the shard's three members six, on one machine with 32 CPUs and one disk. The load was `peakload`, a C program that is not part of this repository, on loopback.
These are five runs of 20 s, each after 28 s of warm-up, on a day when the machine was slow and the limit took 3.2 cores. The second had the JVM's default inlining. Every answer was right. The last is of commit 6339eaf, which compresses the audit log harder,
and the others are of 9f44487. In one more run the load died in its warm-up, most likely because the server fell behind until the load had used its 20,000 sockets.

| | The runs | Target |
|---|---|---|
| Cores | 8.5, 8.7, 9.0, 9.4, 8.5 | 6: **missed** |
| Memory of the four processes, GB | 1.9, 2.1, 2.0, 1.9, 2.0 | 3: met |

Four of them gave waits, as p50 and p99 in ms.

| | The runs | Target |
|---|---|---|
| A redemption; a mint is about the same | 5.7 and 21, 5.8 and 17, 11 and 41, 5.0 and 16 | 1.5 and 4: **missed** |
| An accounting record | 5.1 and 24, 4.8 and 16, 9.7 and 41, 7.1 and 23 | 1.5 and 4: **missed** |
| A command on a cached line | 0.25 and 6.4, 0.23 and 4.3, 0.56 and 14, 0.25 and 4.6 | p99 1: **missed** |

Waits are several times longer while the host withholds a CPU or more, and [one such run](two-builds-at-once.md#all-of-it-together) had wrong or missing answers.

Over half of the cores are the TACACS+ threads, and three quarters of their time is the kernel's. [The journal](login-path.md#why-the-aims-are-missed) says where the waits go.

### What the fixes of 0.4.0 cost

These have the same load and layout on 32 CPUs, at 2,000 logins a second, with the two commits in turn, three times each. Every answer was right. At 3,000 the load died in all three runs of 0.3.0 and in one of commit a1cbb11, and another run of that commit had closed connections.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Cores | 7.1, 6.9, 7.0 | 7.1, 7.0, 7.2 |
| Memory, GB | 1.7 | 1.7 |
| A redemption, p50 and p99 in ms | 4.0 and 14, 5.8 and 25, 3.6 and 12 | 3.9 and 12, 3.6 and 12, 4.1 and 12 |
| An accounting record | 3.4 and 18, 5.3 and 23, 3.0 and 13 | 3.5 and 14, 3.2 and 13, 3.5 and 14 |
| A command on a cached line | 0.17 and 2.8, 0.23 and 4.5, 0.17 and 2.1 | 0.17 and 2.6, 0.17 and 2.7, 0.18 and 2.8 |
| CPUs that the host withheld | 0.2, 1.5, 0.0 | 0.1, 0.0, 0.0 |

So the fixes cost nothing that these runs can tell apart. The waits follow what the host withholds: three runs of commit cc41d73, with 1.3 to 2.8 CPUs withheld, had medians of 5.6 to 8.9 ms for a redemption.

