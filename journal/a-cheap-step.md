# A cheap step for a shard

**The problem.** At the peak each of a shard's three members spent about 20 µs on a command, and its collector stopped it for
15 to 25 ms every 1.8 s, which set the p99 of every login. A profile showed cache misses everywhere and no hot spot. A line was a dozen
objects under a `TreeMap`, a receipt was ten, and the sweep opened 22,000 lines a second to find that nothing had changed.

**The measure.** `latchkey.store.StepCost`, in the tests, feeds one state machine the peak on one thread. It leaves out the network
and the decoding, which push the state out of the caches, so it gives 12 µs where a member took 20. It prints a hash of its snapshot,
and every row below has the same one. These are runs of 100 s of traffic on a VM of 8 cores, with G1 and a young generation of 256 MB.
The first four rows ran in turn, three times. The last ran twice, later, when the first took 14.9 µs.

| Change, added to those above it | µs a command | Garbage, bytes | Mean pause, ms | Alive, MB | Snapshot, ms |
|---|---|---|---|---|---|
| None (a0c183d) | 11.4, 12.7, 12.6 | 3,400 | 26, 29, 26 | 183 | 783 to 877 |
| Receipts encoded in pages, with an index of primitives (8826e93) | 10.4, 10.6, 8.5 | 3,260 | 20, 19, 16 | 162 | 466 to 592 |
| A line as one array of bytes, in sorted arrays; the sweep reads only its head; no `intern` (d758c8c) | 7.5, 8.0, 7.9 | 3,440 | 9, 9, 9 | 131 | 544 to 693 |
| Fewer look-ups, listed below (both commits) | 6.7, 6.7, 7.1 | 2,520 | 11, 11, 10 | 131 | 636 to 739 |
| A device's start times as plain fields (d758c8c) | 6.1, 7.8 | 2,350 | 11, 14 | 130 | 577, 613 |

The look-ups were timed together. A redemption reads the marks only if `Touches` says that one may have come since the mint, as a line
already did. A fingerprint is sought from where its own bits put it, and not by halves. A thread keeps its SHA-256. The sweep passes a
device without coarse records by one bit. A slot of `RecentRecords` holds some bits of its id. With less garbage there are fewer
collections, and each copies more, so the pause rose a little.

## Shells without a stop record

`StepCost 3600 --silent` leaves 10.8 million logins on 4,500 devices, as ten hours of the peak would. It ran once for each version, side by side, and the snapshots were equal.

| | Alive | µs a command | Mean pause | A snapshot |
|---|---|---|---|---|
| Before | 5,206 MB | 17.2 | 52 ms | 25 s |
| After, but for the last row above | 1,515 MB | 9.7 | 30 ms | 27 s |

That is 136 bytes a login, and misses the goal of 1 GB. About 30 of them are random numbers, and 30 more are names. A table of sign-ins
and names would save perhaps 40, at the price of a cache miss for each read and of counting references. It was not built.
`MintGate` still reckons 600 bytes for each, because unspent tokens, lines with early stops, and heavy lines in use are still objects.

## Choices

- **The packed form is private.** Keeping a line in its snapshot's encoding would make a snapshot a copy, as it is for receipts. But that
  encoding repeats the names and whole times, at about 190 bytes by count, and is read by reflection. So a snapshot unpacks each line,
  and costs a little more than it did after the first change.
- **A line of over four logins stays as objects while it is in use,** since each command would otherwise pack all of them. The sweep packs
  it once it has been idle. No answer depends on the form, so members need not agree on it.
- **A device's index forks by the bits of its key.** One sorted array is smallest, but a network's record can have a million lines,
  and each insertion would move them all.
- **The sweep keeps its pace and its cursor,** which are in the snapshot. With assertions on, as in the simulation, it visits each line that
  it would pass and checks that nothing changes, and each packed line is unpacked and compared.
- **The product runs with assertions on, too,** which the tables above overlook. One run of each gave 6.7 µs without them, 9.6 with all, and
  7.8 with all but the sweep's. So the product turns off that one. It keeps the comparison of a packed line, where a lost field could lift a bar.

## What failed, and what is left

- The sweep at first passed any line whose shells all count. A change made at the same time let such a line drop old stop records, and the
  assertion caught that in 3 of 200 seeds. It now visits every line that keeps a stop record.
- Start times as plain fields were meant to halve the cards that a collection scans. The pause did not fall; only the garbage did.
- `-XX:MaxTenuringThreshold=1`, which members have, gained nothing here, before or after. The tables are without it.
- The goal of 5 µs is missed. Before the look-ups were changed, about a fifth of the step was first touches of hash tables by name or address: the
  device, its lines, the account and the holdings. One object for each device and each principal, found once, is the next design. Most of the
  rest is a mint's three SHA-256 hashes and the step's own small objects.
- Caching a device's address and its hash was not built: it trades about 4% of the step for one more cache miss.
