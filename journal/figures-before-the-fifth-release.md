# Figures from before 0.5.0

These stood in the manual until 0.5.0 was measured. "Now" is the commit that each section names. The authorizations on four cores are of 0.3.0.

Every run checks every answer. A wait counts from when its request was due. **Most targets for waits are missed.** The machines were shared virtual machines with AMD EPYC processors, Linux 7.3 and Temurin 25.
Their speed varies by a quarter or more from run to run, so trust ratios more than rates. [The journal](figures-of-earlier-releases.md) has the figures of earlier releases.

The **peak** is a whole carrier's: 3,000 logins, about 60,000 authorizations and 50,000 accounting records a second, from 45,000 devices. Four devices in five open a connection for each request.
**The limit** is a C server on epoll that permits every request unread. [Overload](../docs/overload.md) has the figures for restart storms and floods, and [Audit](../docs/audit.md) has those for the audit log.

```sh
./latchkey drill bench/peak.json --wan-rtt 80ms --seed N
```

## The peak on one server and one shard

```sh
bench/peak.py                    # IOS devices, with a new port for each login
bench/peak.py --mix all          # six platforms, which reuse their ports
bench/peak.py --checkout OTHER   # another built checkout
```

It needs a C compiler, OpenSSL's headers, and 32 CPUs that do nothing else. The server gets nine CPUs and the shard's three members six. They share one disk, and all traffic is on loopback.
This is one run of `--mix all --warmup 14 --seconds 10`, in which every answer was right. Waits are p50 and p99 in ms.

| | Latchkey | The limit, with IOS devices | Target |
|---|---|---|---|
| Cores | 8.3 | 3.4 | 1.9 times the limit's: **missed** |
| Memory of the four processes, GB | 2.1 | | 3: met |
| A command on a cached line | 0.27 and 8.0 | 0.15 and 0.80 | Twice the limit's p99: **missed** |
| A redemption; a mint is about the same | 4.5 and 21 | | 1.5 and 4: **missed** |
| An accounting record | 3.2 and 19 | | 1.5 and 4: **missed** |

These are three runs each of 0.4.0 and of commit 60b49aa7, in turn, with IOS devices, 14 s of warm-up and 9 s measured. The host withheld at most 0.3 CPUs, and every answer was right.

| | 0.4.0 | Now | Target |
|---|---|---|---|
| A mint, p50 | 6.8, 6.6, 6.5 | 4.4, 4.7, 3.5 | A quarter: **missed** |
| A mint, p99 | 19, 20, 19 | 127, 21, 17 | The same |
| A redemption, p50 | 7.8, 7.1, 6.9 | 4.7, 4.9, 3.7 | The same |
| A redemption, p99 | 26, 23, 19 | 128, 22, 18 | The same |
| A record, p50 | 10.7, 7.8, 7.3 | 3.4, 3.7, 2.7 | The same |
| A record, p99 | 33, 32, 24 | 126, 19, 15 | The same |
| A cached command, p99 | 9.7, 7.5, 4.7 | 122, 9.8, 5.2 | |
| Cores | 8.7, 8.7, 8.8 | 8.5, 8.6, 8.2 | |

In the first new run every kind of request stalled, though no collection took over 14 ms. The cause is not known.

The load begins with a step, whose first 3 s bring four times the peak's logins. After a fifth of the peak, the slowest command took 0.3 s. On a wholly cold server (`--first-rate 0`) it took 1.2 s.
While the host withheld about three CPUs, it took 1.9, 2.3 and 3.1 s, and a cached command's p99 afterwards was 48 ms.

Over half of the cores are the TACACS+ threads, and most of their time is the kernel's. [The journal](the-device-path-at-the-peak.md) has the other runs, and what was tried.

## Logins alone

```sh
bench/peak.py --only latchkey --rate 23000 --load='-s redeem -m64'
```

This sends mints and redemptions and no commands. The first row is from windows of 3 s after each of the runs above. The others are three alternating runs of 15 s, with commit ab7a5eb9.

| | 0.4.0 | Now | Target |
|---|---|---|---|
| The most logins a second, in thousands | 19.1, 18.6, 18.3 | 23.1, 23.4, 24.0 | 2.2 times: **missed** |
| A redemption at 17,000 a second, p50 in ms | 222, 113, 19 | 13, 12, 11 | |
| The same, p99 | 636, 467, 74 | 140, 42, 67 | |

That rate is near the limit of 0.4.0, so its waits vary widely. The busiest threads are the main loops of the server and of the shard's leader. [The journal](a-cheaper-login.md) says where the time goes.

