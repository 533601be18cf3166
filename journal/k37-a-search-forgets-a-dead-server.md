# K37: a search lacked a dead server's last records, and exited 0

**Found by** a model tester of the audit log, with `report-search-forgets-a-dead-servers-last-records.py`.

## How it showed

A server crashed together with the member that took its records, and the member came back with an empty disk. The server's last 25 to 126 records were then on its own disk alone.
Searches lacked them and exited 0, and `status --wait` passed.

## The cause

A returned member was doubted for 5 s, which is as long as a live server needs to send on what it lacks. Hearing from the member again also counted as having seen all that it was ever sent.

## The fix

The other members keep a loss for each server that was writing when a member lost its newest records. While one stands, searches name the region and the member is `refilling`. It ends
when that server, or a replacement, reports and members hold what it names. A loss is seen in two ways:

- The member's stock no longer has the last record that it had of some server. The retention does not look like that, since it takes the oldest first. This also sees a segment that was moved off or damaged.
- The member has never heard from a server that this one knows as unfinished. Both sets are on disk, as the names of empty files.

## What failed

The first version had only the first way, in memory. It passed the script, but a restart of the two other members cleared the doubt, and a power failure that cost one disk never raised it.
A member with an empty disk cannot know what it lost, so the others have to remember.

Bounding the doubt to searches that span the time of the crash was dropped. It would compare a member's clock with a dead server's.

## The cost

It needs level 4, which adds the servers that a member has heard from to its report. After such a double fault every search of the region waits 3.5 s a page and exits 4, and `status --wait` fails,
until a server with the dead one's id has been started once. The loss of a single file, unlike that of a disk, is still forgotten if both other members restart.

## The tests

In `SureCopiesTest`: `aRegionIsNamedUntilAServerThatDiedWithAMembersDiskIsBack` and `soItIsThoughTheOtherMembersRestartThenOrLater`. For the other side,
`noRegionIsNamedForADeadServerIfTheMemberKeptItsDisk` and `aServerThatHasLongBeenDeadCausesNoDoubtWhenDisksAreLostOrThePowerFails`.
