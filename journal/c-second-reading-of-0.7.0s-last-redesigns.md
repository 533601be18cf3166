# A second reading of the last redesigns of 0.7.0

A model that wrote none of them read these as they were committed. It ran no test of its own against them, beyond [three rounds](c-features-in-the-independent-check.md) and [750 seeds](c-a-sweep-for-0.7.0.md#fresh-seeds).

## Changed tests and checkers

| Commit | Change | Judgement |
|---|---|---|
| 930fb425 | A killed server's last answer no longer ends its absence | As strict. Only answers to requests from before the kill are dropped |
| 8e52a7cc | Emergency access and services go through the common judges | Stricter on every permit. Looser on two denials, rightly: a cut's first 3 s, and faults that excuse any other request |
| 0a02fdee | Those checks learn of marks on their device | Right by the manual. But once the load marks that device, every later denial has that cause, so **the run no longer shows that revoking a password works** |
| af91ef89 | A login that a move has ended explains a spare name | Wider, by one forced case about names |
| 90536089 | Replayed logs answer as a leader does | As strict, since the simulation holds a follower's state to its leader's |
| 10131c3a | A server's outlines count among the marks that it enforces | Looser than before, and no looser than P6 and P9. Each request is still judged against the true marks |
| dd4996b1 and after | A restore's tests expect the veto itself | Stricter. They now try a later member of the group, and an outsider |
| d39fbdde | `SegmentsTest` asks for pages, and not whether a file may have a key | As strict |
| `AuditQueryTest`, `ExportIT` | Merged rows of the manual; a sealed end | As strict. As we read it, the new step could pass if `verify` failed to run |

## The product

| Commit | What we looked for | Result |
|---|---|---|
| c125d3d7, a neighbour's snapshots | P9 | It holds, since a borrowed view is served only under a lease. But a server borrowed from any folder with a higher index, so a diverged one that was left on the machine would undo the runbook's cure of emptying one folder. The runbook now has all such servers stopped first. **A stopped server's folder that is left behind can still do it** |
| 5057135b, a mint's privilege kept for its redemption | Replicas that differ | None. A hit needs the same estate object and the token's hash, and it is off below level 7 |
| 55c098c8, a shard's own work goes first | An order that something relies on | None found. Each command is checked when it is applied, and only a newer view can overtake it |
| 8ad6ab02, a handshake as a sign of a heal | A sign that never ends in a cut | A carrier's bytes do not count. The region's own directory member's do, so one that restarts in a loop keeps leases short |
| 77fbb8d2, editions of the inventory | A replaced secret that stays good | None. An edition needs the very same table of devices |
| 7a1c2fab, an old yes at a deadline | A permit with no lease, or past a mark | None. It takes the same entries as the usual path does after a silent shard |
| 5a7a0eb6, tokens from after a lost region | Level 6 changing | It does not. It adds an assumption about tokens of 0.6.0, which the manual states |

We missed one fault. 6eaaf14d packed some tables at every level, which changed the order of a level 6 snapshot. 0ac35925 mends that.
