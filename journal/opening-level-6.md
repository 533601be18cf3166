# Opening level 6, with fixes that were written for level 5

## The problem

Release 0.5.0 is f72c6623. A later set of fixes had changed level 5 in place, since we took that level for unreleased. Their stored samples were of a level 5 that no user has.
Keeping them as they were would have split a cluster in the middle of its upgrade.

## What moved

| Change | At level 5 | From level 6 |
|---|---|---|
| A salt in sign-ins | None | `SALTED_SIGN_INS` |
| Receipts in a drain | Copied in even shares, with the count in the snapshot | They go where their devices go. A drain that began at level 5 ends in the old way |
| A shard that lost state asks where a drain took a token | It does not | `RECEIPTS_THAT_FOLLOW` |
| A new upstream retires its devices' plain names | Only a warning | `RETIRING_FOR_UPSTREAMS` |

The rest changes no replicated state and no message: pacing of bulk marks, a leader that hands over before its replay, what a leader answers to a read, and the order of a queue.
Members also write `.old-files-*` markers in their audit folders at any level. Release 0.5.0 ignores them.

## What was easy to get wrong

- **Marking the field `@Since(6)` is not enough.** A cluster that was restored at level 5 has a salt, and its sign-ins have none. At the commit all of them would have looked like another history's.
  So the salt now notes the index from which sign-ins carry it. The delta says whether it is signed, because a mirror can keep a higher level than its directory through a restore.
  `OneEraTwiceTest.theUpgradeOfARestoredDirectoryEndsNoSignIn` has both earlier levels.
- **Tests said `NEWEST - 1` where they meant "the last level that counted shells".** `InventoryExplorationTest` then reported revoked shells that ran, since it played the commit of names on a shard that had names. Random runs would have stopped covering level 4 in silence.
  They now name that level, and one seed in seven of the rest begins at level 5.

## The samples

The directory, store, server and moments under `level-5/` were written by a checkout of f72c6623, with only the picker's test code added. The backup and audit files were already from a lab of that commit.
`ReleasesAgreeIT` replays logs in both directions with f72c6623. `UpgradeIT` now starts from it, and its former case is `UpgradeToNamesIT`, with the same assertions.
