# A second check of the tests after login names

Feature level 5 replaced the count of shells with login names, and about 200 files of tests and checkers changed with it. This entry lists
what asserted withdrawn behaviour, and says whether each replacement is as strict. The verdicts are model-labelled, by a reader who wrote none
of those changes. The old tests are at a7b024c6.

## What is withdrawn

| | 0.4.0 | Level 5 |
|---|---|---|
| A | A stop or restart record ends a shell's rights | No record ends any |
| B | Such a record, or the close of a line, brings a name back | Only the close of a name does |
| C | A mint offers the plain name, and then `alice+1` | It offers the name that the platform calls for |
| D | An edit of a device revokes its shells, and hands them over | It ends their logins, and nothing is handed over |
| E | An engineer's logout is a revocation | It is a logout |
| F | A record has reached the shard by the time of its reply | It follows in a batch |

## Found and mended

**The upgrade could revive a revoked shell.** A box asks about commands, but its record wrongly says `junos`. A shell there is revoked at level 4.
The cluster is upgraded, the record is corrected to `eos`, and the user logs in under the plain name. The revoked shell was then permitted, in four worlds of four.
Without the upgrade it was denied. The upgrade's survey had skipped all lines that never ask, and now skips only RADIUS lines.
So a user with a revoked Junos shell that is open at the commit now loses the plain name until a close. I found this by putting an upgrade into the story of
`revocation-coarse-unasked-shell-is-forgotten`.

**A script of a fixed fault had been deleted with no replacement.** `report-reopened-junos-shell-vanishes.py` demands that a Junos line which was closed
while its login was good is listed again at its revocation. Nothing withdraws that, and the script is back.

| Test that had lost its hold on level 5 | Now |
|---|---|
| `OtherAddressesTest.noEditOfAddressesRevivesARevokedShell` was pinned to level 4. Its named replacement has no second addresses | Its 1,000 seeds run at both levels. `norOneWhoseDeviceWasRevoked` adds 1,000 with marks on devices |
| All 12 tests of `LockedBoxesTest` were pinned, though nothing about local locks is withdrawn | They run at both levels |
| `ClosesTest.aLaterMarkFindsAShellThatWasGoodAtTheClose` and `ShellsInDoubtTest.aCoarseShellOutlastsTheCorrection…` were pinned | `UntrackedShellsTest` |
| Two known issues of `RevivedShellsTest` were removed, and their stories never played: `aClosedShellGetsNoRights…` and `aMarkStopsAShellWhoseLoginExpired…` | `UntrackedShellsTest` |

These all passed at once. One alarm of mine was false: the simulation permits a revoked shell's command on a `junos` record. A real server refuses
every command from such a record, in the TACACS+ layer, which the simulation leaves out. `PlatformsIT` covers that.

## Still weaker, about a revoked shell

| Where | What | Verdict |
|---|---|---|
| `ConnectionTest`, two rows | After a pause of 2.5 or 2.9 s, an undecided command was denied before 3 s. It is now denied at 3.2 or 3.6 s, or 1.1 s later still under a lease | Weaker, on purpose. A device with a fallback may run a revoked shell's command meanwhile, and the same holds at 5 s. The old rule denied good commands. The two histories look alike, so this is a limit, but it now errs toward the permit |
| `Revocations.isAbout` | A mark on a device need not stop a shell whose box already has another record | A new excuse for a permit, which the design does not state. Under the plain name, that shell runs beside its user's next login. 0.4.0 denied it. A mark on its token, sign-in or user still stops it |
| `Revocations.isClosedOver` | A revoked shell may run if an admin closed its plain name while it was open | The design calls for it |
| `Listings.mayOmit` | An open Junos shell may be missing from a listing in more cases, such as a stop on its line after a start that came during any fault | Follows from F, but is wider than that needs |
| Random runs before their upgrade | A login has one session, and no line is closed | A lighter workload than level 4 had, so no random upgrade meets such lines. `UntrackedShellsTest` has one closed line |
| `LoginRightsTest.noRecordRevivesARevokedShell…` | It replaces five known issues, but never tries a retired name | Weak by itself. `RevokedPlainShellsTest` and `aRetiredNameIsRefused…` do try it |

## Other changes to fault tests and checkers

No workload file has changed, and no seed of `RandomRunsTest`. Those seeds do play other stories now.

