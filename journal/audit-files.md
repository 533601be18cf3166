# Compressing and searching audit files

## Problem

At the peak the log grew by 69 GB an hour, and the aim is 7. One device's or user's hour must be found among 100 million records in 2 s.
At the peak those are under half an hour of records, so an index of times alone skips nothing, and reading 33 GB takes some 16 s of one core.

## Compression

`zstd -b` on 236,030 records of a peak drill at 2775af4, with `run` and `seq` added (76 MB), on a busy machine. Each cell is the ratio, and MB/s
of compression. Decompression ran at 1,100 to 2,200 MB/s.

| Page | Level 1 | Level 3 | Level 6 | Level 9 |
|---|---|---|---|---|
| 64 KiB | 10.3, 538 | 10.3, 464 | 12.0, 91 | 13.0, 65 |
| 128 KiB | 10.8, 553 | 10.9, 567 | 12.8, 111 | **14.0, 85** |
| 256 KiB | 11.1, 632 | 11.1, 404 | 13.7, 85 | 14.6, 82 |

With the numbers the log is about 74 GB an hour, so levels 1 and 3 leave no room for an index or for commands more varied than a drill's.
Level 9 costs little more than 6. A search reads about one page for each record that it finds, so 256 KiB would double its time to save 4%.
The numbers themselves cost 2.7 bytes a record at level 6. In the peak drill at 8130fab, files took 23.6 bytes a record with their index.

Zstandard comes from zstd-jni, the library that Kafka's client uses. Its skippable frames hold the index, so `zstdcat` still prints the file.

## The index

| Option | Verdict |
|---|---|
| One filter for each file | At the peak a file lasts 7 s and has most of the busy devices and users in it |
| A Bloom filter for each page | At 1% it reads 2,500 wrong pages of 250,000, and must read every filter first |
| Sorting each file by user and device | It should compress best, but reading from a cursor would need the whole file in memory, and `zstdcat` would lose the order |
| **For each key, its pages** | Chosen. Keys are hashed to 22 bits and split into 256 parts, so a search reads one small part of each file |

The first three were reasoned about, and not built. Members keep the same plain live file and the same closed files as servers, with the records of several
servers mixed. One class serves both, and one sync serves all the servers that write to a member.

## Measured

At 8130fab's search code, with files from `ManyRecords` (17.8 MiB a million records), on a machine with a load average of 88:

| Records found | In 10 million | Records found | In 100 million |
|---|---|---|---|
| 0 | 0.06 s | 0 | 0.08 s |
| 94 | 0.12 s | 1,274 | 0.54 s |
| 225 | 0.12 s | 2,510 | 0.73 s |
| 1,105 | 0.30 s | 9,825 | 2.13 s |
| 3,361 | 0.56 s | 35,018 | 6.60 s |

That is about 0.2 ms for each record found, whatever the size of the log, against some 0.06 ms to decompress its page. So the aim holds up
to about 9,000 records found, and is missed for the busiest 1,000 or so of 8,200 users and of 45,000 devices. Both members that hold a record read it; splitting
the work between them would halve the time. Files that are not in the page cache were not measured.
