# The login path

## The problem

At the peak, 0.2.0 took 10 ms for a mint or a redemption at the median, and 39 to 145 ms at p99. The aims were 1.5 and 4. A request waited for the shard's commit
and then for two copies of its audit record, and slept on two timers of 2 ms on the way.

Unless a table says otherwise, figures are of one server and one shard at the whole peak, on one virtual machine with 32 CPUs and one disk. That machine's
speed varied by a quarter from run to run, and its waits twofold, so only large differences mean anything.

## One wait, not two

The shard's log already has the decision on two disks, so the audit record now rides in the same entry as a **deposit** (8254cfc). The server answers after the commit,
writes the record as before, and then tells the shard to drop the deposit.

| Who writes a record that a dead server left | Verdict |
|---|---|
| The shard's members | Not built. They would need a numbered sequence of their own, and the exporter's cursor lives in the servers |
| **Any other server, which asks the shard for overdue deposits** | Chosen. The record goes through the ordinary path, and says `recovered_from` |

A review found two faults. A search could lack a record that was still only a deposit, and a recovered record bore the time of its recovery (both 1e1a3b5).
Our first fix for the search left a gap of 2 s, and named healthy regions as unanswered. It now waits for deposits (947ea95). On a lab, 160,877 acknowledged records
were all found after their server was destroyed, about 4 s later.

We did not time deposits by themselves. An earlier stand-in that skipped the wait took the median from 9.3 to 5.4 ms.

## Pacing the log

An entry costs about 1.9 ms of CPU over the three members, whatever it holds. So removing the timer is not free. We made five knobs adjustable in one running
cluster, and took two windows of 3 s for each setting.

| Server's hold | Spacing | Trailing follower | Followers' rest | Stores' cores | Entries a second | Login p50, ms |
|---|---|---|---|---|---|---|
| None | 2 ms | None | None | 2.43, 2.40 | 775, 647 | 3.2, 3.9 |
| None | None | 3 ms | 10 ms | 2.69, 2.16 | 1,073, 935 | 3.1, 3.8 |
| None | 4 ms for a second entry | 3 ms | 10 ms | 2.03, 2.20 | 715, 630 | 3.5, 3.9 |
| 1 ms | the same | 3 ms | 10 ms | 2.20, 2.57 | 655 | 4.1, 4.2 |
| 5 ms | the same | 3 ms | 10 ms | 1.95, 1.87 | 562 | 4.2, 4.6 |
| 5 ms | the same | None | 10 ms | 1.92, 2.19 | | 3.8, 4.8 |
| 5 ms | the same | 3 ms | None | 2.06, 1.88 | | 4.1, 4.4 |
| 5 ms | the same | 8 ms | 30 ms | 1.62, 1.69 | | 3.9, 4.3 |

- **Spacing.** An entry starts as soon as the last has committed, and a second one only if that takes 4 ms (394369d).
- **A trailing follower.** One answer commits an entry, so the other follower gets its entries a few at a time, 8 ms late.
- **Followers' rest.** Nobody waits for a follower's state, so it applies what has committed every 20 ms. These two saved about 0.3 cores at no cost in waits (e129008).
- **The server's hold** gathered requests while earlier ones were being decided. It saved 0.2 cores and cost 0.7 ms, so we removed it (d927a29).

## What else was tried

| Tried | Result | Kept |
|---|---|---|
| Short scheduler slices for the threads that pass requests on (4d875c8) | Mint p50 4.76 against 4.91 ms. On a quiet machine they waited only 30 to 110 µs for a CPU | No |
| Direct, synchronous writes for the log | 78 to 99 µs of CPU for a sync against 149 to 180, in a small test. That is under 0.1 cores | Not built |
| Syncing a snapshot every 512 KiB (8dacd93) | Meant to stop one long sync from holding up the log's. Not timed by itself | Yes |
| One joined method handle for each record's encoding (ed0c803) | The codec is a sixth of both loops. But a record with four nested ones took 257 to 281 ns against 288 to 335 to encode, and the same to decode, while its first use took twice as long | No |
| A turn's frames in one buffer, and a keyed hash for each thread (30ee2bf) | They were 3% of the leader's loop and 9% of the API's threads. The gain is too small to time here | Yes |

## Why the aims are missed

The median was 4.8 ms on a quiet day and 5.5 to 11 on a busy one. In the worst of those runs a sync of the log took 0.5 ms, yet the shard made only 200 entries a second.
So the disk is not the limit. A login still crosses about eleven threads, five of them JRaft's, and each crossing wakes a virtual CPU or waits behind a device thread.
We had guessed that the one shared disk set the cycle.

Reaching 1.5 ms would take a log whose leader appends, sends and commits on one thread. JRaft cannot be arranged so, and we did not measure another library.

The device threads take 3.9 to 5.1 cores, and three quarters of that is the kernel accepting, answering and closing connections. Our own quarter has no
hot spot: the largest parts are MD5 and the look-up of the line, at 3% each. A request costs far more here than in a tight loop, most likely because each wake-up finds the caches cold.

## Logins alone

With mints and redemptions and nothing else (30ee2bf), in windows of 6 s:

| Offered a second | Redeemed | Redemption p50, p99 ms | The server's loop, cores |
|---|---|---|---|
| 6,000 | 6,050 | 10, 31 | 0.63 |
| 12,000 | 12,021 | 14, 42 | 0.83 |
| 14,000 | 14,078 | 16, 126 | 0.80 |
| 18,000 | 15,266 | 751, 1,031 | 0.79 |

The aim was 25,000. The server's one loop is the limit, and the leader's is 0.58 busy at 14,000. The server's spends a sixth of its time on the codec, an eighth on waking
device threads, and the rest thinly. Deciding a mint on the API's thread, and finishing a redemption on the device's, might take a quarter off. That was not built.
