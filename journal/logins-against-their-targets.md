# Logins and ten times the peak, against their targets

**Most are missed.** Only the time to replace a leader, and two of the three aims for a loss of power, are met. Waits are in ms.

| | Target | Result | Commit | What stands in the way |
|---|---|---|---|---|
| The wait, split by hop | A table | [Done](where-a-logins-time-goes.md), and [again afterwards](fewer-hops-in-a-commit.md) | d000f1c4 | |
| A mint at the peak: p50, p99 | 0.4 of 0.6.0's | **Missed**: [0.95 and 0.63](logins-beside-0.6.0.md#the-peak) | c5c39112 | The target is 1.5. A sync and the wait for it take 1.3 to 1.6, and the rest is mostly wake-ups |
| A redemption | The same | **Missed**: 0.97 and 0.67 | c5c39112 | The same. The slowest wait for device threads |
| Logins alone, on one shard | Twice 0.6.0's | **Missed**: 1.1 times | c5c39112 | The leader's loop [spends 30 µs on each](fewer-and-fuller-entries.md#why-the-leaders-loop-idles), which allows 33,000 of the 41,000 |
| Three members' cores | 1.2 | **Missed**: 1.7 to 2.0 | c5c39112 | Their loops take 0.8, and Raft and the logs 0.4. With [4 ms between entries](fewer-and-fuller-entries.md#what-each-change-gains) all is still 1.4 |
| Logins, over Vault's | 10 | **Missed**: [8.2 to 8.8](#beside-vault-and-etcd) | c348f94c | A login takes 300 to 380 µs of the three CPUs, and ten needs 270 to 320 |
| A leader is killed; falls silent | 300; 700 | **Met**: [at most 214; 694](logins-beside-0.6.0.md#a-lost-leader-at-the-peak) | c5c39112 | |
| 7,000 sign-ins in a minute | All succeed, and a command's p99 rises by under a fifth | **Missed**: all succeeded, in 98 s, and the p99 rose from 3.5 to 14 | c5c39112 | [Hashing needs 3.4 cores](#why-a-crowd-signs-in-slowly), and about half of that is the kernel's |
| Twice the peak on one machine | A rehearsal | **Failed**, [with no wrong yes or no](#twice-the-peak-on-one-machine) | c348f94c | The 32 CPUs were full, and the load took 12 |
| `tenfold.json` | A pass, on 100 cores | **Missed**: [no verdict, on 130 and 153](ten-times-the-peak-again.md) | efb3beb7, dbbcd88d | [100 cores need full servers, and a pass on these hosts needs empty ones](ten-times-the-peak-again.md#what-stands-in-the-way) |
| The same at four times the peak | A verdict, with P13 | [**Failed**](ten-times-the-peak-again.md#a-run-that-can-be-judged): 4 of 34.8 million good requests were denied, and 3,251 tries of mints got no token. P13 held | 85cbf0c7 | All came from four machines whose hosts withheld up to 63% |
| The busiest region loses power: promises | None breaks | **Missed**: [5,419 good requests were denied](ten-times-the-peak-again.md#the-second-runs-the-product-of-dbbcd88d-77-servers-and-16-shards), and 1,583 owed denials got no answer | dbbcd88d | Cold servers met a backlog in their first ten seconds, with 17% of the CPU withheld. It is known issue 32 |
| The other regions' sessions | 99.9% | **Met** for clients that had power: 99.96%. With those in the lost region it is 97.4% during the loss | dbbcd88d | |
| The region's return | 30 s | **Met**: 25 s | dbbcd88d | |
| One region until it breaks | The rate, the cause, and P14 | [13,000 logins a second](ten-times-the-peak-again.md#one-region-until-it-breaks). **P14 did not hold** | dbbcd88d | The CPUs of the servers on the worst hosts, which they shared with the load |
| Fix that, and find the next | | **Missed**: nothing was fixed | | The load cost as much as its servers, so more of it measures the machines. The next would be a leader's loop, which was 56% busy |
| The sizing table | From these runs, and as in the README | Done: both say 8 or 9 cores for the peak, on three 8-core servers and a shard | | Servers that carry 300 logins a second need twice as much |

## Beside Vault and etcd

All three were up on a machine of 32 virtual EPYC CPUs, each on three of its own, and the load took turns (7e15e318, `scratch/peers.py`). Each had 25 s of load beforehand, and a turn was 2 s of warm-up and 4 s measured, with 512 clients.
The host withheld under 0.05 CPUs, and no answer was wrong.

| Logins a second | First | Second | Third |
|---|--:|--:|--:|
| Latchkey | 7,944 | 9,892 | 8,408 |
| etcd 3.4.16 | 2,006 | 2,250 | 2,026 |
| Vault 2.0.1 | 951 | 1,124 | 1,030 |
| Latchkey over Vault | 8.4 | 8.8 | 8.2 |

The last figure was about 6, at 7,400 to 8,600 against 1,200 to 1,300. So most of the gain is that Vault was slower on this machine.

## Twice the peak on one machine

```sh
./latchkey drill bench/tenfold.json --scale 0.2 --wan-rtt 80ms --shards 2
```

Six servers, 21 members and the load shared 32 CPUs. The host withheld 0.3 on average, 1 to 3 were idle, and the load was at most 0.1 s late. **The run failed, because over half of the sessions got no token.**

| | |
|---|---|
| Logins a second: offered, carried | 6,000, 2,652 |
| Good requests denied | None of 7.1 million |
| Owed denials that did not come | None of 627,000 |
| P13; P14 | None wrong of 261,750; of 1.2 million |
| Tries of mints that were refused, timed out or not sent | 916,000 of 1.47 million. 69,000 logins were near a kill, and count against P12 |
| A command: p50, p99 | 37, 860 |
| Cores: the load, servers, store members | 11.7, 8.9, 7.0 |

So the servers held back mints and kept their open shells right, as they should. But **they carried less than the peak**, which passes on such a machine with one shard in each region.
The load has the higher priority and tried each refused mint again, and 18 store members took 7 cores. We did not separate what those two cost.

## Why a crowd signs in slowly

We looked for a simple cause of the 98 s. 117 sign-ins a second at 29 ms each need 3.4 cores, on a server that has nine and uses 5.5 for the peak. Hashing yields to devices, on four threads, and got 2.1.

| One hash, alone on a busy machine, in two runs of 100 | ms in user mode | In the kernel |
|---|--:|--:|
| libsodium, which the server uses | 11.9, 9.3 | 10.5, 9.4 |
| Debian's libargon2, with its memory kept between hashes | 22.8, 28.7 | 0.1, 0.0 |

**Half of a hash is the kernel mapping, clearing and unmapping 19 MB.** libsodium asks for fresh memory each time and cannot be given any. The library that can is slower by as much.
So the cure is a vectorised Argon2 that keeps its memory, which we did not build. The sizing table's three servers would each take a third of this crowd.

We also tried eight threads, and four at an ordinary priority (6910e3c3, `scratch/crowd.py`). The host withheld 9 to 17 of 32 CPUs, so even the run with no crowd was seconds late. Mints and sign-ins were refused, and it says nothing of either.
