# What became of each weakened test, limit and lead

A review of release 0.3.0 by model testers listed twelve tests that had been weakened or could not see a fault (C1 to C12), twenty-seven places where the manual promised less
than the brief (L1 to L27), and leads that came from reading only. This is what became of each. "Fixed earlier" means that the fix for a numbered bug had already covered it.
A page's name stands for the page in `docs/`.

## Tests

| | What became of it | Test or proof |
|---|---|---|
| C1 | Servers' extra weight is deleted. The load keeps four shares, which is harder for the cluster than the first one share. At full scale `half-failures.json` then denied no good command, and failed on refused mints (k47-a-stall-taken-for-the-capacity.md) | `DrillIT` |
| C2 | `MaintenanceIT` ends in an assertion. **Not put back:** the skips below 12 CPUs outside CI. What fails there is the known issue of a full machine | `MaintenanceIT`, `denial-drills-on-a-full-machine.py` |
| C3 | **Not put back:** jobs keep 16 or 24 CPUs, and small machines the quick compiler. The same known issue | `denial-drills-on-a-full-machine.py` |
| C4 | Put back: full CPUs excuse no refusal under P7, P10 or P12, and the set-up excuses none. A restarted server's first 10 s still do. A denial with no verdict stays a wrong denial, which fails the run | `drill.check.OverloadTest` |
| C5 | `HangUps` was narrowed before. An unsent request is explained only if its server was away when the wait began | `HangUpsTest`, `drill.check.OverloadTest` |
| C6 | **Not put back** for a hung disk (270 ms, once 21): at 21 ms a hung write looks like a slow one, behind which groups must grow. No promise names that time. The 25 ms case stands | `GroupCommitTest` |
| C7 | Kin boxes, a box removed into a network and a swap's line are limits of the inventory (shells.md, Hand-over). Kinship now counts only from the move that makes it. Either order of refusals is accepted only for overlapping copies past P2's 60 s, and stands | `Moves.areKin`, `RandomRunsTest` |
| C8 | The simulation's part: Linux `barred`, `mayLackItsOwnRights` and `hasFollowedItsBox` are narrowed, a local lock must follow its box, and a code's retry under a local lock must now be refused. Two denials that the excuses covered are known issues. 980d453, bfc5fd9 and b37a196 are the drill's and the independent check's, and were not reviewed here | `GuessedRightsTest`, planted `local-lock-stays-with-its-name` |
| C9 | The 2.8 s denial and the relapse are back. P11's 1.75 s denies less than 1.5 s did. P14's failure is a known issue. A starved server's denial is no longer excused. A paused one's is, if it woke under 0.7 s before the device gives up: the reply needs 0.2 s, and the other 0.5 s for a lease and a read is an allowance that was not measured. P4's and P8's wording and the throttle's thresholds are unchanged | `ConnectionTest`, `ThrottleTest`, `drill.check.FaultsTest` |
| C10 | `AuditIT` allows a second copy only after a server's death. `PowerLossIT`'s wait and `UpgradeIT`'s longer load changed no limit, and stay | `AuditIT` |
| C11 | The early wake was reviewed and stands: the fault had ended, and no check changed. The admin checks only the listed box again (42ea5a7) | `Machine.setCpuShare`, `Closers` |
| C12 | The 1% is deleted. `RestoreIT` demands the whole verdict (its load is 90 s, was 25). The independent check has two scenarios for P15. Not done: separate machines, the 30-minute run, hardware, a real 4-hour ceiling. The set-up's audit records are now searched too. Random runs had Linux already. They now have Junos, requests from a second address, and a directory restore after the faults. Still none: a restore during faults, a shard's restore, RADIUS, a Linux or Junos box that changes platform. `RandomRunsTest` keeps fixed seeds, so that CI is repeatable; fresh ones are the sweeps' job | `ReportTest`, `RestoreCheckTest`, `RestoreIT`, `scenarios/local_locks.py`; `RandomRunsTest`, planted `a-stop-empties-a-junos-line`, `a-restore-ignores-lost-moves` |
| Failed, then passed | `JdkTlsIT` runs the JDK's TLS. `RestoreIT` starved (three labs on 4 CPUs) fails by overload in the load's first 30 s, the full-machine issue; the old failures' logs are gone, so that they had this cause is a guess. **No cause found** for `PlatformsIT` and `UserCommandsIT`: each passed beside two other labs on 4 CPUs and alone on 1 CPU. A guessed race of `revoke` with the cut of the leader's region did not show in 25 tries | `JdkTlsIT` |

