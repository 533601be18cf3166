# Recording what a change did

**Problem.** A change was recorded as `"edits":"2"`, even if it made somebody an admin. The manual told operators to write lost edits again from
the audit log, which could not be done. Since 9feefe8 each record that differs gets an `edit` record. The options below were reasoned about, not built.

| Question | Rejected | Chosen |
|---|---|---|
| When to write | After the commit, as the `change` record is. If the server stops in between, the retry is planned on the new estate, finds nothing to change, and succeeds. The values are then lost for a change that the caller saw saved | Before anything is sent. The price is `edit` records of changes that were then refused, so a reader must join them to the `change` record by `request_id` and `basis` |
| How many at once | All. The log's queue holds 48 MiB, so a large import would fill it and turn away accounting | 250, then wait until they are kept. They are made only when their turn comes, and never use the disks' reserve |
| Their form | One record for the whole change, which no search by device could narrow. Only the fields that differ, which cannot be applied | The whole record as the API takes it, in parts if it is long, since a role may be larger than a collector's limit |
| Secrets | A placeholder, which the API would take as a device's new secret. Sealed values, which would put every secret one key away in each collector | Left out and named, so that applying a device without its secret is refused |

The records were at first written between the staging of a large change and its switch. The directory drops staged chunks after two minutes, so
with slow disks a very large import could never have finished. They now come before the staging.

An import of 45,000 devices wrote 45,000 records and 20.7 MB before compression. Nothing was displaced: no event went unrecorded, and all 90 accounting
records of another device were acknowledged meanwhile, in at most 488 ms. That run shared four CPUs with about a hundred busy threads. It took 89 s, and ended in `unknown_outcome` after
its records were written, so it says nothing of the cost on a healthy cluster.
