# Two searches that lacked records and exited 0

## A disk that went back with its notes

A server and the member that takes its records stop together, and the member's disk comes back a moment older. The member's notes of its newest records
were on that disk, so they went back too. `SureCopiesTest.andIfItsNotesGoBackWithThatFile` showed it.

| Option | Outcome |
|---|---|
| Tell a second member of each batch | Rejected on paper. It doubles the messages of a server whose batches hold one record |
| Doubt every member that restarts beside a dead server | Rejected. A plain crash would then spoil searches, which `noRegionIsNamedForADeadServerIfTheMemberKeptItsDisk` forbids |
| Keep the notes in `run_dir`, and doubt only after a reboot | Chosen. No restore reaches memory, so a restart knows exactly what it had. The promise record works in the same way |

After a reboot nothing tells a loss of power from an older disk. The member then forgets that it has heard from the servers that were still writing, and the others
already treat that as a possible loss. The cost: after a power failure, searches exit 4 until each server that was running has been started once. That report is true, and exit 0 was not always.
The write path gains nothing new: the same note goes to another folder.

## Old files just after an upgrade from 0.1.0

A search waited for servers only while a member was silent or had just started. Members had run for a while at level 1, where no server speaks to them, so they knew of no server and had no doubt.

Now a member is in doubt for 2.5 s after copies begin, which is the longest that a live server stays silent. It also is while a server that is new to it has named records that no member holds.
My first idea was to doubt whenever any server names such records. Under load that is always so, and every page of every search would have waited about a second.

`SureCopiesTest.justAfterCopiesBeginASearchHasTheOldFilesOrNamesTheRegion` holds it, and `OlderReleasesIT` searches once again, with no polling.

That was not enough, and `OlderReleasesIT` then failed. The records of 0.1.0 get numbers only when their file is compressed, up to 2 s after the commit. Until then the server named nothing, so members stopped waiting for it.
A server now says that its files are unread until all have numbers, and does not rest meanwhile. `aSearchWaitsForOldFilesToGetTheirNumbers` holds that.

Left: a server of 0.1.0 that is down through the upgrade is unknown until it starts. If all three members restart while old files are still being copied, they no longer count that server as new.

### Both, later

A member now keeps the servers with uncopied files on its disk, at every level. A server gets there by naming records that no member holds, or by polling the witness at level 1. It leaves once members hold all that one of its reports names.
We did not save every newcomer: one that dies before it has read its files would then spoil searches for good.

A server that never ran beside a member of this release stays unknown. Release 0.1.0 wrote down no servers, so every disk that can be reached is the same as if it had never existed.
