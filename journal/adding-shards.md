# Adding shards

## The problem

A device's home was a hash of its name over a number of shards that `init` fixed. So a cluster could not grow, and to start large was the only plan.
The [hand-over](repairing-the-hand-over.md) moved a device's shells, but only by barring them, and it left [tokens](token-ownership.md) behind. That suits a rename, which revokes anyway.
A growth changes nothing that a user can see, so it must deny nothing. The result is 9db9953. None of the other options below was built: each fails on a counter-example or on arithmetic.

## Who says where a device lives

| Option | Why not |
|---|---|
| Edit every configuration, and restart in turn | Two processes disagree for minutes, and both shards decide |
| One change of the directory switches every device, and the new shards pull on demand | At the peak nearly every device is busy, so all of the region's state would have to move within one command's 1.75 s |
| The old shard fences devices in its own log, and redirects | A shard that is restored from a backup forgets its fence, and decides again. Servers need a second routing table, with its own staleness |
| Treat each move as a new generation of the record | The lineages would hold an entry for every moved device for ever, each change voids every server's cache, and numbered names are given out meanwhile |
| **The directory counts steps, and a home is a function of the view** | Chosen. Each request already carries its sender's index, a shard already catches up to that, and a server already asks again when a record's owner changes |

The cost is a change of the directory for each step, so the round trip between regions sets the pace, and a cut region pauses. Nobody needs a growth to be fast.

The founding hash cuts a range into equal parts, and would move most devices if its count changed. It stays for the founding shards, since stored data depends on it. Added shard k takes
each device with the chance 1/(k+1), and the highest that wants it wins. So devices move only to new shards, and once. Adding one shard at a time would have been simpler to drive, but from one to four it moves 108% of the devices, and not 75%.

The receiver begins each step. If the directory's leader did, it could move devices to a shard that is down.

## Lines leave at the fence

We first meant to page through the old shard's table, as a bequest does. But its sweep goes on, and lets a port's line go once no older token is left, and those tokens have just left.
So the entry that fences also takes the lines out and freezes them as parcels. That frees the memory, keeps them out of listings, and makes a page number a sufficient cursor. The receiver applies the marks since the fence.

## Tokens move, and receipts stay

A redemption spends a token and opens a line in one entry, so an unspent token must go with its lines. Letting tokens drain first would stop mints for a token's lifetime in each step.
A receipt is final wherever it is, and a request is still sent to the shard that the token spells out, so receipts need not move.

The old shard's leader forwards, and the server knows nothing of it. A redirect would have needed a new kind of answer, which a server that has slept since the last feature level would take for a refusal.
A forwarded request carries no deposit, since its server would settle that with the wrong shard.

A server used to refuse a token for an unknown shard at once. That refusal is final, and the shard may now be a second old. To answer ERROR instead would let anybody push a device to its local passwords with a made-up token.
So the server asks that region's witness for its index, and refuses once it has caught up with that.

Lines compare the numbers of their shard's mints. Numbers order only one device's mints, so they move unchanged, and the receiver's counter jumps past the sender's.

## Restores

A bequest waits until its sender has heard from a directory majority that it was not restored. A step cannot wait for that: a cut just after it began would leave 50 devices unserved for hours.
So the devices are served at once, and the question is asked before the step is reported, which needs the directory anyway.

A receiver that has lost a step sees that from the directory's count. One that lost a step before reporting it fetches it again, with tokens that it may have spent, so the first step after a loss is distrusted as a whole.
Mirrors never take a growth back, and added shards tell a directory that has begun a new era again.

One case is not covered. If a sender is restored to before a step, and serves that device again while its whole region is cut off and as far behind, then it drops those new lines when it catches up. The manual says to take new backups after a growth.

## What we missed at first

- The audit log's `Shortfall` compares members by their place in a list. With more members it threw, silently, and `status --wait` never returned. The simulation has no such members, and the first run of `GrowIT` on a quiet machine found it.
- A restore of the directory searches the audit log, and had to learn of added members.
- Local locks gave a redemption a new field on the same day, and the forwarded copy dropped it. Reading the merge found that, and a scenario now holds it.

## Is the simulation looking?

The first 1,600 random runs were clean, which proves little. So we broke the code in eight ways, and ran up to 200 seeds on each.

| Break | Seeds that failed |
|---|---|
| No forwarding | 22 of 114 |
| The mint counter does not jump | 9 |
| The old shard goes on deciding | 2 |
| Coarse records stay behind | 2 |
| Record ids stay behind | 2 |
| Marks since the fence are not applied; a forwarded request does not wait; the receiver decides before it has the parcels | 0 each |

The last three need something to happen in the few milliseconds of a step. `GrowthTest` holds a step open for each of them.

## Sweeps

Before the change landed, 10,400 fresh seeds that all add shards gave two failures, and no revoked shell ran. We traced both to the counting of shells on devices that send no start records, 20 s and 85 s after the device had moved.
In 420610234 a stop with no times went to a shell that an admin had closed, so the line stayed live. In 430620673 an abandoned login took a later one's exec, and a good second shell was denied.
Those seeds are other runs now. On 9db9953 with the day's changes to the counting, 4,000 fresh seeds from 442690000 were clean, and one run in ten has added shards since.

## At the peak

Both runs are of 9db9953, as [another entry](figures-before-the-fifth-release.md#adding-shards-at-the-peak) describes. A step took 190 ms, of which 160 ms are two round trips between regions. The steps did not show in the waits:
in the first run, the p99 of a whole login over 10 s was 50 to 131 ms before the move, and 55 to 115 ms during it, up to the first kill.

That run, with seed 332545, failed by our own script's fault. Each machine looked for itself whether its member led, up to 0.5 s apart, so the receiver's new leader was killed as well as the old one.
The shard had no majority for 7 s. It denied 2,960 commands and held mints for up to 7.5 s, and the checker counted 154 mints that the load had no connection left for against P12. Nothing was permitted wrongly, and the move went on by itself.
The script now names one moment for all machines. The second run, with seed 82619, passed.
