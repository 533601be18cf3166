# Copying a server's bytes, not its records

## Problem

At a548f32 a member put all servers' records in one file, in their order of arrival, and then parsed, indexed and compressed them.
So did a second member, and so did the server. That had three costs.

| Cost | How it showed |
|---|---|
| The same work three times | At the peak the audit log took 2.1 cores, 1.2 of them for closed files |
| A page spanned the times of all its records | With one server's clock an hour behind, or while old files were copied in beside live records, a search for a tenth of a second had to read every page, and timed out |
| Every process fetched and sorted every member's ranges twice a second, on the loop that acknowledges records | 60,000 past runs took accounting's p99 to a second |

## The design

The server compresses each batch as the next part of a Zstandard frame, flushes, and sends those bytes. A member appends them to a segment
and syncs. A frame ends after 128 KiB of records, so it is a page as before, and a finished segment is an ordinary archive. The
server makes the index in the background, sends it last, and uses the same bytes as the archive of its own `audit.jsonl`.

A name stands for its bytes, so every copy is a start of one string. Anyone may send any part of it at any time. A member writes what
lies past its end, and refuses a gap. The second member is thus fed by the first, which sends whatever its tail lacks twice a second.

| Question | Choice | The other way, which was reasoned about and not built |
|---|---|---|
| A member is slow, and another must take over | The batch goes to it as plain records, and the next batch starts a new segment. At most one segment starts a second | Sending it the segment from its start needs no second path, but puts up to 12 MB ahead of a waiting login |
| What is owed | Ranges of records, as before. Segments are compared only by the lengths of those that are growing | Lists of names and hashes. A run at the peak is 12,000 segments a day and one range, and the files of 0.2.0 have no segments |
| A server dies | After 5 s in an open page, or an hour between pages, the member compresses what it has like any closed file | Appending an index in place would give one name two contents |
| Checksums | Each page has Zstandard's, and a finished segment's pages are checked before they are sent on. TLS covers the way | A checksum for each batch cannot lie inside a frame, so `zstdcat` could not read the file. The open page of a crashed member is therefore checked only by decoding and parsing it, as a plain file's end always was |
| A clock steps | Nothing. It widens one page | A new segment |
| Files that mix servers | Lines are sorted into pages by server as a file is compressed, and 0.2.0's archives are rewritten so once | A segment for each run would turn one file of 60,000 runs into 60,000 files |

## What flushing costs

150,000 records of the peak load, 355 bytes each, with pages of 128 KiB and tables of 2^14. Each cell is bytes and microseconds of CPU
for a record, without the index, which adds about 2 bytes. 7 GB an hour is 35 bytes a record at 55,000 a second, and 31 at a drill's 62,000.

| Records in a batch | 1 | 5 | 20 | 40 | 400 |
|---|---|---|---|---|---|
| Level 1 | 47.5, 1.6 | 35.3, 0.9 | 27.8, 0.7 | 26.5, 0.6 | 25.7, 0.5 |
| Level 3 | 46.7, 2.2 | 36.3, 1.0 | 28.5, 0.7 | 27.3, 0.7 | 26.2, 0.4 |
| Level 6 | 42.0, 5.3 | 30.7, 3.4 | 24.8, 2.7 | 23.9, 2.7 | 22.8, 2.4 |
| Level 9 | 41.7, 5.8 | 29.6, 3.8 | 23.2, 3.0 | 22.4, 2.8 | 21.4, 3.1 |

A flush costs about 40 bytes, so it matters only when there are few records, and then the log is small. The stream began at level 9, went to level 1, and is [back at 9](#back-to-level-9).
[Syncing in groups](audit-group-commit.md#without-the-pause) has that choice, and the old design against the new: 1.96 cores against 0.85.
Both designs were measured on one machine with one disk only.

The server's live file and its segment part ways after a restart or a turn to another member. The server then compresses a file or two a second time,
until the next full segment closes the file with it.

## Back to level 9

Level 1 was chosen on one machine, with one server and records simpler than a drill's. On separate machines at d319c02, five servers shared the peak, which made 66,000
records a second in smaller batches. Each copy grew by 6.9 GB an hour in both runs, against a limit of 7. These are 150,000 of those records, in bytes and microseconds for each.

| Records in a batch | 3 | 8 | 16 | 40 |
|---|---|---|---|---|
| Level 1 | 41.6, 1.1 | 35.9, 0.8 | 32.5, 0.7 | 30.1, 0.5 |
| Level 6 | 32.8, 2.6 | 28.6, 2.0 | 26.3, 1.9 | 25.0, 1.7 |
| Level 9 | 32.1, 2.9 | 27.5, 2.6 | 25.1, 2.4 | 23.8, 2.2 |
| Level 9, with pages of 256 KiB | 30.2, 4.1 | 26.3, 2.9 | 23.6, 3.2 | 22.4, 3.2 |

Level 9 gave 5.8 GB an hour in one run, and the servers' CPU did not change measurably. Larger pages would double what a search reads. With batches of three, which
many servers on fast disks could have, the limit would still be passed.

Four of those five drills reported permits after a job's logout. They shared one cluster, and in each run's first example a login from an earlier run was still live on the line.
A drill needs a fresh cluster for its verdict to count.

## A history of many runs

A member now reports its ranges as a difference from a base, which is sent once. Sets of ranges are merged and not sorted, and all this
has a loop of its own. I expected that to be enough. The waits were flat (p99 10 ms before 60,000 runs were added, and 7 after), but a region of eight
servers went from 1.1 to 2.6 cores, because each process still worked out which records were on two members from the whole sets.
`Shortfall` now judges only what was short last time and what has changed since, and the same test went from 1.0 to 1.5 cores on one machine, but from 1.1 to 2.7 on a smaller one.
I suspect that the rest is the copying of arrays of 60,000 references, a few times in each round, and have not profiled it.