| Change | Verdict |
|---|---|
| The drill's `mayPassForAStockSshd` | An excuse that was added after a failed run. It covers only denials, and less than the design allows. It stands for a known issue, `LinuxOffersTest.atItsFirstLoginOverTacacs` |
| The drill's `needsACurrentName` | It excused, and after 2 s demanded, the refusal over RADIUS of an offered name that the shard rightly takes. It now holds only for a name that was not offered |
| The drill's `keptUntilUs` | It excuses any denial after a stop once the login is a minute old. So the drill tests further sessions only within that minute. `RecordsTest` waits for three |
| `Names.mayShareLines`, `Upgrade.mayBarThePlainName`, `doubtFromUs` | Each excuses more denials than the rules need, as [the list of excuses](../docs/internals/excuses.md) says |
| `EditStory.hasARetiredName` | Called for, and only about good shells |
| `LocalLockCheck.holdsOnlyARemovedBox`, for seed 101696349 | Sound. It accepts a lock on just the removed box's address within its network, which `LockedBoxesTest` demands. It excuses no permit |
| Up to a fifth of the seeds now lose whole shards | They get no other crash of a member. `RECEIPT_MS` and `mayBeStale` excuse more only after such a loss |
| `denial-server-that-runs-in-bursts.py` adds two paces | Not eased: the old pace runs first, with the same limit. The known issue now shows if any pace does, so a fix at the old pace alone would go unnoticed |
| Two tests of a replaced password in `LostDirectoryTest` | As strict for Alice, whose password it was. Bob's new sign-in no longer gets a token in the cut region, which is an intended loss of service |
| The set-ups of `MovesTest.anExecThatIsCounted…` and of one `ShellRightsTest` | Both tests have since gone, with the counting of execs |
| `GrowthTest` and `RestoresTest` also accept `no_login` | Still a denial. Their shells now have sign-in names, so they no longer try the plain name after a restore |
| `LocksTest`, `LateAdminsTest`, `MarkingTest`, `security-job-marks-made-up-tokens.py`, `denial-two-witnesses-in-turn…` | As strict, for the new behaviour |
| `OverloadTest` logs in until a mint is throttled, 5 to 30 times, where it did so exactly 5 times | A looser bound, because a login now counts for its own size |
| `UpgradeIT` starts only from 0.4.0 | Called for. `OlderReleasesIT` has the three older releases, with no load |
| `OlderReleasesIT` repeats its audit search until it is whole | Eased after a failure. Just after an upgrade from 0.1.0, a search lacks the old records for a while |
| The independent check's `region_starts_cold` gives its live IOS shell another job | Changed after a failure, but called for: after a restart in doubt, any revocation of a principal ends its IOS logins. It now also demands a permit for a sibling on NX-OS |
| The independent check has logouts in 28 sequences, not 14 | A changed workload, and no lighter |
| The known-issue harness, and each checker's rule for one cut link | Stricter |

## The page of limits

Most rows of [Limits](../docs/limits.md) do fit two histories that need opposite answers. Four fit them only because of what Latchkey keeps.

| Row | What would tell the two apart |
|---|---|
| A stop that went to the device's later name or region | That stop did arrive, and could be passed to the earlier shard |
| A NetBox tag that a device's groups have lost | Noting where each group came from |
| A restore after an override | Knowing a change by more than its number |
| An upgrade that has not heard of a server | A list of servers, which level 5 has. This is a bug of the frozen levels |

## Test classes that are gone

| Class | Relied on | Replacement |
|---|---|---|
| `FormerShellsTest`, `ReusedTasksTest`, `ShellRightsTest` | A, B | `RecordsTest`. Three of their tests revoked a shell, each to see its name come back |
| `GuessedRightsTest` | A | `RecordsTest` |
| `DeniedShellsTest`, nine known issues | A, D | `LoginRightsTest`, `RecordsTest`, `InventoryExplorationTest` |

`NumberedTableTest` only moved, from `store.shells` to `store.tables`. Of the simulation's checker, `Bars`, `Blackouts`, `Evidence` and `LineHistory`
gave way to `Names`, `Outages`, `Retirements` and `Lines`.

## Tests that are gone, restated or pinned

[An earlier entry](tests-of-counted-shells.md) has those of `RevokedShellsTest`, `LinesTest`, `LogoutTest` and the independent check. These are the rest.