### Beside etcd and Vault

```sh
bench/peers.py --clients 512 --warmup 14 --seconds 5
```

Each system has three durable members with TLS on the same three CPUs, which Latchkey's server shares. In etcd a mint is a put and a redemption is a compare-and-set. Vault gives one-time SSH passwords from its Raft storage.
Neither keeps an audit log. This is one run of commit cf02bb3a on held connections, in which every answer was right.

| | Latchkey | etcd 3.4.16 | Vault 2.0.1 | Target |
|---|---|---|---|---|
| Logins a second, from 512 clients | 5,693 | 1,833 | 1,126 | 10 times Vault's: **missed** |
| A redemption at 300 logins a second, p50 and p99 in ms | 2.5 and 9.1 | 2.1 and 10 | 8.7 and 26 | 0.6 of etcd's median: **missed** |
| A mint, the same | 2.9 and 9.8 | 2.1 and 11 | 26 and 76 | |

## A leader's failure

`bench/failover.py` kills or pauses a shard's leader under a checked load, and gives the longest wait of any mint or redemption.
These are three faults of each kind with `--rate 300`, a tenth of the peak. The lab and the load shared four CPUs, and every answer was right.

| The leader | Logins stalled for | Target |
|---|---|---|
| Is killed | 0.26, 0.28 and 0.42 s | 0.3 s, **missed** once |
| Falls silent | 0.49, 0.50 and 0.61 s | 0.7 s |

## The most that one server carries

```sh
bench/failover.py --rate 1000 3000 4000 5000 --trials 1 --fault killed --load=-E
```

This sends whole sessions to a server on nine CPUs, and kills the shard's leader at each rate. It is one run of commit ab7a5eb9, on a machine where the peak takes 9.9 cores. No answer was wrong.

| Logins a second: offered, carried | Commands a second | A command's p99 before the kill, ms | Longest login after it, s |
|---|---|---|---|
| 1,000, 989 | 16,528 | 4.5 | 0.15 |
| 3,000, 2,992 | 50,230 | 41 | 0.33 |
| 4,000, 3,365 | 55,602 | 880 | 1.9 |
| 5,000, 3,634 | 56,770 | 1,703 | 3.0, and commands took over 2 s |

With `bench/peak.py --devices 450000`, the peak took the same cores as with 45,000, and 5.3 GB in place of 2.2. A redemption's p50 and p99 were 13 and 99 ms, against 9 and 89. That is one run of each.

## A server's start

```sh
bench/start.py
```

This gives a server two CPUs, 45,000 devices and a million marks, and times it from its launch until it permits one shell and denies a revoked one. These are medians of five starts of commit ef5f4e3d, on a busy virtual machine with AMD EPYC processors.
The column for `crowded.options` and the rewrite were measured in the same way outside that script, the rewrite as the CPU time of the thread `snapshots`.

| | Default flags | `crowded.options` | Target |
|---|---|---|---|
| Seconds, from snapshots | 1.8 | | 1.5: **missed** |
| CPU-seconds, from snapshots and without | 2.8, 2.8 | 1.3, 1.5 | 2, and 1.0 when crowded: **missed** |
| MB, from snapshots and without | 162, 173 | 132, 140 | 128: **missed** |
| CPU-seconds to rewrite the whole snapshot | 0.21 | 0.18 | 0.15: **missed** |

Nearly half of the CPU time is the JVM compiling; [the journal](starts-take-turns.md) has the rest.

## One of many servers

```sh
bench/crowd.py --servers 16 --seconds 8 --rest 45
```

This gives each server one login, 40 commands and 16 records a second, with 45,000 devices and a million marks, and checks every answer. The figures are from one run on four CPUs of a busy virtual machine.

| | Measured | Target |
|---|---|---|
| An idle server: CPU ms and wake-ups a second, and MB | 7.5, 26, 151 | 3, 10, 100: **missed** |
| A loaded server, CPU ms a second | 62 | 25: **missed** |
| Its three members' share, idle and loaded | 2 and 40 | 6 when loaded: **missed** |

The members' share falls as servers are added, because more of them share each commit and sync. With 300 servers at half that load it was 7 ms.

`bench/storm.py` runs a drill and shows its CPU by role and by a server's age. In two [storms of 300 on 32 CPUs](../docs/overload.md), with seed 90131, a start took 2.0 to 2.5 CPU-seconds, a warm server 40 to 60 CPU ms a second, and all servers at most 43 GB.

