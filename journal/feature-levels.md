# Feature levels

## The problem

At 2775af4 a format could change only by an order of restarts that the changelog gave: every member before any
server. A member that met a new command halted. No test ran two releases together, and builds that could not read each
other's data both printed 0.1.0. To switch on one new behaviour in the store, servers sent each shard a stop record for
nobody. The next changes, to shells, the audit trail and restores, all needed new commands and fields at once.

## The choice

The directory commits a level, and it reaches every process through the feed, in order with the marks (a91a3b3). Everything
is written at the committed level, and level 1 is byte for byte what 2775af4 wrote. An operator's command commits the next level once
every known process supports it (1499899). [Formats](../docs/internals/formats.md) has the rules.

Only this design was built. The alternatives below were set aside on reasoning, and have no measurements.

| Question | Chosen | Set aside, and why |
|---|---|---|
| How do records gain fields? | `@Since` on the existing positional codec | Tagged fields, as in Protocol Buffers. 2775af4 could not read them, so both codecs would be needed until the commit. And a member that skips a field it does not know applies the log differently from its peers, so a committed level is needed anyway |
| How does a reader know the level? | A negative number in front. Every sealed type and every block starts with a number that is not negative, so level 1 needs no label | Decoding a delta at the level of the view that it applies to. That was the first plan. It fails when a directory is restored from before the commit, and its mirrors are a level ahead of it |
| How does a process say what it supports? | The ALPN name, which already held a 1 | A new request. An old member logs a stack trace for each, and its failure looks like silence. Servers accept no connections, so they could not be asked at all, and their poll has no room for a field at level 1 |
| What if a sender is ahead of a group? | The group refuses only a command that it cannot log, as if it had no leader | Holding every such request until the group has caught up. A directory member keeps its promise record in the witness, and the witness learns the level from the directory, so each could wait for the other |
| Who checks that the committer is an admin? | The leader, before it logs the command | The state machine, as for other changes. The entry is itself at the new level, so a refused one would end the way back while committing nothing |
| Commit automatically once all support it? | No | The operator would lose the way back at the last restart, before seeing the release run |

## What the tests showed

`UpgradeIT` runs real processes of 2775af4. Its first run, on 4 CPUs shared with other work, broke no promise in
46,580 checks for wrong denials and 17,208 for wrong permits. It failed all the same, because thirteen turns of restarts took about 15 s each and its load lasted
170 s. A load cannot be told to stop, so the test now times one turn and fits the load to that.

The checker holds a cluster to this release's promises, and at level 1 a bar still locks good users out. We did not give the checker an excuse for that. The test runs two
loads instead: one with marks, on devices whose lines are never barred, and one without marks on the others. So a bar that is raised *during* the
upgrade is not under load. One that 2775af4 raised before it is checked at every stage.

A mixed cluster can diverge without any client noticing for hours, so `ReleasesAgreeIT` replays simulated logs in both releases'
state machines and compares their snapshots. Seeds 1 to 120 agreed. To see whether it could fail, we removed three things that keep level 1 as it was,
one at a time. Of its 12 seeds, 11 caught a bar that a command no longer prolongs, and 1 caught the new marks that an edit implies. None
caught the new numbering of wrong-code locks, because no run had reached that lock. With a lower limit of wrong codes in these runs, 10 do.
It compares states, and not the answers to commands, and only for what the simulation does.

## Wrong guesses

- We first had a new directory publish its level before its first admin. Servers take "index 0" to mean "not founded yet", so for a
  moment the admin's key would have been refused as wrong. The admin now comes first.
- We expected to read the levels of a region's servers from its witness's usual report. Before the commit that reply is at level 1, which drops
  the very field. The command therefore checks the members first, and then asks at the coming level.

## What remains

A witness's list of servers is in its leader's memory. A server that is down through a change of leader is not waited for. If it returns with the
old release it is turned away, which is safe but leaves the region a server short until someone upgrades it.

## A numbered name just after the commit

Seed 162 showed a server that was still at level 1 refusing a numbered name which another server had just handed out. We considered having the
shard read the number itself, and did not build it, because the server would still find no rights for that name at the next command. Instead such a request waits
up to 400 ms for the server's mirror to reach the new level (c08154c). The seed is clean with that. The 400 ms was chosen, not measured, and it comes on top of a login's own 2 s.
