# Keeping removed names as bytes

## The problem

A soak that added and removed names grew every heap by about 1.2 KB a name. A revoked shell may stay open for ever, and its box or its user may come back. So the view keeps a retirement, a lineage, a tenure, old secrets and revoked keys for each.

## Options

| Option | Result |
|---|---|
| Drop them at the horizon | A name that returns would get its plain login name back, and revive a shell. Rejected |
| Fold old ones into a floor for each hash bucket | Bounded, but a new user who shares a bucket with a leaver would lose the plain name. Rejected |
| **Keep them packed** | Built. The cost stays linear, since an exact answer for N names needs some bits for each |

Servers already had packed buckets, from patches. But any walk through a table decoded every entry and kept it, and an edit turned its bucket back into objects.
A *flat* table (`Packing.flat`) packs each edit into its bucket's bytes, and decodes only the entries that share a hash code with it. A walk keeps nothing.

We first said that no format changed, and made the tables flat at every level. `ReleasesAgreeIT` then failed 144 of its 240 cases. A packed bucket lists its entries by hash code, so a member's snapshot had other bytes than an earlier release writes for the same state.
Tables now become flat when level 7 is committed. The figures below are from before that correction, at level 7.

We feared for the walks, since each mark on a device looked at every lineage and tenure. So each entry has a *trait*, one `int` that is worked out when a bucket is first walked. A walk reads those, and decodes only what it wants.

## Measured

One thread applied deltas to a mirror that had 100,000 removed devices and as many removed jobs. These are single runs on a busy machine, so times are that thread's CPU.

| | Objects | Flat |
|---|--:|--:|
| Heap for a removed device | 1,000 B | 255 B |
| Heap for a removed job with one key | 370 B | 103 B |
| Revoke a device | 88 ms | 2.0 ms |
| Remove a device | 12.3 ms | 1.9 ms |
| Add a device | 6.1 ms | 0.6 ms |
| 20,000 marks on principals | 540 ms | 259 ms |

The devices' figures are 100 B above what the run printed. It freed about 10 MB of start-up garbage in that phase, as a run with 1,000 names showed.

With only 1,000 removed names, flat tables cost more: 139 ms against 84 for the 20,000 marks, which is 3 µs more for each, and 0.5 ms against 0.3 to remove a device. The walks, which we had feared, gained the most.

The [soak](c-the-bugs-of-plain-use.md#the-soak) has the figures for whole processes.