c-an-independent-check-of-the-excuses.md has the verdicts of a model tester who wrote none of these changes. It found several of them looser than before, and put those back.

## Limits

| | What became of it | Test or proof |
|---|---|---|
| L1 | Tokens fixed (K4), also for backups from before the commit. Marks and shells inside a cut are a limit: members.md, "Why a restore and a loss of power cost the same". The runbook's steps are now safe | `RestoresTest` (two expected to fail), `revocation-region-is-rebuilt-in-a-cut.py` |
| L2 | Devices: a resend and a repeat are the same bytes | devices.md, "What a device is told" |
| L3 | Devices: a new id is what a second user would send. Physics: the answer is in the home shard. The 60 s is a chosen bound on memory, 12 times the advised time-out | devices.md, "What a device is told" |
| L4 | TOTP cannot show who sent a code. The retry gets the same sign-in, so the step still signs in once | threat-model.md, "Not defended" (Live phishing) |
| L5 | A limit: members.md, "Why an override or a restore can lose a revocation" | `LostDirectoryTest`, `RestoresTest.afterAFalseWordARegionWhoseMarksHaveDivergedRefuses` |
| L6 | A local lock follows its box (K12). An admin's rename still lifts an ordinary lock: admin-rights.md says why (the same edit replaces a bad box), which is a choice more than physics. The rest is a limit: local-locks.md, "What it does" | `HeldLocksTest`, `LockedBoxesTest` |
| L7 | A limit: members.md, "Why a restore and a loss of power cost the same", third row | `RestoresTest.aRestoredRegionLosesNoMarkAndNoSpentCode`, `aPowerLossDuringACutNeedsAnOperatorsWordAndThenCostsOnlyUnspentTokens` |
| L8 | Devices: they send nothing to refuse, and take a disconnect only on a port that is set up for it | devices.md, "What a device is told"; platforms.md, "The shipped platforms" |
| L9 | Devices: the user's own shell asks; NETCONF asks nothing | devices.md, "Linux (PAM, SONiC)" and "IOS and IOS-XE" |
| L10 | A bug, open on a machine whose CPUs are all taken, and in the README. A server that gets no CPU can send nothing, and what the device then does is its own configuration (`no_fallback`) | `denial-drills-on-a-full-machine.py` |
| L11 | A bug, open, and in the README. k45-three-hundred-servers.md has the attempts and the runs | `denial-drills-on-a-full-machine.py storm` |
| L12 | A limit of devices: the hidden shell's requests are the new login's once the plain name is back. Retiring the name breaks SHELL-2 and cures only a mark that comes first. Proof in shells.md, "Why a hidden shell cannot be stopped" | `RevivedShellsTest.aRevokedConnectionWithNoShellOpensNoneBesideANewerLogin` (expected to fail) |
| L13 | A limit of devices: an open shell and one whose stop was lost send the same records, and so do a shared port and an ended shell. Proof in shells.md, "Other limits of devices". A close no longer forgets unrevoked logins. Late copies past a million records are an open bug with a price | `ClosesTest`; `RevivedShellsTest.copiesWithNoTimes...` (expected to fail) |
| L14 | The commit is a limit: upgrading.md, "Feature levels". Logins that expired under 0.1.0 are K42, in the README. The upgrade's denial was K59, fixed | `RevivedShellsTest` (expected to fail), `ShellsInDoubtTest` |
| L15 | A limit of devices: a command names no login. Proof in the same table. The 5 s are the price of the line cache. The logout on a crowded line is fixed up to 256 runs that are signed in at once | `ShellRightsTest`; `RevivedShellsTest.alsoIfHundredsOfRunsWereSignedInAtOnce` (expected to fail) |
| L16 | A limit of devices: good and revoked shells send the same commands, and an idle shell sends nothing. Proof in the same table. Coarsening is the price of bounded memory | `RevokedShellsTest`; `DeniedShellsTest` (expected to fail) |
| L17 | Physics: a held-up request has the same bytes as a fresh one. Its sender was told `unknown`, and a retry by its id makes the late copy harmless | api.md, "Requests that arrive late" |
| L18 | A limit: architecture.md, "Why a region sometimes refuses", first row | `SnapshotsTest` |
| L19 | A limit: the same table, second row. Raising the ceiling is an operator's choice | `CeilingTest` |
| L20 | A limit: the same table, third row. The flood was not measured after 6 h | `CatchUpTest` (expected to fail) |
| L21 | A limit: api.md, "Why an outcome can be unknown". The group's retry was K19, fixed | `ChangesTest` |
| L22 | Physics and devices: the same silence for a good and a revoked shell, and every answer but FAIL can run the command | devices.md, "When one server cannot decide" |
| L23 | Limits of physics, each with its reason in promises.md, "What is assumed". Nothing was tried on hardware, which the README says | `ClocksTest`, `MembersTest` |
| L24 | Device path: TACACS+ has no integrity check. Guessed passwords: fixed with K20. A server's keys: it needs device secrets in clear and must sign jobs in during a cut. **Only partly forced**: one keyring for all regions, and open metrics, are choices of the threat model, which break no promise | threat-model.md, "What an attacker gains" and "Not defended"; `RightsAndReadsIT` |
| L25 | Other forms of secret: the same text is a password or a name. Denials do not wait, or a hung disk would be silence. A change with no record: fixed with K35. **Choices, not physics**: 0.1.0's files are not edited (searches and exports mask them), and permits are recorded only with `audit_commands` | audit.md, "Secrets and users' text" and "Where records are kept" |
| L26 | A finite disk must delete or refuse; syslog has no acknowledgement; a guest is not told its host | audit.md, "When disks fill" and "Where records are kept"; export.md, "What syslog cannot promise" |
| L27 | The drill's 1% is deleted (C12). A failing seed is a bug: each that was replayed is fixed, or pinned as a known issue. No sweep of 10,000 has run on one commit of this release | `ReportTest`, `GuessedRightsTest` |

