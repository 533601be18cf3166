# A second reading of level 6's changed tests and arguments

Three model readers, who wrote none of the fixes, read the changed tests and each claim that no fix is possible. They ran nothing for this. None found an excuse for a wrong permit, or an ungated change to a state machine.

## Looser than they should be, and not yet narrowed

| Where | What it lets through |
|---|---|
| `Revocations.passLocksOn` | A lock that followed a box is never released, counts from before the edit, and applies below level 6 |
| `Lines.mayMeetALogout` | The wrong denial that K110's fix caused. Also tagged names, old logouts and lower levels |
| `LocalLockCheck.hasFollowedADrain` | More locks of other regions than a drain carries |
| `RaftModel.take` | A leader hears a slow follower with no delay or loss |
| `StandInsTest` | A refusal in a cut may take 1,100 ms, and had 100 |
| `ConnectionTest` | A good command is owed 99 ms of running time after a pause, and had 1,799. Denials are now owed in time |

`LocalLockIT`, `ApiIT` and `RightsAndReadsIT` were changed after failing, for the new `asked` records, the state `ended` and a new path. Nobody else has read those changes.

## Arguments

A19, A28, A30 and A31 hold as narrowed. K104 holds only if the region's machines are off, and a frozen memory image only for a server that asks nobody.
A23, A29, A32, B24, K147's cut sender, the rest of K128, and K125's FortiOS case are choices, and so open bugs.