| Tests | Relied on | At level 5 |
|---|---|---|
| Pinned to level 4: `CountedLinesTest`, `LookUpsTest`, `ShellsInDoubtTest`, `RevivedShellsTest` | A, B, C | `LoginRightsTest`, `LoginBudgetTest`, `RevokedPlainShellsTest` |
| Pinned: `InheritanceTest`, `HeldSessionsTest`, most of `OtherAddressesTest` | D | `InventoryExplorationTest`, `NameExplorationTest` |
| Pinned: `ClosesTest` | B | `LoginNamesTest`, `NameChangesTest`, `UntrackedShellsTest` |
| Pinned: `ListingTest`, `FurtherSessionsTest`, `LateStartsTest`, `StopsWithNoTaskTest` | A, F | `SessionListingTest` |
| Ten known issues of `RevivedShellsTest` | A, B | `LoginRightsTest`, `RevokedPlainShellsTest`, `UntrackedShellsTest` |
| Seven known issues of the four classes about listings | A, F | `SessionListingTest`, where one is still a known issue |
| Two known issues of `OtherAddressesTest` | D | None. Both were about good shells that met an inherited one |
| Six of `UpgradesTest`, which now stop at level 4 | A, C | `UpgradeToNamesTest`, `CarryOverTest` |
| Four of `MovesTest` removed, and five restated | A, B, D | `MovesTest`. A moved shell gets `no_login`, and not `barred` |
| All four of `ListingsTest` | D | The same stories. The login must be listed where it was opened |
| Those of `LostDirectoryTest` about moves | C, D | The same stories. A login under the revoked shell's own name must now be refused too |
| `ChangesTest.puttingARemovedDeviceBackRevivesNoLogin` | D | The same, with `no_login` |
| One of `PausedServerTest` | A | The stop must end the listing |
| `GrowthTest.aRenamedDeviceInherits…` | C, D | `aRenameEndsTheLogins…` |
| `LedgerTest.aRemovedDeviceIsSentItsRequests…` | D | `aRemovedDevicesRequestsGoBy…` |
| `OperatorCommandsIT.onlyAnAdminLiftsABar…` | B | `onlyAnAdminBringsAPlainNameBack…` |
| `OperatorCommandsIT.aSessionThatHasStoppedIsSentNothing…` | A | The same, but only while a good session has its port |
| `UserCommandsIT.sshStartsAgainIfItsNameIsBarred…` | C | `…IsRetired…`, which also logs in |
| `InteropIT.scapyLogsInRunsCommandsAndLogsOut` | A | The stop must end the listing |

## Scripts of faults that earlier releases fixed

Ten scripts have left `faults/`.

| Script | Replacement |
|---|---|
| `revocation-nxos-lost-start` | `RevokedPlainShellsTest.aSecondShellWhoseStartIsLostStaysDenied` |
| `revocation-second-rebuild-gives-a-lost-shells-name-again` | `LoginRightsTest.aShardThatHasLostEveryDisk…` |
| `denial-ended-login-bars-the-next-one`, `denial-forgotten-further-session…`, `denial-late-stop-of-a-reused-task-id…`, `denial-stray-look-up-never-ends` | `LoginRightsTest`, `RecordsTest`. Under a standing name, as on `linux`, a mark now denies those good shells by design |
| `permit-late-start-outlives-a-stop…` | Withdrawn (A) |
| `report-junos-stop-of-a-further-session…`, `report-radius-lost-start-hides-a-session` | A row of the limits |
| `denial-junos-read-only-netconf-role…` | `JunosPatternsTest.aUserWhoMayOnlySeeItGetsNoNetconf` |

Another 154 scripts are kept outside the repository. These ones assert withdrawn behaviour, in their set-up or their verdict. None of those assertions
is that a revoked shell is denied.

| Script | Asserts | Replacement |
|---|---|---|
| `denial-close-cuts-good-shells` | The name `+1` (C) | `OperatorCommandsIT.closingAUsersLinesSpares…` |
| `denial-closed-shell-is-lost-to-own-ports` | One name on two platforms (C) | `MovesTest.theLateStopOfAClosedShell…`, `RecordsTest` |
| `denial-linux-record-from-another-address` | The plain name after a mark (B) | `LoginRightsTest.aLinuxShellMayNameAnyRemoteAddress` and `noRecordRevives…` |
| `denial-second-address-returns` | The same (B, C) | `OtherAddressesTest.aGoodShellMayUseEitherAddress…`, which is less strict: no address returns in it |
| `records_and_names`, the case `the_clock_is_set_back` | A denial after a stop (A) | `SessionListingTest.aLineIsListedUntil…` |
| `devices_and_files`, the case `nxos_words_its_logout` | The same (A) | `ActivityTest`, which checks that such a record is a stop |

The scripts log in under the offered name, each shell with its own sign-in. At level 5 their shells therefore seldom share a line, and most of those about
revocations pass without testing much. So 15 of them were also run with shells under the plain or standing name, and with a try of the plain name at each later login.
All 15 passed.

Of the scripts as they stand, 72 were run, those about shells first. The six above failed, each at the assertion named.
The only other failure was one case of `field_cases`. It takes a login for listed if `latchkey logins` prints its user's name, and that command also
named the retired plain name. With that sentence ignored, both of its cases about listings pass. `--unstoppable` no longer prints it.

## Not checked

The other scripts were not run. They include many of those about restores, searches, rights and overload.
I read the diffs of the checkers and of the tests about shells. I did not read the planted bugs, the drill's rules below level 5, or most of the new tests outside login names.
