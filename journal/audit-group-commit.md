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
