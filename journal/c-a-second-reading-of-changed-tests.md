# A second reading of the tests that changed after a04ce9b5

A model fixer that wrote none of these changes asked two things of each. Is it as strict as what it replaced? If not, do two histories that look the same force it?

## Tests and excuses that became weaker

| Change | Forced? | What we did |
|---|---|---|
| `denial-held-connection-misdates-a-good-command.py` accepts a denial after 0.1 s | The denial is: a good command of 1 s and a revoked one of 2.85 s have the same bytes and the same date. But the script passed even if every command was denied. And it times the 0.1 s from outside, so a slow read could hide an early denial | One of its three commands must now be permitted. `ConnectionTest` holds the exact 0.1 s. The far shard, which the script no longer tries, is a known issue with a test there |
| `Servers.hidItsAge` | Only behind a later packet. It excused every device that keeps a connection | [Narrowed](c-narrower-excuses-of-the-drill-and-the-independent-check.md) |
| `Wakes.mayRepeat` | Only for a login that came during the pause, at a shard that needs over 70 ms. The server could have heard of an earlier one. It excuses only denials, and only for 70 ms | Not narrowed: the product does deny there, in 2 of 200 seeds, so random runs would fail now and then. It is listed as too wide. `WokenServerTest.alsoIfTheLoginCameLongBeforeThePause` shows the part that is not forced |
| `Wakes.mayRepeat` later came to count from when the server took the command up too | A second stop does hold that denial back. But the check does not ask for a second stop, so a command that is taken up at the wake is excused however long the server then runs. It still needs the words of an earlier denial on that line, and excuses no permit | Listed as too wide |
| P10 says 7 s where it said 8 | No. P6 forces a refusal only at 10 s from the heal. The rest is time to notice the heal, and the last lease | It is true to the code: a witness enforces outlines from 6.5 s. Those whom a flood names lose up to 1.5 s, and everybody else gains. 0.5.0 promised 6 s. The promise had also lost that everybody is refused after 8 s if even the names do not come. We put that back |
| `LeaseEndsTest.aCatchUpHasSevenSecondsAndNeverTen` has a flood of 5,000 owners on a thin link | Yes. One owner's outline now arrives and keeps the lease, so the old flood no longer reaches the case. Its limits are the same, and `LateRegionTest` has the old flood | Nothing |
| `aCutExcusesNoMarkThatWasOverdueBeforeIt` moved to `LateRegionTest` | No. It lost the restart of the witness's leader, and the second cut that must serve | Its author put both back |
| `EstateFilesTest` takes a last row with no line end again | A cut and a whole file are the same bytes. But the choice falls on the side of a possible permit: half of a group's name passes if no row above has the whole | Nothing. It is stricter than 0.5.0, a cut between rows passes in any case, and the limits list it |
| `Names.mayMeetAMissedShell` now covers Linux, and closes of unknown outcome | Yes. The product denies there so that a close revives no shell, and the excuse now needs a retired name and a shell that has not stopped | Nothing |
| `LoginNamesTest.aCloseBringsThePlainNameBack...` wants the tagged name until a retired shell stops | Yes. The old test pinned a wrong permit | Nothing |

## As strict, or stricter

| Change | Why |
|---|---|
| `StepFaultsTest` | Each of the 40 old cases is among the 100, with a revoked shell added |
| `ConnectionTest` | A denial that was due in 550 ms is due in 100 |
| `RedemptionCheck.mayNeedAnotherRegionsWord`, `CommandCheck.mayNeedItsHomesWord` | Each only gained conditions |
| `ServerRegisterTest` | A run now reaches to the next, so a search doubts more |
| `AuditReplayTest` | A guess about enrolments gave way to a check of the disk's print, with both outcomes |
| `SureCopiesTest`, `ChangePlanTest`, `SyncPlanTest`, `CommandSecretsTest`, `UpstreamIT`, `IdentityIT` | Known issues that now pass, with more asserted |
| `denial-marks-in-bulk-cost-the-leases.py` | Unchanged without its new option |

## The simulation's narrower excuses

We read [those](narrower-excuses-of-the-simulation.md) too. None accepts anything that it did not before.

| Excuse | Verdict |
|---|---|
| `Truth.dueIndex` | Stricter. The new deadline runs only while every process of the region and all three members of the other witness are ready, and their link is fast. P6 has no such conditions, so a late permit beside one bad member still passes. The manual said that no wide excuse could hide a permit, and now lists this one again |
| `Lines.mayBeOnAnothersPort` | Stricter, but by less than its row said. It is unchanged in a run that upgrades, is short of room or has had a restart in doubt. And the rival may be on any edited device. The row now says so |
| `Judge.losesItsHome` | Stricter. The part that was taken back, a retired plain name on IOS, is forced: the host may have let a revoked shell onto that port, and the home never heard |
| `Revocations.mayLockLocally`, `LocalLockCheck.followsADrain`, `Upgrade.mayBarThePlainName`, `RedemptionCheck.mayNeedAnotherRegionsWord` | Each only gained conditions. We found nothing left wide beyond what the manual lists |

This was a reading. Only the first two rows were run again for it.
