# Syncing the audit log in groups

## Problem

An accounting record may be acknowledged only once it is on disk, and one server may get 50,000 a
second. At about 0.3 ms a sync, one sync a record would stop near 3,000.

## Choice

Callers append to a list and get a future. One thread swaps the list, formats it, writes it with one
call, syncs, and completes the futures. Redaction and JSON happen on that thread, so the threads that
answer commands pay only for the append. It pauses 2 ms between groups: otherwise a fast disk would be
synced thousands of times a second, for waits that no device notices. The pause is a judgement; no
other value was measured.

The queue is bounded in bytes, not records, since one record can be 64 KiB.

## Measured

At 60e49a6: 50,000 records a second of 342 bytes, open loop, four runs of 5 s in one JVM, on a 32-core
machine with a load average of 37 from other work.

| Run | Writer's share of a core | p50 | p99 |
|---|---|---|---|
| 1 (cold) | 60% | 22 ms | 84 ms |
| 2 | 35% | 7 ms | 32 ms |
| 3 | 24% | 7 ms | 18 ms |
| 4 | 41% | 14 ms | 106 ms |

[Audit copies](audit-copies.md) later moved the write and the sync off this thread, and reversed the second decision below.

## Smaller decisions

- **Tokens are found by checksum, in every value.** A pattern of 25 letters and digits would also hide
  file hashes, and miss a token typed straight after a name. The price is that a mistyped token stays.
- **A failing disk stops accounting, not logins.** Refusing logins too would keep engineers out during
  the very fault that they have to repair.
- **Syslog is UDP and comes before the write.** TCP would need a second queue to keep a slow collector
  from delaying acknowledgements.

## Without the pause

At a548f32 an accounting record waited 5.5 ms at the median and 28 to 60 at p99, and the log took 2.1 cores at the peak. The aims were
1.5 ms, 4 ms and 0.5 cores. `AuditBenchmark` times the log alone: a server and three members in one JVM, with real files on one disk and real TLS,
at 55,000 records of the peak load a second. The machine had 8 virtual CPUs, and an idle sync took 0.3 to 0.5 ms. The builds ran in turn,
three times each, and each row adds one change. Cells give the median and the range.

| Build | Cores | p50, ms | p99, ms | Bytes allocated for a record |
|---|---|---|---|---|
| Records are copied, as at level 2 (a48de5a) | 1.96 (1.67–2.20) | 3.0 (2.5–3.4) | 13.1 (8.6–14.0) | 25,900 |
| [Bytes are copied](audit-segments.md), at level 3 | 0.85 (0.78–0.90) | 2.9 (2.7–3.0) | 5.4 (5.4–9.7) | 6,100 |
| No pause, and no thread for formatting (2a70f0f) | 1.20 (1.13–1.25) | 1.4 (1.0–1.5) | 8.4 (5.4–8.7) | 6,200 |
| Keys are indexed where they lie (47a3948) | 1.07 (1.01–1.08) | 1.6 (1.0–2.9) | 9.9 (1.9–14.2) | 1,750 |
| The disk's room is sampled (298730e) | 1.06 (1.04–1.06) | 1.5 (1.1–2.0) | 4.4 (3.9–9.7) | 1,780 |

CPU and garbage repeat well. The waits do not, since the host's disk and CPUs were shared: one build gave a p99 of 1.9 and of 14 ms.
So only the halving of the median by the third row can be trusted, and it costs 0.35 cores, because there are several times as many syncs.

A group now starts when the one before it is kept. Both copies were already synced at once; the server's own disk now starts before the
batch is compressed. A timer of 20 ms remains for records that nobody waits for, and so that a hung disk delays only its own group.

### What else was tried

| Tried | Result | Kept |
|---|---|---|
| Two groups at once | 1.31 and 1.42 cores against 1.03 and 1.07, on two machines, once each. The median was 0.1 ms worse on both | No |
| Zstandard's level 1 for the stream, in place of 9 | On one machine 0.92 cores against 1.04, and on the other 1.10 against 1.12, since a quicker loop makes more syncs. Medians were 2.2 against 1.6 ms and 2.2 against 2.7, which is noise. A record takes 26 bytes, not 22 | Yes |

I first kept level 9, for fear of the limit of 7 GB an hour. But level 1 gives 5.2 GB an hour on this load, and 6.1 on a small drill's records
at 62,000 a second, and the loop that compresses is the one that acknowledges. The six runs of that last build had medians of 1.9 to 2.7 ms and a p99 of 6 to 10.

### Why the aims are missed

A profile at level 9, in cores: syncs and writes 0.3, compression 0.2, formatting, masking and indexing 0.2, waking threads 0.15, and the link 0.1.
The estimate of 0.5 left out what a sync costs. It is over 0.1 ms of CPU here, and a median of 1.5 ms needs over a thousand a second on each of two machines.

- Each disk has a thread that a loop must wake, and that must wake the loop. Syncing on the loop would save that, but a hung disk would then stop
  the loop that has to turn to another member, or a member's searches. It was not built.
- Writing over blocks that are already allocated would spare each sync the file's size. But `audit.jsonl` and a segment must end where their records do.
- Waits of 20 to 45 ms come as often as the live file closes, every 6.6 s at the peak. I suspect the writing of its archive and the deletion of
  128 MiB, on the one disk. That is about 0.5% of the time, so it bears on p99.
- The garbage that is left is one string for each batch, the link's buffers, and an entry and a future for each record.
