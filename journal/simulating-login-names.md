# Checking login names without a model of records

## The problem

The simulation's checker had a model of what accounting records prove: 894 lines in `Bars`, `Evidence`, `LineHistory` and `Blackouts`. It grew with
each repair of the count, and 3 fresh seeds in 1,400 still failed. Its devices also left out the case that broke the promise, which is a connection
that stays open with no session.

## What was built

The checker was written from the design's rules, before the product's code for them existed. It replays the saved edits and marks, and so knows each
device's record and each retirement at every index. A request is judged over a span of indexes: from its server's, to the newest that any directory
member had when it was answered. A denial needs a cause in some view of that span, and a permit is wrong if every view forbids it.

Its eight classes had 766 lines at the first sweep, which is a smaller saving than we hoped. Most of them are about edits of the inventory and the upgrade.
Only the checks of listings and of the memory budget still read a record.

| Question | Options | Choice |
|---|---|---|
| Closes | An honest admin who first hangs up revoked shells, or a careless one | Careless. An honest admin must know during the run which marks were saved, and a mark's outcome may still be unknown. The checker knows afterwards, and excuses just the plain-name connections that were open at the close's listing |
| Lost shards | After the run, as for the directory, or in the middle | In the middle, so that logins, marks and cuts fall on both sides. Such a run has no other disk faults, local locks, growth or upgrade |
| Runs from level 4 | Keep the old checker for their first part, or allow any bar that a mark or a move may explain | The latter. Revoked shells are held to P6 throughout, and `ReleasesAgreeIT` compares the old levels with the released code |

## Holes in the design

Writing down when a permit is right showed three on paper. Each has a scenario in `ReplacedUnseenTest` or `LoginNamesTest`.

1. An IOS device moves out of a cut region. A login through the new region ends, a second takes its port through the old one, and is revoked. The first login's row then permits it.
2. The same happens when a box leaves a network's record and returns.
3. A record inherited nothing from a device that was closed. After a rename, the standing name's tag went back to an earlier one, under which a revoked shell was still open.

## What the runs found in the product

| Found by | Fault |
|---|---|
| The simulation | A server with an old view turned an engineer's logout into a revocation |
| | The chunks of an abandoned bulk change blocked the upgrade |
| | A shard that learnt of its loss late ended tokens from after its restart |
| | A Junos shell fell out of its device's listing after several renames |
| | The retry of a saved close was refused as a conflict while a region was silent |
| The independent check | A login over RADIUS was refused under the name that its mint gave, once a mark on another token had retired that name |

## Wrong guesses in the checker

The first 100 seeds had 12 failures, which we traced to the first three of these, and to closes that unlist a revoked Junos shell.

- A mark from before the upgrade need not retire a name. Only a bar does, and it retires its principal on every box, even if the mark was on a device.
- A shard that has lost its disks has lost its last confirmation too, so its region is stale until the next.
- A mint that fails after it has reached the shard still counts toward NX-OS's 16 names.
- `_alice.k7m2q9xw` and `alice+k7m2q9xw` are one name.
- A login that a restore has lost may be denied as barred, since an earlier login's row is back on its port.
- Two replicas seemed to differ, because the view's three new hash tables were compared in order.
- The first planted bug for stop records denied a line that seemed stopped, and was missed in 45 seeds. We believe it harmless, since a read lists the line again before it is judged. The bug now drops the line.
- A run took backups of a wiped shard that had not yet recovered. Restored from those, the shard rightly waited for an override.
- Taking a conflict for proof that a close had not applied made a legal permit look like a revoked shell's. That is how the close's retry was found.

## Fresh seeds

At 46da900a, `scripts/simulate.sh 61840000 500` and `scripts/simulate.sh --moving 73920000 500` each had one failure. The clean runs made
488,335 requests with something revoked, and all were refused. A sweep runs about 0.63 seeds in a CPU-second, in either mode.

| Seed | Cause | State |
|---|---|---|
| 61840113 | The simulation asks a server with no view yet, whose real ports would be closed. It read a tagged name at the founding level | The simulation is fixed |
| 73920231 | All disks of a witness were restored from a backup, amid cuts. A server then restarted with damaged snapshots, and served without marks that its region had enforced | Open. It breaks P9 as that is worded, and no check excuses it. [Members](../docs/members.md) describes nearly the same case as a limit |
