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
