# K124: a search lacks acknowledged records and exits 0

**Found by** a model tester of the audit log.

## A replaced server

A server and the member with its newest records died together. The server's replacement said that it had nothing unshared, because it had nothing, and that ended the doubt about the silent member.

A server that starts with no files now says for how long it has run. A member then keeps its predecessor's last word, and doubts each member that it has not heard since.
An id for the disk was the first idea, but each member would have had to store it. A flag alone would make a member that has restarted doubt every server of a new cluster.

It needs level 6. A server that returns with an *older* disk is still believed.
Test: `SureCopiesTest.aReplacementDoesNotVouchForWhatItsPredecessorSentToASilentMember`.

## The lost start of a run

After a rebuild, a server sent its newest files again. The directory knew only each run's newest record, found it, and missed that 20,950 of 30,897 were gone.

Asking for every number up to the newest would be wrong: a refused record leaves a number unused, and the region would be named for ever.
So from level 6 a server reports how *many* records it had kept, in up to twelve stretches of its run. The retention makes a stretch uncheckable as soon as it reaches its start, which is why there are several, and why the two shortest are merged.

It costs under 500 bytes for each run in the directory. A loss inside the oldest stretch, or after a server's last report, still goes unseen.
Tests: `GapsTest.soDoesOneThatHasOnlyTheEndOfARun` and `KeptRecordsTest`.

## No directory member

The check for lost records was skipped in silence while no directory member answered. A search now asks each member in turn, and names every region if none answers. A script on a lab shows it; the suite has no test.
