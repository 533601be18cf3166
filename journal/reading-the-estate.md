# Reading the estate

## The problem

Nothing could be read back: not who is an admin, who is locked, or who can reach a device. Every server has the whole estate in its mirror, so the data was
at hand. But an estate may have 450,000 devices, the server that lists them is also answering commands, and a list that is wrong in a small way is dangerous,
because people feed exports to `apply --prune`. [The manual](../docs/reading.md) has the result and its figures.

## Pages in order of name

The estate's tables are 1,024 hash buckets, so that an edit copies little. People want names in order, and a cursor that is a name lets any server give the next page.
Each way below walked 450,000 devices in pages of 2,000, twice, in a new JVM on an idle 8-CPU virtual machine. The first two were only ever a benchmark.

| Way | First page, ms | All pages, ms | |
|---|---|---|---|
| Scan everything for each page, and keep the smallest in a heap | 177, 195 | 36,168, 29,103 | It keeps nothing, and its cost is quadratic |
| Sort the table once, and keep the array | 1,123, 1,202 | 1,124, 1,202 | Any edit of one device costs the sort again |
| **Sort each bucket once, and merge the buckets for each page** (99b4769) | 297, 316 | 900, 1,210 | An edit costs only its bucket |

We had guessed 40 ms for a scan and 400 ms for the sort, and both took three to four times that. The likely reason is that each comparison follows a device to its name and the name to its bytes, all over the heap,
whereas a bucket's 440 devices stay in the cache while they are sorted. The sorted buckets hang in a weak map, so they go when the last estate that has the bucket does.

## One moment, but only for `export`

With a name as the cursor, a device that is renamed between two pages appears twice or never. That will do for `get`. In an export it would be a conflict, or a pruned device.

- Refusing a page once the estate has changed needs no state, but every enrolment is such a change, so a busy estate might never be exported.
- Holding the estate for every list would tie each list to one server, and let any engineer's `access` push an export out.
- So only `export` asks the server to hold the estate. Estates are immutable and share their buckets, so holding one costs only what has changed since. A server holds four at most.

A file that was cut short is the other way to prune by accident. In block YAML, any whole line is a valid end. So each list is written in brackets, and a test cuts one at every byte.

## What `export` then `apply` found

- `apply` judged a role's patterns even if the role was stored already. An estate with a huge pattern from an earlier release could not have taken its own export. An unchanged role is now passed over.
- JSON is not quite YAML. A raw DEL is valid in the first, and our reader of both refused it. The test that writes every character found it.
- Shipped platforms are left out. Applied after an upgrade, they would have put the old release's versions back as the operator's own.

## `access` in a second

The first build took 0.95 to 1.07 s for a job that reaches every device, and 1.36 s the first time. The server's part was 0.12 to 0.15 s, nearly all of it counting the total, and the rest was the command's start.
A grant to everything is now counted from the buckets' sizes, which left the server 0.03 s. The usual form now skips the argument parser, as `token` does, and the rehearsal runs it. Together these gave 0.63 to 0.82 s. We did not time the last two apart.
The first request after a server's start still sorts the buckets, and took 1.04 s. Sorting at the start would take that CPU from a server when it has least.

Printing all 450,000 rows takes 9 s, so `access` stops at 1,000 and gives the total.

## Measuring it, wrongly at first

- With `--lab`, every command took over 2.4 s, and `-Xmx48m` ran out of memory. It was reading the lab's own file, with 450,000 secrets in it.
- A drill with a fleet of 450,000 never began, since its load was not ready in time on six CPUs.
- Importing 405,000 more devices during a drill's warm-up took two minutes, and filled the six CPUs that all 15 processes and the load shared. Both runs **failed** (seeds 7303 and 7304), with 18 and 1 good commands denied, and 40 and 1,136 cases against P14.
  One of them made no reads, and the examples that we read were all from the import. We did not follow that up on a machine with CPUs to spare.
- The runs that count imported first (seeds 7305 to 7308). A lab's first run is much slower than its second, with reads or without, so each machine had them in a different order. Four runs can show that reads do no great harm, and cannot show a difference of a few milliseconds.
