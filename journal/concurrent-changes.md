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
