# Four more ways for a revoked shell to run

Three were known issues, and the fourth was hidden by an excuse in the simulation's checker. Each got a failing test before its fix.

## A witness that is restored inside a cut

Seed 73920231 of `--moving` restored all disks of a witness amid cuts. A server then lost its snapshots, and served without marks that its region had enforced.
A witness asked only directory members whether it had gone back, and in a cut there may be none. Yet its own servers often know.

| Option | Judgement |
|---|---|
| Refuse in a cut after every restart in doubt | No. A loss of power looks the same, and P7 wants that region to serve |
| Have the witness take the marks back from a server | No. Servers take no link connections, and the logins and local locks since the backup would still be gone |
| Take a follower's higher index as proof of a loss | Built. It works from snapshots too |
| Have followers repeat the time of the last entry that they heard of | Built. A local lock moves no index, so the row above misses it |
| Give no unconfirmed lease for 3 s after such a restart | Built. Without it, the forgetful server may simply ask first |

What is left fits two histories. If every process that had the mark has lost it or is down, each disk and each memory is just as after a loss of power at the time of the backup.
The old test demanded a denial there, which cannot be had beside P7. It is now a limit, and `RestoredWitnessTest` has all four cases.

## A tag that comes again

A tag was a hash of an index, and [two beginnings](one-era-twice.md) from the same data can use the same indexes. Each earlier mend spread them further by the clock, and each left cases.
No function of the data and the clock can settle it, since both may be the same. So the directory's leader now draws a random salt for the tags, in any era but the first, and gives witnesses nothing until it has.

A salt in the era's first entry would have needed no such wait. But that entry may be of a frozen level, and an upgrade needs a salt too.

While reading we found that the count of seconds in an era starts again after 4,096. The output of one restore that was used again an hour later got *lower* indexes, so sign-ins from its first use lay above the new horizon. Each lap now takes the next era.

The salt does not cover sign-ins. One from the first history is alive in the second if both have the same indexes, which takes data from below level 5 and two beginnings in one era, or a log whose time is ahead of every clock. Its old shells stay denied, but it can mint.

## A rename that a shard has yet to hear of

On IOS, shard 1 and one server lag behind a revocation and a rename. Shard 0 takes a good login under the new name, and that session ends. Shard 1 then lets the revoked token onto the same port, and its commands pass under the good login for good.

| Option | Judgement |
|---|---|
| Treat the port as shared for a day, as after a change of region | No. A bulk rename would cost the plain name to everyone who ever changed a password |
| Wait for a lease to pass | No. That is up to 6 s, and it trusts clocks |
| Ask the other shards first, in the leader's memory | No. A mark can be applied between the check and the login |
| Ask them, and commit the answer | Built. It costs one round for all edits so far, and only for a retired plain name. A region with one shard never asks |

## A mark on a device whose box has another record

The checker let such a shell run. But a record that takes an address *after* the mark inherits it, so the answer depended on the order of two changes.
A mark now retires the standing names of every record that has taken one of the device's boxes. The inventory's lineages already knew those.

Our first plan retired the heir whole, as an inheritance does. That would end every good shell on it, perhaps years after the edit. A sign-in's name holds its device's name, so no old shell can share one, and those stay.
The price: a mark on a network's record retires the plain name on each host that was ever carved out of it.

At first each heir was retired only once. Seed 8420585 showed why that is too little: an admin closed the heir while the revoked shell was open, and a second lock of the old record then failed to stop it. A later mark now retires an heir again if it has been closed.
