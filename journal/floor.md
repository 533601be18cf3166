# The floor: from the model to real files

## The problem

Raft assumes that a disk never goes back. With one member lagging, one restored from a backup and the
third down, the first two elect the laggard and confirmed entries vanish. The design's answer, the
floor, had been checked in a model without compaction, a remote record or an override. These are the
decisions that the model left open (ee8501e).

## Decisions

**Where the order is enforced.** One option was to let JRaft run ahead and hold its messages back
until the record caught up. But a leader's own write counts toward a commit without any message. So
the storage calls themselves block until the record has the promise. The price is that a directory
member waits for a witness commit on each write, and goes silent when the witness does.

**Applying waits for the record too.** The first reading was that sync, record, acknowledge covers
everything. It does not: two followers can commit an entry that the leader has not yet synced, and
the leader applies it and reports it as applied. After a restart its floor lies below that entry, so
it could count itself caught up without it, and "saved" (applied by a majority) would be false.

**Empty disks.** Both peers answering "nothing" would turn three wiped disks into a new, empty group,
and the rule that lowers a floor would do the same to three members with good records. So a disk is
*whole* only if `init` formatted it or it has since reached a floor, and both rules need two whole
disks. Merely finding files proves nothing, since a wiped member creates its own at once.

**Two old disks.** That is outside the assumption, but with records intact it can be seen, and
lowering would silently lose data. "The record is ahead of the log" was the first test for it, and is
wrong: an earlier floor, or entries that a leader replaced, leave a sound member in that state, and two
such members would deadlock. The disk therefore notes the highest position it was ever promised to
without holding it. Only a record beyond that marks the disk as not whole.

**A torn write or damage.** "Anything after the first bad entry is torn" hides damage, and "any good
entry after a bad one is damage" refuses to start after a power cut that kept a later page of the
last write. Each entry says where its write began, so only an entry of a later write proves damage.
Damage inside the very last write still looks torn, and is then an old disk, which the floor handles.

**The nonce.** The model needed votes tied to the run that asked. The link pairs a reply with its call
on one connection of one process, so no separate nonce is sent.

**The override.** Taken literally, with two disks lost it would be needed on the empty members too,
and those two could elect each other over the one that has the data. Instead an overriding member
takes the longest log it hears of, and peers accept its answer in place of a second whole disk. Letting
a peer take its floor from the overriding member *alone* was considered and dropped: a peer that
forgot an entry of the new era could then lose it with no new era to show for it. An override that is
not needed is ignored, because options get left in unit files.

## Evidence

- `ReturningMemberTest` plays the lost-write case with a wipe and a rollback, each with and without
  the record. With the floor's comparison switched off, all four cases fail.
- `RandomFaultsTest` mixes kills, cuts, wipes, rollbacks and reboots under load with constant
  compaction. A longer run (seeds 18151 and 4625, 80 faults each) lost nothing, and lowered a floor
  eight times, so that rule is no corner case.
- Not tested: a real power cut. Kills in these tests keep the page cache.

## Later: a late request to begin

Simulation seed 703930, one of 10,000 at cc309bc, ended with a directory member that was healthy and silent for good: its witness
refused every promise as older than another. The member and its witness had lost power twice in six seconds. Only a request to begin
can raise the run's number, so a late one must have been committed after the member's own. The design fences late writes with run numbers, and
we had never asked what a late *begin* does. 20,000 earlier seeds had not found it.

| Option | Why not |
|---|---|
| Begin again on any conflict | An old process that is still alive would take the record from its replacement, and overwrite it |
| Let a run take effect only at its first write | The new run may then have read a record that the old one goes on to raise. It also changes how old logs replay |
| Stop the process, so that it is restarted | Safe, but needs a supervisor, and costs the catch-up |
| **Begin again only if the later run has written nothing, and the record is still our own** (9ead0b8) | Chosen |

Our first version also took the record for its own if it equalled the pending promise, whose reply might have been lost. A separate model
review showed that a promise names no vote, so two live processes could each vote in one term. That is now accepted only within a term. A lost
reply to a new term's promise, together with a late begin, therefore still silences a member until it restarts.

That last gap is now closed. The witness notes which run made the promise, so a member can recognise its own record by that, whatever the term.