## Leads

| Lead | What became of it | Test |
|---|---|---|
| `SnapshotCopy.cancel` | Fixed earlier | `SnapshotCopyTest` |
| each queued edit copies all grants | Fixed earlier | `GrantEditsTest` |
| a superseded duplicate answers rounds | Fixed once a write has shown it the clash. Not tried on a lab | `FloorTest.aMemberThatWasSupersededNoLongerAnswersForItsGroup` |
| a starved server denies as a paused one | It is K46, in the README. Not tried | `denial-drills-on-a-full-machine.py` |
| `backup` overwrites another cluster's | Fixed earlier (K27) | `BackupCommandTest` |
| `grow` keeps a wrong address | Fixed earlier | `InitTest.aNewMembersFolderFollowsACorrectedAddressAndKeepsItsData` |
| a server in a new era keeps a settled local lock | By reading, K54's fix covers it, since an era moves the horizon. Not tried on a lab | `HeldLocksTest.aServerThatSleptPastTheHorizonDropsALockThatWasSavedAndLifted` (the horizon, not an era) |
| a second upgrade is slow | Did not repeat in one run: each of three restarts of everything was well within 13 s | `permit-box-renamed-before-the-upgrade-escapes-a-local-lock.py` |
| a role of 250 KB | Did not repeat: eight roles of 500 long patterns, each saved within 2.1 s | none |
| a lone `apply` got 409 | Did not repeat in 90. A late request can, as api.md says | none |
| a retry got 409 while the first was `unknown` | By reading, a late retry can. The Java client keeps it unknown, and api.md now says to. `apply --retry` exits 1 with the conflict. Not tried | none |
| shards grown at level 3 | Repeated in the simulation, and fixed. Not on a lab | `GrowthTest.norAreTheyIfTheGrowthWasAtTheEarlierLevel` |
| a refused unlock keeps its 409 | Meant, so that a late copy cannot apply. The message and api.md now ask for a new request. By reading | none |
| box renamed and moved at level 3 | Frozen at level 3; the lock now follows at the commit | `LockedBoxesTest.aLockFollowsAnEarlierRenameOnceTheLevelIsCommitted`, the script above |
| ports closed for 30 s | Fixed where members wait for a floor (6.4 s on a lab). Sound members that cannot reach each other still look slow | `OpeningTest.andIfItsMembersAnswerButCannotElectALeader`, `revocation-ports-stay-closed-beside-a-waiting-witness.py` |
| a removed principal's stop | Both cases reproduced on a lab, and fixed (4). Left: a stop during a hand-over after the removal's mark is pruned (by reading; no test) | `ListingTest.aRemovedPrincipalsStopEndsItsShell`, `report-removed-principals-stop-is-dropped.py` |
| an exec from another address where checks are advice | Was fixed already; its script passes | `ShellsInDoubtTest.soIsOneThatAsksForItsExecUnderAnotherAddress`, `revocation-advice-platform-exec-from-another-address.py` |
| a host renumbered in a network with a coarse record | Real, and open: a coarse record keeps no box | `DeniedShellsTest.aNetworksCoarseShellBarsNoHostThatTakesAnotherOfItsAddresses` (expected to fail) |
| the sender of disconnects hears no replies | Not reproduced. On a lab, with the sender isolated one way and both ways, another sent within 7.0 s and 3.5 s. The lab cannot make one server only deaf. By reading, `Peer` stops sending after 1 s of silence, so such a server falls silent too | None |
| a stop over 10 minutes after a close | Reproduced on a lab (new in 0.4.0), and fixed (4) | `ClosesTest.alsoHoursAfterTheClose`, `denial-stop-long-after-a-close.py` |
| API: an admin's own `apply` shuts every admin out | Real; fixed earlier with K14 | `LastAdminTest` |
| API: a change held in a cut link | Real; fixed earlier with K17, in the directory **(4)** | `GuardedChangesTest.aPlanUndoesNoNewerEnrolment`, `aRenameLiftsNoNewerLock` |
| API: marks on tokens that never existed | Repeated on a lab (8,000 of 8,000 saved). Open: a ration was built, and undone because it could hold back a real revocation | `MarkingTest`, `security-job-marks-made-up-tokens.py` (expected to fail) |
| API: parallel 256 MiB bodies | Fixed earlier | `HttpsListenerTest.largeBodiesShareTheirRoomThoughOneAloneMayExceedIt`, `report-large-body-with-no-room-is-unknown.py` |
| API: `get` warns of a cut only on its first page | Fixed earlier | `ListPagesTest` |
| API: a code sign-in with an unknown outcome | Fixed earlier | `LocalLockIT` |
| Audit: K34's gap at every start | Real; fixed earlier | `SureCopiesTest.aServerThatHasNotReadItsFilesIsNotTakenForOneThatHasStopped` |
| Audit: `audit.jsonl` has no checksum | Repeated on a lab for damage while the server is down; fixed | `ShelfTest`, `report-export-passes-on-a-damaged-record.py` |
| Audit: an open segment is shipped unchecked | Fixed earlier | `SegmentsTest.anOpenSegmentThatIsDamagedIsNotPassedOnAndIsCopiedAgain` |
| Audit: a clock behind by more than the retention | Real; fixed earlier | `SureCopiesTest`, `loss-server-with-a-slow-clock-and-no-lease.py` |
| Audit: replays skip the strangers' limit | Real; fixed earlier | `DepositsTest.theRecordsOfATokensReplaysAreRationedApartFromItsDevices` |
| Audit: a failed disk stops the export | Does not repeat, with a shut-down ext4 or a dead FUSE disk | `report-failed-audit-disk-stops-the-export.py` |
| `apply` refuses a tab or no-break space in a class | Already fixed by a523decb; two cases added | `PatternSpecsTest` |
| swapping two names keeps the secrets by name; a new device at a renumbered one's address is refused | By reading. Each request is the same as one that needs the opposite (an address swap; K62's rename). policy.md now says so | `ChangePlanTest.aBoxWhoseOldNameGoesToAnotherIsGivenNoOtherSecret` |
| `logout` follows `LATCHKEY_SERVERS` | As commands.md says, and as the shared script demands | `report-small-false-answers.py` |
