# A second reading of the tests that changed after 4906e8b1

A model that wrote none of them read every hunk that removes or changes a line of an existing test, and the new checks of emergency access and of services. This was reading only.
It left out added cases, and its own changes: the drill's checker without level 4, the excuse for a spare name, and the tests of RADIUS bursts, closes and locks. Another model read [three commits of those](#the-readers-own-changes), and nobody has read the rest.

## Existing tests

| Change | Judgement |
|---|---|
| `LateRegionTest` tries a login in doubt in eight worlds, of which five must be in time | **Looser**: a refusal now passes in up to three, as known issue 26 allows. The old test passed by one seed's luck. Where the marks come in time it is as strict, eight times over |
| `MarkPaceTest` went with `MarkPace` | Right for the pace. `MarkWindowTest` has taken over the small request that passes. **No case is left for a resent batch that must not queue twice**, and waiting batches are now bounded only by their 3 s |
| The planted bug `lease-of-three-seconds` changes the witness's grant, and not the shared constant | As good a bug. The others only follow moved code, and several are new |
| `EveryKindIT` mixes only level 6's kinds with 0.6.0, and expects 400 for the new ones | Stricter. Any 400 passes, and the two kinds that need another new one first are not sent |
| `Kind.otherRights` leaves out `extend` | As strict, since no job can hold it |
| `CallTable` has rows for emergencies and reverts, whose allowed callers get 400, 401 or 404 | As strict. Forbidden callers must still get their own codes |
| `TacPlusAgreesTest` excuses denials by `cmd` block, and not by user | Stricter, though `patterns` now has one listed denial. Any extra permit still fails |
| `LossesTest` draws vetoes, the simulation's shards build views on a slow thread, and `DeployingIT` checks the archive | Stricter |
| Messages that list fields or kinds, constructors, and paths of the manual | No effect |
| The pinned shapes | Only level 7's changed. No stored sample did |
| `StepCost` warms up for 90 s, down from 150, and has a carrier's policy | A benchmark. Its figures cannot be compared with earlier ones |

## The new checks are weaker than the old ones

| Where | What passes that should not |
|---|---|
| `RotationCheck`, `NightCheck`, `ServiceCheck`, `EmergencyCheck` | **Silence or an error counts as a denial**, or is not judged. The other checks count it as a permit, since a device with a fallback then runs the command. So nothing shows that a revoked service's shell, or an emergency shell after the heal, *hears* its denial in time. `RotationCheck`'s proof of coverage is met by silence too |
| `NightCheck.checkTheCeiling` | A refused request counts as a second person's, and any earlier failure lets the next request extend. `EmergencyCheck` does this properly |
| `NightCheck.checkItsCut`, `EmergencyCheck.hasHealed` | Emergency access for 10 s after a heal, even at a server that is `current`. The manual says "at once" |
| `bench/emergency.json` | Nothing, as a workload: it has a second cut 13 s after the heal, a restart storm and two dead leaders. But **no test of the suite runs it** |

From outside, on a cluster with no fault at that moment, both kinds of shell got a real denial, and emergency shells got it as soon as their servers were `current`.

## The reader's own changes

A model that wrote none of these three commits read them, and ran nothing.

| Commit | Judgement |
|---|---|
| de6c321d, the drill's checker without level 4 | As strict for any history that a server can now make: the rules for login names are moved, with only their branches for older logins gone. It deletes **eleven** tests, not the eight that it says |
| Its retimed `anExpiredShellWorksOnlyWhileALiveOneMayShareItsLine` | A later bound, and the right one. The wrong permit moves from 5 s after the neighbour's stop to 3 s after its login expires, since no record ends a login. Real drills were judged so already. No case shows a permit just before that expiry |
| c03f561d, the excuse for a spare name | Much narrower: an old mint by another sign-in, or a mint's mere age, no longer excuses one. **But it is not a subset.** Within one sign-in, an undecided mint or a login under any other name now excuses too. And two overlapping mints that both got a spare name excuse each other, though the comment takes the other's name to have been checked. The other mint should have to end before this one ends |
| e7d2645d, refused closes | Stricter. It demands `CONFLICT` exactly where the shell has the plain name, where any refusal or a success passed before, and adds a case and two assertions |

### What was deleted

Since 4906e8b1 one test class is gone: `MarkPaceTest`, replaced by `MarkWindowTest` with the gap named above. `WellnessTest` became `LeaseHealthTest`, and `NumberedTableTest` moved. de6c321d deletes the nested class `AcrossTheCommit`, and single cases.

| Deleted | What stands in its place, in `LoginNamesTest` unless another is named |
|---|---|
| `LineTest.aStoppedLoginIsPermittedForFiveSecondsAtMost` | The opposite rule: `aFurtherSessionMustWorkForATokensLifetimeAtLeast` |
| `aBarLastsUntilTheLinesLastStopIsAcknowledged`, `aLoginThatEndedBeforeItsNeighbourBeganBarsNothing` | `aStopRecordExcusesNoPermitForARevokedLogin`, `noLaterLoginMayTakeTheLineOfARevokedOneThatHasStopped` |
| `aStopWhoseStartWasLostLeavesTheLineOpenToABar`, `anExecThatWasSentTwiceMayLeaveAShellBehind` | Nothing. They tested excuses for miscounts, which are gone |
| `onceAShellHasOutlivedItsLoginAnyMarkOfItsPrincipalMayBarThatDevicesOlderShells` | `aStandingNameIsRetiredByAnyRevocationOfItsPrincipalButByNoLogout` |
| `LogoutTest.aLogoutMakesNoLineCoarse`, `aCrowdedLineHidesALogoutOnlyUntilItIsEmpty` | The same, and `aLogoutIsFinalUnderASignInNameButNotBesideALiveLoginUnderAStandingOne` |
| `LoginNamesTest.AcrossTheCommit`, three cases | Nothing. No load can span the commit of level 5 now |

## Two late fixes, by reading

| Fix | Judgement |
|---|---|
| A lock ends a service's passwords, and a device's mark changes their names there | No path was found that revives a stopped shell, short of a restore that lacks the mark. Its two changed assertions are stricter. It costs good logins: a lock of a device group gives every service another name on each of those devices, and nothing lists those names |
| A restore removes the grants that a lost `deny_always` limited | Without such a rule, the removals and their order are as before. As it was read, two paths still lifted one: a later change in the same replay that gives a grant or joins the group, and a veto whose group has no member yet. The first was then fixed, and that was read too: a veto stays lost for the rest of the replay, even if it is made again, which only denies. The second is in known issue 64 |
