# Two changes at once

## The problem

A server compares a request with the estate, and sends only the records that differ. With two roles at level 1, one
admin applies (2, 1) and another (1, 2). Each sends one record, and the result is (2, 2), which neither asked for.
`ApiIT` shows it within ten tries when the check below is switched off.

## Options

| Option | Why not |
|---|---|
| A lock in the server | The other change may come through another server |
| Send every record, and prune in the directory | 450,000 devices cross the regions to change one |
| Require the index not to have moved | Marks move it many times a second |
| Require a hash of the estate | Computing it would delay revocations |
| **Refuse a plan if another plan has edited the estate since its index** | Chosen (f90020a) |

The server then plans again, up to five times, so callers seldom see the refusal. The directory does not remember it,
and the request keeps its id.

The index of the last plan is kept as one more remembered answer. That left the snapshot's format alone, and every replica
forgets it at the same entry, a day or 200,000 changes later. Two cases were added to the log's commands, so members are
upgraded before servers.

A steady stream of small changes can starve a bulk one. It then fails with `conflict`.

## By record, from level 5

`denial-small-changes-starve-a-bulk-one.py` showed that: an import of 10,000 devices failed beside a few edits a second of one other device.

| Option | Why not |
|---|---|
| The server sees that nothing of its own changed, and sends a new index | The next small change lands within that round trip |
| A bulk change holds off the others | A removal, which revokes, would wait for an import |
| Send the name of every record that a plan gives | 450,000 names to change one device |
| Send a Bloom filter of them | A large plan fills it |
| **Send up to 256 names of a kind, and otherwise "many"** | Chosen |

The directory remembers the names of the last changes, 50,000 in all. A small plan is overtaken if another has named one of its records, or many of their kind. A large one is overtaken by another large one, or if it edits a record that a small one named.
If it only gave such a record unchanged, it passes, and the result is that of the large one coming first. Only a large plan can pass a small one in this way, never the reverse, so no cycle can form.
A plan that is late, edits a platform, or is older than what is remembered gets the old rule. `PlansTest` has the cases.
