# The feed: deltas and images of an immutable view

## The problem

Every rule in the system leans on one sentence: a process at index *i* has every mark up to *i*. The
feed must keep that true while it is paged over a WAN that can be cut between any two pages, with a
million marks and 450,000 devices, and without pausing requests to take snapshots.

## Options

**Records by key, each with the index of its last change; fetch all newer than mine.** The obvious
design, and wrong. If a principal is marked at 5 and again at 100, a page that ends at 50 holds
neither. A witness cut off after that page claims index 50 without the mark at 5.

**The whole log, compacted below the horizon.** Right, but compaction folds the whole inventory on the
loop, and a follower in the compacted part must restart whenever the horizon moves.

**Recent deltas, or else an image that takes effect whole.** Chosen. What made it cheap is that the
view is immutable: maps of 1,024 copy-on-write buckets, and for revoked credentials 4,096 sorted
arrays of (hash, index). Then

- a server's threads read it with no lock and always see one index;
- a Raft snapshot of it is a reference;
- an image is cut lazily from a pinned view, the same on every member;
- a server's sealed snapshots are the same pages, written to disk;
- all or nothing is free: a change that does not fit throws before the new view is published.

A million marks take 16 MB. The price is a 64-bit hash in place of the id: a needless denial about
once in 10^13 credentials per million marks, and never a permit.

## Indexes are dense

The index counts deltas, not Raft entries. Ticks and sign-ins would leave gaps, and "gapless" would
need a proof instead of a subtraction.

That has one trap. After an operator's override the directory may have lost its newest deltas, and
would use their numbers again; a witness that has the old ones would skip the new marks in silence.
So an override moves the group's term to a new era, the state machine sees that in its first entry,
and the index leaps past any that an earlier era could have used. The horizon leaps with it, which
kills every older credential. Everyone signs in again, and no lost revocation is lifted.

## Where we read the design differently

- **A revoked key is dead for good.** By the letter, a revocation kills only what came before it, and
  the stolen key would sign in again a second later.
- **A device's mark is held against the mint**, not the sign-in's epoch. Otherwise revoking one device
  would keep every signed-in user off it for twelve hours.
- **A change that leaves no usable admin is refused.** Nothing could ever be revoked again.

## Switching on a bulk change

We guessed that applying 450,000 staged devices at the switch would take 200 ms. Measured under
load, mints stalled for 2.1 s and a revocation for 2.9 s, since the directory, the witness and each
server did it in turn. A new immutable estate per chunk would be quadratic: each chunk touches nearly
every bucket. So each mirror keeps a mutable draft and feeds it chunks as they come. It is only a
cache. If another edit passes between the chunks the draft starts again, three chunks per step.

The same test with drafts (f7d7c21; 300 mints and 10 marks a second, one run, on a machine with a load
average of 70 to 110): the longest mint took 0.25 s and the longest revocation 0.70 s, and none failed.

The switch still works out what each edited record inherits, on the loop of every process. That grew slow unnoticed, once an address was
sought among the vacated ones at all 129 prefix lengths. In a crowded lab, an import of 450,000 devices then cost servers their leases.
We first blamed the heaps that grow slowly, but the lab lost its leases with the flags of 0.2.0 too.

| The switch of 450,000 devices in one mirror, one run each | All new | All there already |
|---|---|---|
| 0.2.0 (a548f32) | 717 ms | 762 ms |
| Every length (1e1a3b5) | 2,044 ms | 695 ms |
| Only the lengths that were ever vacated, and new names are not sorted | 237 ms | 358 ms |

The last two gave equal lineages over 33,533 random changes. A change of up to 100 edits still tries every length, since finding the
lengths means reading every vacated address.

## Later: pages from the nearest member

On separate machines, a region 80 and 150 ms from the others lost its lease for over 12 s while a million
marks were written at 50,000 a second (992a071). Nothing in any log said why. A transfer stayed with
whichever member offered first, which is usually a far one, because the local follower applies later. One
256 KB page for each round trip is 1.6 MB/s. Once 8 MB behind, the witness took a whole 18 MB image that way.

One machine had hidden it: there the writers are slower than the feed.

Dropping the far transfer whenever the local member has something would let a slow local member set the
pace. So the source is chosen for each page: the local member if it has that page, and otherwise the one
that offered. An image starts again at the local member once that is as new.

## Later: sifting a bulk change's devices

The switch's 0.24 to 0.36 s were still too long on a full machine, where all 18 processes switch at once. Every loop was stuck for over 0.8 s, and all six servers lost their leases, in two runs of two.
Whether a device can inherit anything depends only on the estate before the change, so each is now sifted as its chunk arrives (5860d94). The switch sees only those that
moved, or whose address somebody has had. In two imports of 450,000 devices under load, the switch then cost no lease, and no command was denied or late. In the second, one server lost its lease for a moment when a starved leader handed over. A change that moves that many devices still does all its work at the switch.

## Later: the reply to a bulk change

In those imports, the server that applied the change kept no audit records for about 3 s. We blamed the `edit` records, and then the closing of a full audit file. Both guesses were wrong:
the stall came about a minute after the last `edit` record. A change is answered once its own record is kept, and that news arrives on the audit log's loop. Thread dumps showed that loop writing the reply's diff of 450,000 entries as JSON.

| Where the diff is written | Result |
|---|---|
| On the audit log's loop (3400692) | The log stood still for 3.1 to 4.5 s in four imports, with 2 to 265 accounting time-outs and 1 to 12 redemptions refused |
| On the thread that plans changes | Not built. Its queue may refuse, which would report a saved change as refused |
| In the common pool | Not built. On two CPUs that is one thread, which searches and `status` need |
| On a thread of its own (4d46132) | Chosen. Four imports on the same machines had no time-out and no refusal. The slowest accounting answer took 0.6 to 1.4 s, against 3.0 to 4.5 s |

Each import ran beside `peak.json` at 90 sessions a second, in a lab that filled eight CPUs.
