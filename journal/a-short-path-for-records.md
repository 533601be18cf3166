# A shorter path for records

## The problem

At 1deb4ecf a lightly loaded server cost over 50 CPU ms a second, against a target of 25, and its members' share was 30 to 50, against 6. At the peak a record waited 9 ms or more.
Unless it says otherwise, each figure here is one run on four CPUs of a busy virtual machine. Its one disk has ext4 without a journal.

## What the profiles showed

I expected encoding and garbage to matter. They are small. **The cost goes with the number of batches.** A batch costs about 0.6 ms of CPU on a warm server and its member, mostly for two syncs and the wake-ups.
On one of a crowd it costs about 2 ms, spread flat over cold Java code. A record adds about 7 µs: 3 to mask and format it, 3 to compress it and 1 to index it.

So audit events were not given types. Their pairs of strings hardly show in a profile.

A sync by itself, 600 times over:

| Bytes | How | p50, µs | CPU, µs | Sleeps |
|---|---|---|---|---|
| 1,500 | Appended, then `stat` | 414 | 160 | 3.3 |
| 1,500 | Over zeros, then `stat` | 275 | 100 | 2.9 |
| 1,500 | Over zeros | 173 | 63 | 2.0 |
| 20,000 | Appended, then `stat` | 462 | 177 | 4.9 |
| 4,096 | Over zeros, direct | 176 | 49 | 2.1 |

I take the second row to mean that Linux renews a file's times at each write once they have been asked for. A member's journal now keeps zeros ahead of its end, checks only that its name exists, and is used for a lone server too.
It therefore no longer notices that somebody has emptied it. The segments are still checked, so that loses a member's copy only if its power also fails within ten seconds.

## What was kept

| Change | Its own gain | Its cost |
|---|---|---|
| A small batch waits up to 3 ms, if the one before it had several senders | At 8,000 records a second, 0.80 cores became 0.34 | The median went from 1.0 to 2.4 ms there. At the peak 32 records come sooner than a sync ends |
| Zstandard's level 1 after a page of large batches | 3.2 µs a record became 0.36 | 25.8 bytes a record, not 21.8, in batches of 40. Batches of 8 take 24.4 at level 9 |
| The four threads on the path ask for a slice of 0.3 ms | Beside six busy processes, p50 2.9 became 2.0 ms and p99 14.9 became 10.0. On a quiet machine, see below | More batches: 0.62 cores became 0.82, before the first row |
| A deposited record waits up to 200 ms for another's batch, and the own disk's success wakes nobody | Together, 54 wake-ups of the loop a second became 40 | A search of an idle cluster may wait that much longer |
| A settlement shares the shard's next entry | Raft's threads and the loops went from 25 to 18 ms for each server, with other changes to them | Up to 200 ms more for such a search |
| The second copy is fed from memory | With 300 servers, the reading threads went from 0.06 cores to 0.03 | |
| An ample disk is measured once a second, and no pattern is matched for each batch | The writing thread went from 7.2 ms a second to 4.8, with somewhat fewer batches | |
| Keys are indexed a page at a time, on another thread | 0.04 cores left the loop that acknowledges | |
| A busy segment that began in mid-file ends at 8 MiB | Not timed. Compressing the first file of a run again had taken about 2 CPU-seconds | One small file |
| Device threads are woken once for each batch. Plain text is copied without escaping | Not measured apart | |

I had meant to use no timer. But each gain in speed only made more batches: a lab with 3,400 records a second spent half a core on them. Six servers that share the peak would each do that.

## The results

`AuditBenchmark` times the log alone, and now takes a number of servers.

| Records a second, and servers | Before: cores, p50 and p99 in ms | After |
|---|---|---|
| 48,000 and 1 | 0.94, 1.3, 16 | 0.90 to 0.94, 1.1 to 1.3, 6.5 to 6.7, on other records |
| 8,000 and 1 | 0.87, 1.0, 2.8 | 0.34, 2.4, 4.6 |
| 2,000 and 300 | 1.35, 4.5, 39 | 1.22, 4.2, 33, at 0b9c6a05 |

`bench/crowd.py`, with 14 servers and only 10,000 marks, gave these CPU ms a second. The second build has others' changes too. **Both targets are missed.**

| | 1deb4ecf | 3ed0365a |
|---|---|---|
| A server, and its audit threads | 58.6, 23.7 | 50.4, 18.8 |
| Its members, and their audit threads | 51.6, 17.7 | 41.5, 14.9 |

The members' rows include what they use with no server. With 300 servers their audit threads take under 2 ms for each, since syncs are shared and the code is warm.

`bench/peak.py` ran variants of 3ed0365a on 32 CPUs, in this order, for 13 s each. Every answer was right. The server and its three members shared one disk.

| Variant | CPUs withheld | Cores | A record's p50 and p99, ms |
|---|---|---|---|
| As it is | 2.2 | 8.0 | 7.8, 32 |
| No short slices, and a wake-up for each reply | 0.65 | 8.1 | 5.1, 20 |
| A stand-in for a journal on the server | 0.50 | 8.2 | 3.9, 26 |
| The whole lab in memory | 0.03 | 8.2 | 1.5, 11 |
| No short slices | 0.01 | 7.9 | 3.3, 17 |
| Two batches at once | 0.04 | 8.4 | 3.1, 17 |
| **As it is** | 0.09 | 8.0 | 3.1, 15 |
| The stand-in again | 0.01 | 8.1 | 2.7, 13 |

The four threads on the path took 0.73 cores. The targets were 2.5 and 9 ms. Half of the median is the shared disk. Most of the p99 remains with no disk at all, and a cached command's is 5.6 ms, so I suspect the collectors' pauses.

## What was not kept

- **A journal on the server**, so that `audit.jsonl` is never synced. The stand-in synced a compressed copy of each batch in a padded file, and had no recovery. It gained 0.2 to 0.4 ms, and 2 ms of p99.
  That holds only while a file is archived before Linux writes it back, which needs about 15,000 records a second. Below that, tens of MB would reach the disk at once.
- **Deleting a closed file a MiB at a time.** Another file's five slowest syncs took 6 to 18 ms, against 3 to 16 for one deletion.
- **Zstandard's middle strategies.** The best took 1.4 µs for 23.8 bytes.
- **One loop for devices and links** was not built. Sleeping and waking are about a tenth of the audit loop's time on one of a crowd.
- **A fixed wait of 200 ms for a crowd's records** is the only way that I see to the targets for a light server. It would slow a device that waits for each record, so that wait still begins only when batches queue.
