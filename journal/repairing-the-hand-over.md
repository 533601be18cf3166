# Repairing the hand-over

## The problem

At a548f32 a revoked shell could still run after an edit of the inventory, and a good one could be denied by an edit to another box.
Of 4,500 fresh seeds 14 failed, and of 4,500 in which every run moves devices, 26. Two of those permitted a revoked shell.
The [first design](handing-over-a-device.md) had been checked only by examples and random runs.

## Repair it, or keep lines by address

The simpler design keeps lines by a box's address, gives each record a home shard once, and transfers nothing: where an address gets
another home, it raises the lowest usable number until an admin closes the device. We did not build it, for these reasons.

| | Repair (chosen, 064ab84) | Lines by address |
|---|---|---|
| Code for level 2 | Mostly shared | All stays, beside the new design and a migration from one to the other |
| New code | 815 more lines in all, of which about 250 are for late servers and restores, and needed either way | Not measured. It needs homes in the directory and every server, a second key for lines, and a copy for a renumbered box |
| After a change of region | The plain name comes back with the stop records | A numbered name until an admin closes the device, which the checks would need a new excuse for. Or the home stays in the old region, and the device fails with it |
| A network that gains one box | Needs a wait and bars that are per box | Needs a lowest number that is per box, for the same reason |

One idea of it was worth taking: what happens at one address must never change what is known of another.

## What changed, at level 3

| Fault | Cause | Fix |
|---|---|---|
| A new box's restart ended the old box's shells | A renumbered record kept its lines, and the old address only pointed at them | A new address is a new incarnation. It gets a copy, with rights, and the original never changes again |
| A removed network was forgotten | Only the prefix lengths in use were tried, and a snapshot keeps only those of present records | Try all lengths. This holds at level 2 too, where it is what a member that never restarted did |
| A network's good shells were denied | It waited as a whole, and inherited coarse records barred all of its boxes | Both are limited to the boxes that it gains |
| After six moves in a cut, a device never got its plain names back | Origins were a tree, cut off at depth 4 | Former generations are in a table, and origins refer to them. There is no limit |
| A stop that came before the hand-over was never matched | It waited as an early stop, and merging matched nothing | Records are held back, and counted after the hand-over |
| A server that woke up asked about the wrong box (seeds 738300561 and 917644146) | It named the line, and then waited for a lease | It asks again if the record has changed by the time of the answer. A shard refuses a reader who is older than the record's move |
| A restored shard missed a mark | Its lines had met that mark before they were told to allow for lost shells | They meet all marks since the loss again |

Reading for the whole kind found three more. A restored shard could hand a device over before it knew of the restore. It passed on its loss only
for shared lines, though the heir's platform may differ. And two shards that lose state in one minute get the same block of numbers, so that block is no
safe place to wait for a hand-over.

### Each hand-over is one step

An heir used to ask the origins of any origin that had not settled. That needs two mappings of boxes to be composed, and it was wrong for a host that
was renumbered in between: its shells were placed at the old address only. Now a former generation fetches its own inheritance when it is asked, and only
then answers. Every step is the same step, so the argument for one covers a chain. It needs no more shards to be up, since the heir had to ask each of them anyway.

### Why the live record gets the copy

The other way round, the record would keep its key and the old address get a copy. That copy must be made before the first record from the new address,
even on a shard that jumps over several moves by an image. An original that is simply never touched again needs no such care.
The copy is made in the state machine by the first command about the device, so a renumbered box waits for no leader's timer.

We first barred whatever came from an earlier address. Then putting a mistyped address right would have ended every shell on the box. Lines that a
record left behind have tokens in its own name, so marks work on them, and they can be merged as they are.

