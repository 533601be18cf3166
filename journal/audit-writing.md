# What an audit record costs to write

## The problem

In 0.6.0 an accounting record took 59 µs of CPU with its copies, which is 3.2 times what the bare exchange costs, and made 6 KB of garbage. At the peak it waited about 4 ms, and 20 at p99. The targets are 1.6 times the limit, and 0.45 of those waits.

The plan was a binary record in a ring for each device thread, with text, compression and indexes made after the reply.

## Where the time goes

`AuditBenchmark` runs the log alone: a server and three members in one JVM, with real files on one disk and real TLS. It now writes `VariedRecords`, 60,000 a second. Its old records had a few commands and no random ids, and took 25 bytes compressed. These take 45.

| Part of 0.6.0 | µs a record | What it follows |
|---|--:|---|
| Masking and JSON, on the device thread | 9.8 | Records |
| The server's loop: numbering, compression, TLS, waking | 3.9 | Mostly batches |
| The server's disk thread | 3.4 | Batches |
| The member's loop and disk thread | 5.5 | Batches |
| The index, and the second member's copy | 1.5 | Records |

In a profile, four fifths of the server's disk thread was in the kernel, and so was most of each of the member's threads. Compression is about 0.5 µs. **So the form of a record is not what costs**, once masking is quick: a batch costs about 0.6 ms in two syncs, two sends and the wake-ups between them, whatever it holds.

One write by itself, 1,500 times on a busy virtual machine with ext4:

| Bytes | How | p50, µs | CPU, µs |
|--:|---|--:|--:|
| 22,000 | Appended and synced | 957 | 242 |
| 3,000 | The same | 791 | 208 |
| 22,000 | Appended, with no sync | 34 | 37 |
| 3,000 | Over zeros, and synced | 475 | 130 |
| 4,096 | Over zeros, direct and synchronous | 458 | 113 |
| 24,576 | The same | 468 | 113 |

A record that is seven times smaller saves a seventh of a sync.

## The choice: text stays

Records stay JSON lines, on disk and between machines. A binary form was not built. It could save at most part of the 0.5 µs of compression and the 0.6 µs of the first two rows' difference, and it would then need a pass that makes the text for `audit.jsonl`, syslog and the hash chain.
So nothing here waits for a feature level, and scripts still read the files.

What was built is the rest of the plan:

- A **`Recorder`** writes a thread's record in place, from the device's own bytes. A field that needs no mask and no escape is copied once. It allocates nothing.
- Each device thread has an **`Inbox`**, whose lock only the log's loop shares, once a batch. Before, every thread took one lock for every record, so a thread that was preempted inside it stopped them all. These are trays that swap and not rings: they grow with the load, so an idle server of a crowd holds a kilobyte and not megabytes.
- One task for each batch tells a thread's waiters, in place of a future for each record.

## What each change gains

32 quiet EPYC CPUs, of which the benchmark had 15, with under 0.6 s withheld in any run. Three runs of 7 s each, in turn with 0.6.0. The switches are in c2907c5f, and each row after the second differs from it by one of them. All still had 0.6.0's masking.

| | Audit threads, cores | p50, ms | p99, ms | Kept |
|---|---|---|---|---|
| 0.6.0 | 0.91, 0.85, 0.87 | 1.7, 1.7, 1.5 | 19, 17, 19 | |
| Inboxes | 0.92, 0.89, 0.87 | 1.6, 1.4, 1.9 | 14, 18, 95 | Yes |
| A batch is hurried at 20 KB, not 10 | **0.70, 0.83, 0.82** | 1.5, 1.8, 1.7 | 13, 13, 16 | Yes |
| At 40 KB | 0.51, 0.62, 0.55 | 2.3, 2.5, 2.4 | 13, 19, 16 | No |
| The server syncs a journal of fixed size, and `audit.jsonl` only each MiB | 0.89, 0.90, 0.93 | 1.4, 1.4, 1.6 | 13, 11, 15 | No |
| That journal an eighth as long, as if compressed, and `audit.jsonl` never synced | 0.88, 0.88, 0.91 | 1.8, 1.3, 1.6 | 12, 11, 21 | No |
| The member syncs on its loop, with no disk thread | 0.85, 0.86, 0.89 | 1.5, 1.2, 1.5 | 15, 12, 17 | No |
| No write of checksums and no open of notes for each batch | 0.90, 0.88, 0.90 | 1.4, 1.4, 1.4 | 15, 16, 15 | No |
| The last three, at 20 KB | 0.78, 0.69, 0.70 | 1.7, 1.5, 1.5 | 10, 8.7, 9.2 | No |

The journals were stand-ins with no recovery.

I expected the server's journal to halve its wait, since it halves its sync. It gains almost nothing, because the member's copy goes on at the same time and takes as long. And whatever shortens a batch only makes more batches, so no switch but the batch's size moves the CPU.

On the device thread, by itself and on a busy machine: the inboxes took a record from 6,400 bytes of garbage to 5,300, and no measurable time. With the new masking, and fields copied in place, it went from 10 µs to 3.8 and to 2,500 bytes, of which the recorder's share is none unless a command has a hint of a secret.
A member that passes a segment on now checks its pages without keeping their text, which took that to 1,650 bytes.

## What stands in the way

The two targets pull against each other. The CPU target leaves the log about 7 µs a record, or 0.4 cores at the peak. By the table that needs batches of over 50 KB, which take 2.5 ms to fill, while the target for the median is under 2 ms.

## What packing and signing add

Nothing more was done for a record's wait, and both targets are still missed. A profile of the whole peak gave the audit log's threads 0.75 of 8.8 cores before these two additions, which is 11 µs a record.

[Packing](audit-columns.md) adds 2.6 µs for each of the three copies, though for up to an hour not during a peak. [Signing](audit-proof.md) adds a SHA-256 of each line on the log's loop, while the next batch is synced. That was not timed by itself.
