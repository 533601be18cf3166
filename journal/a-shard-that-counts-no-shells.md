# A shard that counts no shells

## The problem

About 30 known issues had one cause: safety rested on a count of shells, guessed from accounting records. Twenty-nine tests of the store and its disconnects were expected to fail.
Login names take safety out of the shard. This entry is about what the shard still needs: rights, listings, and memory for 8 hours at the peak.

## Decisions

**Marks are judged at each read, and never written down.** The old engine swept each mark into every line before it was pruned. Now a pruned mark leaves a retirement behind, and the horizon kills its credential.
The price is in listings: once a login is older than the horizon, any later revocation of its user shows it as revoked. Such a login expired at least 16 hours before.

**One immutable record for each line, encoded by the ordinary codec.** The old engine had a hand-written packer of 310 lines. Here a snapshot copies the stored bytes, and a head of 25 bytes lets a listing skip a line without decoding it.
Notes, NX-OS names and RADIUS hosts are entries of the same table, so growth, snapshots and listings needed no more code for them.

**Three queues, each with the whole budget.** The design had one budget, and dropped expired rows first. But live rows that never stop are millions at the peak, so a shard would always be over it.
It would then drop each stopped line after a minute, and each expired RADIUS session at once, with its Disconnect-Request. This was reasoned, not measured.

**A login stays listed until its line is empty.** Giving each start to the login that awaited it would list less. It would also hide a revoked login whose further session took a newer login's place.

## Numbers

`StepCost 2880 --silent`, one run each on a shared machine, with compact headers. That is 8.64 million logins with no stop.

| Traffic | Live heap | Snapshot | A login | 20,000 marks, with the mirror's work | A look for disconnects |
|---|---|---|---|---|---|
| The drills' skew | 754 MB | 1.5 s | 38 µs | 543 ms | 581 ms in 158 pages |
| Far more even | 1,436 MB | 2.8 s | 29 µs | 688 ms | 547 ms in 362 pages |

The second row is close to the limit of 1.5 GB, and leaves out the NX-OS names of the other nine tenths of the devices. By calculation those add up to 140 MB, which would pass it. The largest real region has 45% of this load.
The earlier engine's published figures were 1.5 GB and a snapshot of 27 s for 10.8 million logins. It was not run again on this traffic.
With stops, a login costs 34 µs, or a tenth of a core at the peak. Its profile is flat: no method has over 8%.

## What was wrong at first

| First try | How it showed | Now |
|---|---|---|
| An entry for each user and NX-OS device, to count 16 names a day | By calculation, 0.8 to 2.5 GB at the peak, more than all the logins | 8 bytes for each name |
| The commit's entry copied every counted line | By calculation, tens of seconds for millions of lines, on every member at once | 10,000 lines a second. A write first moves its own user's lines on its device, and a read judges a throwaway copy of them |
| A denial needed only a barrier | `GrowthTest` denied one good command in 40. The old command had also waited for a device that was on its way | The read waits too |
| A line was closed at its device's home | `MovesTest`: after a move the close succeeded and closed nothing, since lines no longer follow | A listing names its region |
| A renamed box was found by its last address | A random run renamed and renumbered a Junos box, and its shell was not listed | The whole chain is followed |
| A row for anybody's shells matched no query for one user | Found while writing its test. `revoke` would have reported nothing after a loss of state | It matches each |
| A start with no task id, after a stop that matched none, was a further session | A script of an earlier fault sends just that, and its Junos line would never empty | It belongs to that stop for 2 minutes, unless a login came between |
| A stop that waited for its batch came after the next login, so the line never seemed empty | On a lab, a mark on the ended login disconnected the good one | Logins that came after a server heard the stop are left out of that. A request that may end good shells waits 1 s for records |
| A login stayed listed after its own stop, if its port had over 256 sessions | On a lab, a second request then ended 269 good shells | Its Class unlists it |
| RADIUS took a tagged name only if it was current | The independent check had a good token refused, after a mark on its sibling | It also takes the name that came with the token |

## Tokens and losses

An added shard ended all its tokens whenever it or a sender counted a loss, and a restored shard ended them twice. Each mint's name had to be free of lost shells, which no longer matters.
A loss now says whether it ended tokens later than at a restart, and only such a loss ends any elsewhere. That fixed three tests of `GrowthTest` that were expected to fail.

## What the exploration showed

`InventoryExplorationTest` played all 3,804 sequences of two edits with 13 faults each, and permitted no revoked shell. It did deny good shells that the old engine had permitted, in four ways. Each follows from the rules for names, and the test now allows just these, and only for a user who has had a mark:

- a standing name, after a later mark on its user on another box;
- an own port whose box has had another record, after a later mark on its user;
- an own port whose box takes a new address while its user's plain name is retired;
- the same for any login that was carried over the upgrade.

The third is a real cost: renumbering an IOS box ends the shells of each user whose revocation nobody has closed.