What it costs: shells that were open at a renumbering bar their names for the next record at the old address, even if they have ended since.
And at first a device that was renumbered while an earlier hand-over was due had its shells denied until that came, which is [repaired](#narrower-excuses).

## The exploration

[It](../docs/internals/shells.md#exploring-edits) runs the real state machines, feed, snapshots and fetching. One story takes about 10 ms. We replay each from the start,
since copying a state through a snapshot would hide the faults that depend on a member not having restarted. At level 2 it finds both kinds of wrong answer
within two edits, and a test keeps that so. On the repair it found nothing but the second cost above, and one fault of its own.
At 63194e6 all 120,538 sequences of three edits, each with 23 faults, were clean. That took about 6 core-hours.

## What the random runs then found

Of 4,500 seeds that all move devices, 13 failed after the repair, and none permitted a revoked shell.

- Two were a mint at a server that had yet to hear of a move. It now asks again, as other requests do.
- Five were numbered names on a box that had never shared a record with the shell's. Two swaps had carried the bar there, and rightly, since the
  boxes may have moved with their records each time. The checks now follow swaps.
- One was a restart record that, once held back, came after a late start record and ended the wrong shell. A late restart could always do that.
- The others had nothing to do with moves.

The next 9,000 seeds, and another sweep beside them, gave three more numbered names that the checks could not explain. Each followed from a stated limit.
A box that is removed inside a network takes its bars to the network, whose coarse records are for all of its boxes. If the two differ in their
kind of line, the shells are stranded as by a change of platform. And a shell that outlives its session time is dropped with a coarse trace, which its late stop
cannot end. We widened the checks' existing causes to these cases. Coarse records for each box would remove the first, for more memory.

Two seeds found that replicas differed. An inherited line had not met an old logout, and only a member that had restarted looked at it again.

Then 10,008 seeds and 10,008 that all move devices gave three failures, and no wrong permit. One was a slow member. In one, a host was added again inside a
network, which is a box leaving that network and had not been labelled so. One was a fault: a close that a rename overtook closed the old copy and reported success.

At 393378d, 10,000 fresh seeds that all move devices were clean. Of 10,000 others, 850710904 failed, with no move: a port's second shell stopped in the second of its
start, so that stop went to the first shell, in doubt, and the first shell's late stop was then too old for the second. The count errs high. It is not fixed.

## A close is for one box

Moving seed 930826495 permitted a revoked shell. A swap of addresses had been saved, and the simulated admin listed a record, checked the box that it used to name, and closed a line with an open shell on the other.
In 12af65a we made that admin check both boxes. That was wrong, because a real admin could be misled in the same way. A listing gave only the record's name, and `logins close` lists
afresh, so the generation that fences a close could be newer than anything that the admin had seen.

A row now has the address of its box, from the same shard's read as that generation. The simulated admin again checks one box, and closes only if the row names it.
A line from before its record's last change of address needs `--address`. To ask for that on every close would have broken scripts for devices that never moved.

Seed 863504420 showed one more fault. A close that reached the device's former home found nothing there, and reported success. It is now a conflict.

## Narrower excuses

| Fault behind an excuse | Fix | The excuse now |
|---|---|---|
| A timed-out IOS shell was dropped to a coarse note, which its stop could not end | It stays, unlisted, while the shard is under half of its budget | Deleted |
| A renumbering during a hand-over denied good shells | A line whose block no awaited record can have used is judged by the original. An early copy would have needed a second one, which brings back shells that have stopped | A hand-over excuses no denial, in the simulation or the exploration |
| A restart waited for the hand-over, so ended shells stayed on a line and a mark on one barred a good shell (639101883) | It acts at once on the lines that are here, and again after the hand-over | The same |
| A former home acknowledged the records of a name that only the new home had given out (moving 930795716) | It refuses a name from a later generation's block | There was none |
| Any move of a kin box excused a denial | The sweeps showed no fault behind it but the restart above | Only the box's own move does, or a swap that brings a line of the same name and address |

Our first narrowing left swaps out, and about 1 moving seed in 220 then failed. The product was right in those that we traced. A record takes its lines to its new address, and a mark on a shell there
must bar the line, since the box may have moved too. Coarse records for each box of a network would not give the plain name back on its other boxes, because a mint does not know which box its token is for.

## Moving live shells between shards

Resharding can use the step that a renumbering uses: lines are copied with their marks applied and keep their rights, while records are held back.
What is missing is to send that copy to another shard with the index at which its marks were applied, and to hold commands for that moment. [Adding shards](adding-shards.md) does that.
