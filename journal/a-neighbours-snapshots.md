# A neighbour's snapshots

## The problem

In [the first storm on many machines](a-restart-storm-on-many-machines.md), 185 to 218 of 300 servers each fetched a view of 32 MB from two members. That is 7 GB at the 1 GB a second that they reached, so no start's own speed could bring the storm under 7 s.
Yet every machine already had those bytes on its disk, several times over.

## Options

| Option | Bytes from members, of 7 GB | Verdict |
|---|---|---|
| **Link a neighbour's base** | None, while one server of a machine has a base | Chosen. It also saves writing a base afterwards, and the machine caches one copy |
| Read a neighbour's base where it lies | The same | Each server would then write 32 MB of its own, in the minute when CPU is shortest |
| One snapshot folder for each machine | The same | Sixteen writers need one line of increments, and a drill that empties folders would no longer test anything |
| Open the ports first, and fetch pages behind | All, later | A credential has three fingerprints, spread by hash over 100 pages. At 90 commands a second a server touches nearly every page in its first second, so commands would wait for the bytes in place of the ports. An open port that is slow is worse than a closed one |
| Open on the estate alone, and let the shard judge the marks | 1.8 GB first, and the rest behind | The only one that helps servers on machines of their own. It needs a view that knows what it lacks, in every check of a mark. Not built |
| The leader sends too | All, a third sooner | It renews every lease, and was [freed from this](patches-on-the-wire.md) on purpose |
| Servers fetch from each other | 32 MB | Servers have no port for the link, and in a storm none of them is up |
| Smaller pages | All | A fingerprint is 8 or 9 bytes of a hash, and does not compress |
| Give the turn up while fetching | All | It spares only those that have a snapshot. With borrowing, a machine's servers all have one or all lack one |

The first three are estimates from the earlier run's figures. Only the chosen one was built.

## The design

A crowded server looks at up to 32 folders whose path is its own but for the number in the id. If one has a base beyond the reach of its own snapshots, it makes hard links to that base and its increments. Then it starts as it always did.
It takes the list of checked certificates too, which saves 0.1 s.

- **Only crowded servers borrow.** A lab's few servers stand for separate machines, and its tests of fetching must keep fetching.
- **A link adds no new case to P9.** It is the same as if someone had copied another snapshot into the folder, and a view is served only under a lease.
- Servers in separate containers or of separate users find no neighbour, and fetch as before.

## Missing bases

More servers had lacked a base than the drill deleted. A machine has one turn for writing a base, and a server asks for it once in each interval. All had started together, so all asked in the same moment, and one or two got it every 30 s. A lack of CPU also put a base off for up to five minutes.
Now each server's intervals are late by a drawn part of one, and a crowd does not wait for CPU. We first meant to ask again every second, but 300 servers on one machine would then poll for minutes.

## P9, and what else could go wrong

| Planted bug | What it would do | Caught in `NeighboursTest` by |
|---|---|---|
| A patch fits any chain | An own increment continues a borrowed base of another history | `anOwnIncrementDoesNotContinue…` |
| No checksum | A damaged base stops every server that borrows it | `aDamagedBaseLeaves…` |
| A lost page deletes only the server's own link | It borrows the same file at each start, and stops each time | `aBaseThatHasStoppedAServer…` |
| Other regions' folders count, or those of a region whose name begins alike | Their newer base hides the one that would open | `anotherRegionsBase…` |
| Its own snapshots' reach is ignored | It links what it does not need | `aServerBorrowsOnly…` |

One trap was found by reading the runbook. Its cure for a server that has diverged is to empty its folder, and that server might now borrow the same history from a neighbour. The runbook now says to stop all that log it first.

### A longer history

That cure missed a server that was stopped already. And trying it showed a wrong permit, which borrowing only makes easier to meet: **a server whose view went beyond its witness's index got a lease with no check at all.** The witness has no chain for an index that it has not reached. So snapshots of a history that the directory had lost were served, without the marks saved since, until the directory had made as many changes again.

| Option | Verdict |
|---|---|
| **A witness that has been confirmed gives no first lease to a server that is ahead of all that it knows** | Chosen. A server has only what its witness once had, so this is otherwise the sign of a restored witness, which gives no lease either |
| The same for every lease | Tried first, and **wrong**. A witness that loses all its disks in a cut is rightly behind its running servers. A model tester foresaw that, and seed 131 of the simulation denied a good command for it |
| Only a borrowed view must be vouched for | A link stays in the folder, and is the server's own at its next start. And a folder that was not emptied has the same fault |
| A server deletes what has diverged, and its neighbours' links | A restore may need those files to find lost revocations |

Such a server now refuses, and its log and the runbook name the stopped servers' folders too. `DivergenceTest` shows it with and without a cut. One window remains: while a late witness knows the server's index only by notices, it still has no chain to compare. That is known issue 66.
