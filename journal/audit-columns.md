# Closed audit files by column

## The problem

A closed file was JSON lines in Zstandard frames, with an index of users and devices. On `VariedRecords` that took 37.9 bytes a record. A search for a word had to decompress 340 bytes of each record to look at 35, and read 1.2 million a second on two threads.
The targets are 20 bytes, a word in 200 million records in 20 s, and one user or device in 1 s.

## The design

A line is cut into five kinds of piece: its form (the fields with few values), who is on which line, the command, the details, and any other field. A **block** of about 4,000 records has each distinct piece once, in streams that are compressed apart. A pattern is tried once for each distinct command of a block, and no other column is read unless one matches.

A **page** has up to 32 blocks. Its records are dealt into them by time and by device, and the file's index names blocks. Pages lie in the same kind of archive as before, so the index, the copying of whole files and the salvage of a cut copy are the old code.

Each copy is packed where it lies, by a thread of idle priority. A page is printed back and its checksum compared before the lines are deleted. A file with any line that is not a usual record stays as it is, and so does one of under 10,000 records.

## The options

All on the same 4 or 8 million records, which one server writes at the whole peak. That is the hardest case, since 12,000 shells are interleaved. Two threads of a busy EPYC virtual machine, three runs each, of which this is the middle. Times are for 4 million records.

| | Bytes | A word, s | A device, ms | An engineer, ms | To pack, µs a record |
|---|--:|--:|--:|--:|--:|
| Lines, as before | 37.9 | 3.3 | 20 | | |
| Ours, blocks of 32,000 in time order (75ce2a52) | 19.5 | 0.16 | 180 | | 4.2 |
| The same, with 16,000 | 22.6 | 0.20 | 165 | | 3.6 |
| **Ours, dealt by device** | **16.8** | **0.27** | **16** | **18** | **3.0** |
| Parquet by DuckDB 1.4.1, in time order (5201b368) | 21.4 | 0.56 | 152 | 128 | 3.8 |
| Parquet, sorted by device | 20.4 | 0.60 | 61 | 70 | 4.3 |
| The same, in groups of 8,192 rows | 22.6 | 0.79 | 29 | 33 | 4.9 |

The host withheld under 0.1% during the last four rows. The first three were run on 8 million records and halved, and their steal was not noted.

The rule was to prefer the library unless it is over twice as slow or as large. In each of its layouts one of the searches is 2.9 to 9 times as slow, and none reaches 20 bytes. It was also given an easier job: a fixed list of fields, no way to print the exact line that a checkpoint has hashed, and no user inside a token's id, so it found 84 of the engineer's 87 records.
What we give up is that a carrier's own tools could have read the files. `audit cat` and the export have to do. Lucene was not tried.

| One change by itself | Bytes | Else |
|---|--:|---|
| Blocks of 8,192 | 16.3 | Twice the memory |
| Zstandard level 3, not 1 | 16.8 | A sixth more CPU |
| Level 6, in time order | 17.9, from 19.5 | A fifth more CPU |

A server that writes 65 records a second takes 13.2 bytes.

## At full size

`ManyRecords FOLDER 200` and then `SearchBenchmark FOLDER PACKED`, at e039d6d1 on 32 quiet EPYC CPUs, with 0.2 s withheld. It is one member with its four threads and cached files, and no server or network. Each search was run three times in one process.

| | Found | s | Target |
|---|--:|---|---|
| A word that is nowhere | 0 | 5.4, 5.4, 5.8 | 20 |
| A pattern | 117 | 5.5, 5.5, 5.4 | 20 |
| A device of middle rank | 2,120 | 0.20, 0.16, 0.16 | 1 |
| A busy engineer | 5,872 | 0.42, 0.41, 0.43 | 1 |
| An engineer of middle rank | 521 | 0.07, 0.07, 0.06 | 1 |
| A user who is nowhere | 0 | 0.09, 0.05, 0.04 | |
| The same, with each file linked ten times | 0 | 0.55, 0.43, 0.39 | Hardly more |
| A count of every command, once | 160 million groups, 1.1 GB | 35 | |

The files took 16.8 bytes a record, and 2.6 µs to pack.

**A search for a key is not flat in the size of the log.** It opens each file of the period, which takes 80 µs. That is under a second at ten times this log, but 13 months need a period or an index across files.

The word's search spends 27 ns a record on each of four threads. It must read and decompress about 20 bytes of distinct commands a record and take one step for each, which I put at 30 to 40 ns of the 108. I did not measure that limit, and stopped since the target is met.

## What I got wrong

