# Searches by key, and searches with many results

## The problems

[Files by column](audit-columns.md) left three, and measuring found a fourth.

1. A search for a user or a device opened every file of its period, so it grew with the log.
2. A search with many results was up to four times slower than on lines.
3. Hundreds of servers, and cold files, had not been tried.
4. A segment has no index until it ends. With hundreds of servers each is open for an hour, so **the first search by key read an hour of the whole region**.

## An index across files

| Option | Why not |
|---|---|
| A Bloom filter for each file, in memory | A busy file has about 16,000 keys, so 5,000 files take 100 MB, and it still grows with the log |
| One index that is updated in place | It needs its own journal and repair |
| Lucene | It would read every record again, and we need only a map from hashes to files |
| **Immutable indexes in tiers** | |

These were settled by reasoning. Sixteen archives make an index, and sixteen of those a larger one, up to 4,096 archives. An index is made from the archives' own indexes, so no record is read, and it takes 22 KB for a file of 6.7 MB.
A larger index has more parts, so a look-up costs the same in each. A search thus opens at most 15 recent archives and 30 small indexes, and one more index for each 4,096 files.

An archive is known by its records and not by its name. So it stays indexed when it is packed, and another file that is put under its name is not mistaken for it. An index that is missing or damaged only makes a search open its archives, and is made again.
The index replaces a memory of small archives' keys, which served only a fourth search and later ones.

## Many results

A search took a page of 130,000 records as one piece. For each of 300 servers it decoded the times of all 32 blocks, and printed up to 10,000 rows that the next server's then pushed off the page.

Now a page's head has each block's first and last time, and a search takes blocks in order, as it takes pages of lines. If a block has many matches, it keeps only their times, and prints what is left once the page's end is known.
A block is read with one call and not twenty, a pattern is tried only on the commands of the rows that are left, and files are opened sixteen at a time.

These are seconds for ten pages of 10,000 results, the middle of three runs on four busy CPUs. The changes were not timed apart. "One" is 20 million records of one server at the peak, and "300" is 30 million of that many servers.

| | One: lines | Columns before | **After** | 300: lines | Columns before | **After** |
|---|--:|--:|--:|--:|--:|--:|
| Every record | 0.23 | 0.72 | 0.27 | 1.16 | 3.4 | 1.16 |
| Logins | 0.60 | 1.47 | 0.34 | 1.54 | 5.4 | 1.08 |
| A busy job | 1.68 | 3.1 | 0.67 | 1.35 | 5.5 | 1.02 |
| A word | 2.8 | 3.2 | 0.69 | 3.8 | 7.8 | 1.27 |

The columns for lines are 0.6.0's files and its way of reading them.

## Segments that are still growing

With 300 open segments of 100,000 records, the first search for a user took **9.3 s**, and later ones 0.03, since a search remembers the keys of the pages that it reads. A member now learns them in the background, and the first search takes **0.34 s**.

That costs about 1 µs a record on each of two members. So it starts only once a member's open segments hold 400,000 records that it has not learnt, which one busy server never reaches.
Shorter segments would have meant twelve times the files, most too small to pack. The server could send the keys that it finds anyway, but they would then have to be passed on to the second member too.

## At full size

`bench/audit.sh`, on 32 EPYC CPUs that ran nothing else, with under 0.3 s withheld in any part. The product was that of c5dbe592. The first table is one member's part, on its four threads. Cells are three searches in one process, in seconds, and the first includes the JVM's warming.

"Ten times" adds 4,500 older files to the 500. Each has nearly as many keys as a real one, but few records and none that is sought, so the results stay the same. A search that finds ten times as much takes ten times as long.
"Cold" drops the files from the machine's page cache before each search. Its host may still have had them, so a real disk will be slower.

| | Found | 200 million | Cold | Ten times, with no index | **Ten times** | Ten times, cold |
|---|--:|---|---|---|---|---|
| A user who is nowhere | 0 | 0.04, 0.007, 0.005 | 0.04, 0.01, 0.01 | 0.30, 0.27, 0.18 | 0.04, 0.008, 0.006 | 0.06, 0.01, 0.01 |
| An engineer of middle rank | 521 | 0.03, 0.03, 0.03 | 0.06, 0.06, 0.07 | 0.16, 0.16, 0.17 | 0.04, 0.03, 0.03 | 0.09, 0.07, 0.07 |
| A device | 2,120 | 0.18, 0.11, 0.12 | 0.24, 0.18, 0.19 | 0.46, 0.33, 0.25 | 0.29, 0.16, 0.13 | 0.43, 0.24, 0.23 |
| A busy engineer | 5,872 | 0.33, 0.34, 0.31 | 0.47, 0.44, 0.42 | 0.54, 0.46, 0.46 | 0.39, 0.37, 0.36 | 0.57, 0.56, 0.52 |
| A word that is nowhere | 0 | 6.7, 5.8, 6.1 | 8.8, 7.0, 7.1 | | | |
| A pattern | 117 | 6.6, 6.4, 6.3 | | | | |

The 5,000 files had 12 indexes, of 56 MB in all. A word took 5.4 to 5.8 s before, on another such machine. I did not find out whether reading whole blocks has cost it that tenth.

With 300 servers' files, a search by key took 0.006 to 0.08 s, and 0.01 to 0.09 cold. Ten pages of every record took 0.9 to 1.6 s, and 1.1 to 1.9 cold.

**As a user sees it**, the 200 million were on two members of a lab whose regions were 80 ms apart. This is the whole of `latchkey audit`, with the start of its JVM.

| | Found | s |
|---|--:|---|
| A user who is nowhere | 0 | 1.10, 1.02, 0.90 |
| An engineer of middle rank | 521 | 1.08, 1.01, 0.99 |
| A busy engineer | 5,872 | 2.3, 2.0, 1.9 |
| A word that is nowhere | 0 | 12.4, 11.4, 11.0 |

**So the command does not keep to 1 s, and the log's size is not why.** A search that a member answers in 0.006 s takes 0.9 to 1.1. On an almost empty lab, by dbf622ee, the call to the API took 0.26 s on an open connection, which is three round trips between regions, and the command took 0.93 to 0.95. So 0.7 s is the command's own start, connection and sign-in. Each later page of results is another round trip to every region.
A word takes nearly twice a member's time, because a page ends when the slower member's second is up, and the quicker one then repeats what it had read beyond that. That is my reading of the code, and was not measured.
