# Figures on the way to 0.7.0

The manual's page on performance gives each figure once. These are its tables as they stood at 85cbf0c7, before the release's last runs. They mix builds of 0.7.0 with earlier releases, and each names its commit.
The machines were virtual, with 32 AMD EPYC CPUs, unless a section says otherwise. Waits are in ms.

## The peak on one server and one shard

```sh
bench/peak.py --warmup 14 --seconds 12 --no-rest   # --checkout OTHER times another built checkout
```

The server gets nine CPUs and the shard's three members six. They share one disk.
The load has six platforms, 400 roles, and commands of which many are distinct, long, denied or secret.
The releases ran in turn, three times each. **0.6.0 failed every run**, with late or wrong answers, and only its second kept up. The later commit passed these three. A run of eef36366 failed when its host withheld 2.5 CPUs.

| | 0.6.0 | Commit b9e29fa4 | The limit | Target |
|---|---|---|---|---|
| CPUs that the host withheld | 2.3, 0.0, 0.0 | 0.1, 0.0, 0.5 | 0.0, 0.0, 0.0 | |
| Cores | 8.3, 9.6, 10.4 | 9.1, 8.7, 9.1 | 3.1, 3.1, 3.2 | 1.7 times the limit's: **missed** |
| Cached command, p50 | 2.3, 0.75, 136 | 0.45, 0.30, 0.47 | 0.12, 0.12, 0.14 | |
| Cached command, p99 | 2,633, 75, 1,756 | 45, 14, 18 | 2.6, 0.6, 2.3 | Twice the limit's: **missed** |
| Mint, p50 | 15, 5.9, 533 | 3.3, 3.1, 4.2 | | 0.4 of 0.6.0's: **missed** |
| Mint, p99 | 2,413, 27, 1,956 | 20, 17, 18 | | The same |
| Redemption, p50 | 14, 7.7, 554 | 4.8, 3.8, 5.6 | | The same |
| Redemption, p99 | 108, 122, 2,054 | 74, 25, 40 | | The same |
| Record, p50 | 13, 5.3, 154 | 5.3, 3.7, 6.1 | | 0.45 of 0.6.0's: **missed** |
| A command's p99 in the step from idle, which opens four times the peak's logins | 4,558, 1,314, 1,926 | 905, 292, 1,232 | 25, 26, 38 | 50: **missed** |
| GB | 4.3, 3.7, 4.4 | 3.2, 3.1, 3.2 | | |

These runs left out the packing of audit files, which is now done at once. [The journal](the-peak-after-the-redesigns.md) says where the time goes.

These are [single runs of later commits](the-device-path-against-its-targets.md), with no CPU withheld unless they say so.

| | Commit | Result | Target |
|---|---|---|---|
| The peak, with packing | 334dbf64 | 8.8 and 9.4 cores. A cached command's p99 is 8.7 and 11.5 | As above: **missed** |
| A quarter of the peak | 334dbf64 | 3.2 cores, and a p99 of 2.1 | |
| The worst second's p99 from idle to the peak, with no shells open | 99ff6597 | 45. It was 62 at 42060239, with 3 CPUs withheld | 50: met once |
| The p99 while a grant is edited each second | 334dbf64 | 17 | Within a fifth: **missed** |
| Twice the peak; 10,000 RADIUS logins a second | 42060239 | Seconds late; 7,900 a second. The host withheld 7 to 10 CPUs | Both **missed** |

### Logins

These are at the peak with `--mix ios`, which 0.6.0 also carries. The host withheld up to 1 CPU, and no answer was wrong. [The journal](logins-beside-0.6.0.md) has the method.

| | 0.6.0 | Commit c5c39112 | Target |
|---|---|---|---|
| Mint, p50 | 4.8, 3.7, 3.2 | 3.7, 3.5, 3.3 | 0.4 of 0.6.0's: **missed** |
| Mint, p99 | 24, 19, 16 | 14, 11, 12 | The same |
| Redemption, p50 | 4.9, 3.9, 3.4 | 4.1, 3.8, 3.6 | The same |
| Redemption, p99 | 27, 21, 19 | 19, 14, 14 | The same |
| Three members' cores | 1.9, 1.9, 1.7 | 2.0, 1.8, 1.7 | 1.2: **missed** |
| Logins alone, thousands a second | 21, 16, 20 | 22, 23, 21 | Twice: **missed** |
| The longest login when the leader is killed (`failover.py`) | | 214, 183, 85 | 300: met |
| The same when it falls silent | | 684, 597, 694 | 700: met |
| 7,000 sign-ins at one server, offered in a minute | | All succeeded, in 98 s. A command's p99 rose from 3.5 to 14 | A minute, and a fifth: **missed** |

## The peak in three regions

```sh
./latchkey drill bench/peak.json --wan-rtt 80ms --seed 738161   # and the next two seeds
```

The whole cluster and its load share one machine. No run had a wrong answer.