- **I first kept the rows in time order.** A word was quickest so, but a shell of 5 s lay in eleven blocks, and each was decompressed whole for two or three records. A device's search was nine times slower than on lines.
- **Dealing by device alone then hurt quiet servers.** Their page spans half an hour, so every page of a search's results read all of it, for every server: 776 ms with 40 servers, against 35 on lines. With a few hundred servers on one shard, members would have timed out. A page is now first cut into slices of about 10 s, which took that to about 200 ms.
- Forty quiet servers still cost 200 to 600 ms for each page of results, against 30 to 110 on lines. Hundreds on one shard were not tried.
- A search read 16 pages at once, which is 2 million records. For a busy user that was 480 ms for each 10,000 results. It now starts with one page, and widens only if that gives few: 136 ms.
- **I took packing at idle priority to be free.** At the peak it took 0.5 to 0.6 cores on a shard's members, a sixteenth of the region's CPU. A folder that takes over 10,000 records a second now leaves its files for up to an hour.
  That moves the work, and saves none: a peak of over an hour pays it again, about 3 µs for each of the three copies. Until then those files are searched as lines.

Packing once and sending the result was not built. A member would have to check that the server's file has the same lines before it deleted its own, which is a third of the work.

## Packing in a peak of hours

Putting packing off hid its cost from every short run, and could not help a peak of over an hour. It was also by-passed wherever `audit_files` kept the folder's size level. So it is gone, and a file is packed five seconds after it ends.

Printing a page back went through its 32 blocks in turn, row by row, and missed the CPU's cache each time. Each block is now checked by itself, against a checksum of its own lines. That took packing from 2.9 µs a record to 2.1, and from 1.9 to 1.7 for a quiet server.

What is left is flat: looking pieces up 28%, cutting lines 17%, reading back 17%, asking the masking 13%, compressing 10% and decompressing 8%.
By those shares, packing once and having the other two copies check the result would take 3.3 µs for all three in place of 6.0, or 0.16 cores less at the peak. It needs a new exchange between three machines, and was not built. Without the check it would be 2.2, but one bad member could then replace all three copies.

**In the real peak it costs twice that.** Under `bench/peak.py` it took 4.6 µs a record on each of two members and 3.0 to 3.5 on the server, which is **0.74 to 0.82 cores**, or a twelfth of the region's. I had tuned on `VariedRecords`. The peak's commands are longer and more often distinct or secret, and only members ask the masking, so I suspect that. I found this out too late to profile it. Packing once would be worth about twice what I reckoned above, and is the next thing to try.

It does keep up. In [90 s of the peak](audit-hops.md#the-peak-afterwards-and-what-stands-in-the-way) a member's packed files went from 4 to 33, while its files of lines stayed at 4 or 5. Nothing piles up, so a peak of hours should look the same, but none was run. Whether packing lengthens anybody's wait was not measured.

[Searching](audit-searching.md) has since changed too.

## Masking

A search must pass every command that today's rules would mask further (see [sifting](audit-sifting.md)), and asking that costs more than the pattern. So a member notes those commands in the block, with its release's name. Under a later release it asks again for each distinct command, which makes a word's search of old files slower. It took 0.73 s in place of 0.27.

## Counting

A replay of a policy needs every command of a period, so `ClusterSearch.tally` gives them in groups, by dictionary. Members claim files from a common pool, so each record is read at one copy, and a member that fails gives its share back.
Nearly every record with a command is a group of its own, so grouping saves little: 4 million records make 3.2 million groups, in 21 MB and 2.6 s on two threads.
An ordinary search still reads both members' copies. They work at the same time, so that costs CPU and no waiting.

## The export

A backlog is masked again on its way out, and that took two fifths of the exporter's time, in a copy of each field. Fields are now judged in place, and the next batch is read while the last is sent.
Beside 60,000 new records a second, on four busy CPUs that also ran the sink, the two together took rsyslog from 140,000 records a second to 229,000, and Kafka from 105,000 to 194,000. I did not time them apart, and the first figures were taken under a profiler.

On the 32 CPUs, with both sinks running at once on half each and 23 s withheld in 38, the backlog shrank by 141,000 and 146,000 a second for rsyslog in two periods of 10 s, but only by 83,000 and 55,000 for Kafka. With the new records, rsyslog got 3.4 times the peak's rate and Kafka 2.2. I do not know why Kafka was slower there. The two shared one disk.

A later profile showed the exporter's one thread full, with two fifths of its time in masking and most of the rest in Kafka's producer. A backlog now passes through three threads, which read, mask and send.

By `bench/audit.sh`, on 32 quiet EPYC CPUs with one sink at a time, in periods of 10 s. The backlog is of packed files, and 60,000 varied records a second are written beside it.

| | The backlog shrinks by, thousands a second | With the new records, times the peak |
|---|---|---|
| Kafka, two runs | 189, 180, 209, 219 | 4.0 to 4.6 |
| rsyslog, one run | 226, 234 | 4.8 to 4.9 |

So both reach three times the peak even without the new records. On four CPUs that also ran the broker, the third thread gained nothing: 113 and 152, against 132 and 135 before. I did not run the old exporter on the quiet machine, so part of the gain may only be that the sinks no longer shared a disk and a noisy host.
