# Restoring the directory

## The problem

There was no backup. An operator who had copied a member's disk could put it back with the override, and when we tried that, a job that had been removed after the
copy signed in again. The new era ends credentials, but it does nothing for what lasts: locks, revoked keys and removals. Worse, the witnesses, which still knew of the
removal, took the new era's image and forgot it.

## What a backup is

| Option | Why not |
|---|---|
| A member's snapshot, asked for over the link | Members have no sealing key, and the file would hold password hashes in the clear. It also fails just when the directory is lost |
| `export` | It has no secrets, so everybody would enrol again |
| **A server's view, sealed part by part** | Chosen |

A view is immutable, so "live" costs nothing: the server keeps a reference and seals one part for each request. The backup lacks what only the directory has, which is the spent
codes, wrong-code locks and request ids. The era already spends every code, and we accepted the loss of the other two.

The file ends with a plain SHA-256 although each frame is authenticated. Whoever stores backups has no key, and without the hash a flipped bit and a dropped key would give one error.

## Where the merge runs

We first thought of restoring the bare backup and then adding what survives through the API. Between those steps the removed job works. So `restore` merges
offline, with a server's identity, and writes three data directories. The first entry that the members commit is already the merged state.

Witnesses and snapshots each hold a view that the directory really had, so merging them is just taking the newest. Only the audit log needs a replay. It has no secrets and may have holes, so
the replay never unlocks, and locks or removes whatever it cannot make exactly. It goes through the API's own planner, so that there is one reading of a record.

The log of a restored member begins at the index of the time in milliseconds. A member of the lost directory that turns up is then merely far behind, and is refilled like any other.

## A region that was cut off

This was the hard part. The restore cannot ask that region, and the region may be the only one that knows of a lock.

| Option | Why not |
|---|---|
| Refuse to restore until every witness answers | A disaster that takes three disks may well take a link. The other regions would reach the ceiling |
| The region refuses to serve until an admin has looked | Safe there, but the other regions go on allowing what it knows to be revoked, and a heal turns into an outage |
| The region sends its deltas, and the directory replays them | It keeps only 8 MiB of them, in memory. And an old edit that gives access would undo what an admin has taken away since the restore |
| A three-way merge of whole records | The same danger: an admin who applies an unchanged record leaves no trace of having wanted it so |
| **The region sends only denials, before it takes the new era** | Chosen |

Denials commute with everything but an unlock, so they need no order and no admin. The directory remembers a hash of each account and grant that it restored. The witness compares those with its own view,
and what differs is locked or removed, unless an admin has meanwhile made it the same. Devices have no hashes, since 450,000 of them would pass the size of a message. Their
lineages show removals and moves, and other edits of a device are lost. The price of denying is that a grant which was *widened* in the lost second is removed too.

Two holes turned up on the way.

- **An image from before the denials.** The witness waited for an image as new as its own hand-over. But if its last leader, or another region, had already handed the same
  index over, the directory answered "nothing to do", and the witness took any image, such as one that the publisher had cached a second earlier. For a moment its servers had no lock.
  `LostDirectoryTest` looks after every step of a server, and saw this in 3 of the 8 runs of the two scenarios that can show it. The answer now always names an index.
- **Two restores in one cut.** The second restore's basis lies in a later era than the witness, so the witness seemed to be behind it. This one we found by reading.
  A witness from an earlier era than the basis now hands over all of its locks.

The obvious command after a restore, `status --wait` with the new admin's key, failed at once on real processes, because the server that it asked had not yet heard of that admin.
It now keeps waiting while that server is not `current`.

## Moves that the restore lost

A later trial on a lab moved and renamed devices after the backup, revoked a shell on each, and restored with every store down. The late witnesses had the old records locked, as designed. But a lock only postpones the question.
With a plain `unlock`, the next login revived the revoked shell on three of nine boxes. Applying the files first seemed to cure that, and only by luck: one move, applied again, gets the same generation as the lost one, and so finds its lines.
When each device had moved twice, six of nine revoked shells ran.

| Option | Verdict |
|---|---|
| Refuse the unlock until the record is as the witness had it | Does nothing for two moves |
| The witness hands its lineages to the directory | They would have to be merged with whatever was applied since, under generation numbers that both histories have used |
| Every shard counts a restore as a loss of state | Safe, but everyone gets a long name on every shared line, until each of 45,000 devices is closed |
| **A shard compares its lineages as it enters the era, and counts a loss only for the boxes whose history is gone** | Chosen (`LostMoves`). Hand-overs already carry such a loss to later records, and no format changes |

A shard that was cut off before the move has nothing to compare, so there the order of `apply` and `unlock` still matters. Nor is a box covered that was first added after the backup, and is added again under another name or in another region.

The same trial asked whether a cut region really enforces its denials throughout. It did not for a replaced password. The restored directory took the old one, and the index of that sign-in, being in a later era, was above every mark that the region had.
Refusing all such sign-ins would shut out every engineer, so the region refuses only those on whom it has a mark. A replacement that is older than the horizon has no mark left.

## Evidence

The feature is f896d74. The last sweep, and the runs with 450,000 devices, are of bc1c2db.

- Nine scenarios of `LostDirectoryTest` passed with 1,000 seeds each (7001, and 8001 to 8999). An earlier sweep of 7001 to 7300 failed four times, all with seed 7001 and all in the set-up, which
  sent its first lock during an election and was rightly refused. With the hand-over switched off, six of the nine fail with every seed. The random runs do not yet restore a directory.
- `RestoreIT` destroys the three disks under a checked load. In its last two runs no token or code worked twice, no saved mark was lost and nothing was wrongly permitted. The checker knows of no restore, so it counts the end of each
  older login as a wrong denial (1,271 and 210 of them). We did not give it an excuse for that. The test judges only what was allowed, and shows directly that new logins work.
- On real processes we cut east off, locked one job and removed another, destroyed the disks, and restored from east alone. After the heal the west's witness handed both over.
  We then destroyed every disk, and restored from the first backup and the audit folders. Both still held. [Backups](details-that-left-the-manual.md#from-backups) has the times.
- Our first try at that last step gave the folder of one store member for each region, and the restore found nothing: that member held no copy of the records. Its report was true, since it said that all after
  the backup was unknown, but the removed job was back. The runbook now asks for every folder that is left.
- The first report of a replay listed 5,000 new devices that lacked their secrets, and only 50 notes are shown. What the replay has locked or removed now comes first.

A separate model review: `RestoreIT` is new, so it weakens nothing. A spent token's receipt lasts 65 s, so `unknown_token` is as right as `already_used`, and a yes still fails. But the test judges no denial under load, not even of a login from after the restore.