| | 0.4.0 | Commit a97a533e | Target |
|---|---|---|---|
| Verdict | **Failed** on refused mints, passed, passed | All passed | |
| CPU-seconds withheld | 528, 14, 20 | 66, 147, 58 | |
| Command, p99 | 782, 44, 36 | 39, 65, 43 | A quarter: **missed** |
| Redemption, p50 | 62, 14, 14 | 14, 23, 16 | |
| CPU-seconds of servers and stores | 1,491, 1,712, 1,728 | 1,601, 1,547, 1,612 | Two thirds: **missed** |

## The audit log

```sh
bench/audit.sh FOLDER write   # then search, longer, cold, lab, kafka and syslog
```

These are from commit c5dbe592, with 200 million packed records of 16.8 bytes each. Times are seconds, from three searches. [The journal](audit-searching.md#at-full-size) has the method.

| Search | Found | One member's part | With ten times the files | With cold files | The whole command, over 80 ms | Target |
|---|--:|---|---|---|---|---|
| A word | 0 | 5.8 to 6.7 | | 7.0 to 8.8 | 11.0 to 12.4 | 20 |
| An engineer | 521 | 0.03 | 0.03 to 0.04 | 0.06 to 0.07 | 1.0 to 1.1 | 1: **missed** by the whole command |
| A device | 2,120 | 0.11 to 0.18 | 0.13 to 0.29 | 0.18 to 0.24 | | The same |
| A busy engineer | 5,872 | 0.31 to 0.34 | 0.36 to 0.39 | 0.42 to 0.47 | 1.9 to 2.3 | The same |

A word takes about three times as long in files that an earlier release packed, and over ten times as long in files of lines.
Beside 60,000 new records a second, an export gains 180,000 to 219,000 a second on a backlog with Kafka, and about 230,000 with rsyslog. Both ran over loopback, and Kafka with one replica.

At the peak a record with its three copies takes 2.2 to 2.3 times the limit's CPU, so the target of 1.6 is **missed**. Packing is 0.74 to 0.82 cores of that, and keeps up. Those [two runs](audit-hops.md#the-peak-afterwards-and-what-stands-in-the-way) had a noisy host, and failed with late answers.

## Beside etcd and Vault

```sh
bench/peers.py --clients 512 --warmup 14 --seconds 5
```

Each has three durable members with TLS on three CPUs, which Latchkey's server shares. etcd does a put and a compare-and-set, and Vault gives one-time SSH passwords. Neither keeps an audit log.

| Three runs | Commit ae284662 | etcd 3.4.16 | Vault 2.0.1 | Target |
|---|---|---|---|---|
| Thousands of logins a second | 7.7, 8.6, 7.4 | 2.4, 2.6, 2.3 | 1.3, 1.3, 1.2 | 10 times Vault's: **missed** |
| Redemption at 300 a second, p50 | 1.9, 1.4, 1.7 | 1.8, 1.8, 2.0 | 6.4, 7.6, 8.1 | 0.6 of etcd's: **missed** |

## Commands a second

```sh
cc -O2 -pthread -o tacload bench/tacload.c -lm
bench/authorize.py run ./tacload         # --help says how to add another server
```

One server has 45,000 devices, 8,200 live logins, 100,000 marks and 20 rules. A tenth of the commands are denied and audited. None of Latchkey's answers was wrong or missing.
Each cell is thousands a second on four cores: the median of three alternating runs of 3 s, then the worst and the best.

| Connections | Commit ae284662 | The limit |
|---|---|---|
| One for each request | 100 (87, 106) | 121 (114, 129) |
| 15,000 held | 206 (205, 228) | 311 (287, 317) |
| 256 held | 236 (224, 264) | 356 (328, 359) |

**On one CPU, tac_plus-ng is nearly as fast on held connections.** These are three alternating runs on a busy machine, with the load on two other CPUs.
tac_plus-ng (843586f, `-O2`) has the same users and rules, but logs nothing and checks no logins or marks.

| Connections | Commit 696962b7 | tac_plus-ng | Ratio | Target |
|---|---|---|---|---|
| One for each request | 28 (28, 32) | 15 (13, 17) | 1.8 | 3: **missed** |
| 256 held | 121 (77, 133) | 91 (76, 92) | 1.3 | 1.5: **missed** |

## What people and scripts wait for

```sh
bench/calls.py --large   # name two checkouts to compare them
```

The cluster is idle, with 45,000 devices, 20,000 rules, a million marks, and 80 ms between regions. Each cell is the median of three alternating runs of commit 4d995869, with 0.6.0 in brackets. The host withheld 0.1 CPUs.
A command spends about 0.45 s starting its JVM. [The journal](every-call-that-users-wait-for.md) has 39 calls, their worst runs, and a small cluster.

| | The command | The API | Python |
|---|---|---|---|
| A sign-in by code | 726 (1,127) | 216 (285) | |
| A token | 464 (512) | 4.7 (3.9) | 3.2 (3.6) |
| 300 tokens, in all regions | 1,546 | | 659 (677) |
| A revocation | 1,297 (1,429) | 267 (269) | |
| A change of one device | 1,142 (2,930) | 392 (1,596) | |
| All devices | 1,894 (2,116) | 775 (646) | |
| One device's logins in a small audit log | 1,184 (1,812) | 254 (175) | |
| A backup | 3,743 (5,531) | | |

[Trying a change](../docs/changing.md) of everybody's role on an hour of the peak took 29, 35 and 40 s (`bench/replay.py`, commit 8e52a7cc). The host withheld 0, 1.5 and 3.8 CPUs.

## Not measured again for this release

[The journal](figures-before-the-fifth-release.md) has each method and every run. [Overload](../docs/overload.md) covers restart storms and floods.

| What, and its script in `bench/` | Commit | Result | Target |
|---|---|---|---|
| The most that a server on nine CPUs carries (`failover.py`) | ab7a5eb9 | 3,400 logins with 56,000 commands a second, at a command's p99 of 880 | |
| The peak with 450,000 devices (`peak.py`) | ab7a5eb9 | The same cores, and 5.3 GB | |
| [A server's start](storms-of-300-and-1000-servers.md#ten-times-the-data) on two CPUs, with a million marks and 14% of the CPU withheld (`start.py`) | dbbcd88d | 1.45 CPU-seconds and 145 MB in a crowd, and 2.6 and 219 MB alone. The same CPU at ten times the data | Under 1: **missed**. A fifth more at ten times: met |
| [One of 8 small servers](a-light-servers-cost.md) on four CPUs, idle and at 170 requests a second (`crowd.py`) | efb3beb7, 5ad009e6 | 6.4 and 150 CPU ms a second | 3 and 53: **missed** |
| An import of 45,000 devices and 60,000 marks, with 100 servers on one machine (`bulk.py`) | 792af49d | Passed. No lease was lost, and no command took over 0.6 s | Met |
| [A shortened storm of 300 servers](a-storm-with-and-without-yielding.md#a-quarter-of-the-cpus-instead) on one machine, with no CPU withheld | 792af49d | **Failed.** The last answered after 52 s. 7 good requests were denied at the heal. Every owed denial came | A pass, in 20 s: **missed** |

### On separate machines

Each row is one run.

| Drill | Commit | Result |
|---|---|---|
| [The peak on 47 machines](separate-machines.md#restarts-and-a-power-loss-at-the-peak), through a rolling restart and a region's loss of power | 0166927 | Passed. None of 24 million good requests was denied |
| [Growing from one shard to four](adding-shards.md) at the peak, with two leaders killed | 9db9953 | No wrong answer. It took 136 s, and the longest wait was 446 ms |
| [20,000 revocations during a partition](the-storms-at-full-size.md) | 2445300 | No wrong answer. All held 1.6 s after the heal. A redemption's p99 doubled, which **misses** the target of 1.5 times |
| [Two restart storms of 300 servers](storms-of-300-and-1000-servers.md#300-servers-that-warm-up) on 152 cores, at the peak, with 4 to 10% of the CPU withheld | dbbcd88d | **Failed**, since 3 RADIUS logins timed out. No command got a wrong or late answer. Half opened after 8 s and the last after 17, which **misses** 2 and 5. The servers used 42 cores, against a target of 16 |
| [An import of 45,000 devices and a million marks](storms-of-300-and-1000-servers.md#1000-servers-an-import-and-a-million-marks), with 1,000 servers at the peak and 11% withheld | dbbcd88d | **Failed.** A third of the servers lost their leases for a moment, and over 1,100 of 16 million good requests were denied. No leader changed |
| [Two restart storms of those 1,000](storms-of-300-and-1000-servers.md#1000-servers-the-storm), and a heal with 20,000 marks | dbbcd88d | **Failed.** The last opened after 26 s, and 96,501 good requests were denied. The marks held 2.2 s after the heal, and no revoked shell was permitted |
| [Ten times the peak](ten-times-the-peak-again.md) on 77 servers and 16 shards, with a leader and a server killed, and 15% of the CPU withheld | dbbcd88d | **Did not pass.** Two servers that lost half their CPU denied 5,107 of 87 million good requests, and 70 owed denials got no answer. It took 153 cores, and 130 on 57 servers, which **misses** the target of 100. A command's p50 was 0.7 and its p99 395 |
| The same, when the busiest region loses power | dbbcd88d | **Failed.** The region was back to normal 25 s after its start, and the others were unharmed. But 5,419 good requests were denied, and 1,583 owed denials got no answer |
| One region's load rises until it breaks, on 17 servers and 4 shards | dbbcd88d | At 13,000 logins a second, 1% of sessions failed, and at 18,000, 4%. The machines ran out of CPU, which they shared with the load. 610 of 30 million good requests were denied |