A witness whose three members shared one CPU kept 1,000 idle servers under lease with 0.65 of it. Those servers ran without ports, in two JVMs of the test class `latchkey.node.IdleCrowdBenchmark`, in a lab of 42 devices.

## Restarts on separate machines

Commit 0166927 carried the peak on [47 virtual machines](separate-machines.md#restarts-and-a-power-loss-at-the-peak), with 18 servers of 4 cores. Every process was restarted in turn, and then
the largest region lost its power. This is one run, and the drill passed it.

| | Result |
|---|---|
| Good requests denied, of 24 million | None |
| Commands that a running server answered after 2 s | None |
| From a server's launch to its first answer, at most | 6.3 s |
| From the region's first open port until no mint was refused, while 5,000 more clients reconnected | 9.7 s. The last of those clients had its token after 12 s |
| The slowest of 84 revocations meanwhile, each on a new connection | 1.2 s |

## Authorizations a second on four cores

One server with its defaults: 45,000 devices, 8,200 live logins on 2,048 of them, 100,000 standing
marks, 20 rules, TLS between processes, and the audit log. Logins are drawn by Zipf's law. A tenth of
the commands are denied, and each denial is audited. None of Latchkey's answers was wrong.

Each cell is the median of three alternating runs of 2 s, then the worst and the best, in thousands. The machine had 32 CPUs, and all traffic was on loopback.

| Connections | Latchkey | tac_plus-ng | The limit | Against tac_plus-ng | Target |
|---|---|---|---|---|---|
| One for each request | 132 (104, 138) | 47 (46, 48) | 157 (151, 168) | 2.8x | 3.5x: **missed**. The limit itself is 3.4x |
| 15,000 held, opened at once | 217 (206, 267) | 125 (117, 129) | 298 (297, 299) | 1.7x | 2x: **missed** |
| 256 held | 277 (260, 282) | 213 (213, 234) | 448 (390, 469) | 1.3x | 85% of the limit: **missed**, at 62% |

With 15,000 connections Latchkey had no time-out, and tac_plus-ng had about 6,700 in each run.
The load is a closed loop, so waits show the queue: Latchkey's p99 was 14, 117 and 5.1 ms at worst, and tac_plus-ng's 13, 1,099 and 1.9 ms.

A held request costs the limit 9 µs, nearly all in the kernel, and Latchkey 14. The largest parts of the difference are MD5, the look-ups of the line and its ruling, and the audit of denials.
[The journal](device-listener.md) has what was tried.

- **tac_plus-ng** is 774d7b4 with four workers and gcc `-O2`, and has the same users and rules. It logs
  nothing, keeps no logins and checks no marks. `md5_xor` in its `packet.c` needs the two bounds of its
  `hash` array swapped, or the optimised build garbles packets. Restart it after a run with time-outs,
  which can leave one of its workers idle.
- **io_uring** sends the replies on held connections. Where Linux is older than 6.6 or refuses it, as
  container runtimes often do, the server sends them one by one, and answers about 7% fewer.

## Memory for shells

A store member keeps each line that has a live login and no stop record, and [some more](../docs/internals/shells.md).
This is one shard's state machine after 8 hours of 3,000 logins a second, with a tenth of the devices sending no stop records.

| Who logs in where | Live heap | A snapshot, on another thread | A login, from its mint to its records | 20,000 marks, one by one |
|---|---|---|---|---|
| As unevenly as in the drills | 754 MB | 1.5 s | 38 µs | 0.5 s |
| Far more evenly | 1,436 MB | 2.8 s | 29 µs | 0.7 s |

The run leaves out the other devices' logins after the first 150 s, since their lines are bounded. It also leaves out their NX-OS names, at 8 bytes for each user, device and sign-in in a day.
A shard [throttles mints](../docs/overload.md) as it nears three quarters of its heap's limit. So give such members a limit of 4 GB, or [add shards](../docs/growing.md).

To measure a shard's state machine alone, run `scripts/simulate.sh 0 0` to build it, and then this. [The journal](a-cheap-step.md) has earlier results.

```sh
java -XX:+UseCompactObjectHeaders -cp "tests/target/test-classes:$(<target/test-classpath)" latchkey.store.StepCost 2880 --silent
```

## 7,000 sign-ins in a minute

One server had four CPUs of an eight-CPU AMD EPYC virtual machine, and the rest of the lab and its load filled the other four. `latchkey drill` sent it 60 sessions a second,
with `code_sign_ins_per_s` at 2 and at 53, which is the largest region's share of the crowd. Each cell has one run on each of three machines.

| | Without the crowd | With it |
|---|---|---|
| Sign-ins refused | 0, 0, 0 | 0, 0, 0 |
| Sign-in, p99 ms, with 80 ms between regions | 459, 420, 322 | 758, 504, 430 |
| Authorize, p99 ms | 20, 23, 16 | 45, 100, 23 |
| Redeem, p99 ms | 28, 29, 28 | 72, 100, 33 |

The target that devices' p99 stays within 10% is **missed**, though runs differ as much among themselves. The first run with the crowd also **failed**, with 37 good commands denied; the one that we read came
4 s after its cold start. [The journal](a-crowd-signing-in.md) has other runs.

## The storms on separate machines

Each ran at the whole peak with default settings, in regions that were 40, 80 and 150 ms apart. There were 18 servers of 4 cores, and members of 2. Each row is the latest run, and [the journal](the-storms-at-full-size.md) has the layouts, the commits and the earlier runs.

| Drill | Result | Target |
|---|---|---|
| Resent redemptions, while leaders and servers are killed and paused. Devices were on their server's machine | No violation and nothing unexplained | Met |
| 20,000 marks during a partition of 131 s | No violation. The slowest denial came 1.6 s after the heal | 2 s: met |
| | The cut region's p99 to redeem doubled while it caught up, from 124 to 251 ms | 1.5 times: **missed** |
| The same, past a ceiling of 60 s | No violation. The region reopened 1.0 s after the heal | Met |
| Two restart storms of 300 servers on 104 cores, in a cut region with a million marks | **Failed.** 32,629 of 11.5 million good commands were denied, and 2,602 that were owed a denial got no answer. No server permitted a revoked shell | None: **missed** |
| | The last server answered after 36 s | 8 s: **missed** |
| The same, with [`crowded.options`](../docs/configuration.md) | **Failed**, with 1,893 denied and 502 unanswered. The last server answered after 20 s | **Missed** |

## Ten times the peak

These runs had all three regions on separate machines, and killed a shard's leader and a server. Each server shared a 6-core machine with its load, so device traffic crossed the network only after a fault.
A round trip inside a region took 2 to 3 ms, and 7 ms or more at p99. Each row is one run of 0.3.0, but for the last, which is of commit e7b17b32.

| Times the peak | Servers, shards | Authorizations a second | Cores: servers, stores | p99 ms: authorize, redeem | The load's lateness, p99 ms | Good commands denied |
|---|---|---|---|---|---|---|
| 1 | 9, 3 | 64,792 | 15.8, 5.2 | 21, 43 | 6.5 | None |
| 3 | 27, 4 | 194,940 | 46.8, 9.4 | 30, 129 | 11 | None |
| 10 | 90, 12 | 647,433 | 158.7, 29.8 | 96, 410 | 76 | **44** of 87.6 million |
| 10 | 73, 15 | 644,969 | 122.1, 30.2 | 1,982, 383 | **9,437** | None of 86.5 million |

The 44 came when a shard with 2,700 logins a second changed its leader, and answered nothing for 1.8 s. The targets of 70 cores, and of 3 and 10 ms above the network's round trips, are **missed**.
[The journal](ten-times-the-peak.md#in-all-three-regions) has the plots and the profile.

**The last run did not pass either.** The hosts withheld 100 of its 672 cores, and its load ran too late for a verdict. The killed server's devices moved to a machine that was already full.
Forty commands that were owed a denial got no answer, 2,542 good ones had no permit within 2 s, and 16 mints from other regions were held up. [Its journal](the-most-a-server-carries.md#ten-times-the-peak) has the rest.

## Adding shards at the peak

One region carried `peak-in-one-region` on separate machines, and [grew](../docs/growing.md) from one shard to four. It had six servers of 8 cores, each with a load process beside it,
and members of 2 or 4 cores. The other regions were 80 ms away. The first shard's leader was killed with 45% of the steps done, and the receiving shard's leader at 80%. Each came back after 5 s.

| One run, with seed 82619 | |
|---|---|
| Violations, good commands denied, and requests unanswered | 0 |
| From the command to the last of 675 steps | 136 s |
| Longest wait for a command, a mint and a redemption | 446, 420 and 378 ms |
| p99 of the same, and of the load's own lateness | 25, 58, 55 and 7 ms |

The audit log was not searched after this run. To try it on one machine, add `{"at_s": 50, "do": "grow", "region": 0, "shards": 4}` to a workload's faults.
