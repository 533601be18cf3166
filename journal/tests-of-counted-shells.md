# Tests that asserted how shells were counted

Level 5 stops counting shells. Five things that the tests of 0.4.0 asserted are therefore withdrawn.

| | Withdrawn | Now |
|---|---|---|
| A | A stop or restart record ends a shell's rights | No record ends any |
| B | Such a record brings a barred name back | Only an admin's close brings the plain name back |
| C | A mint offers the plain name, and then `alice+1` | It offers the name that the platform calls for |
| D | An edit of a device revokes its shells | It ends their logins, as a logout does |
| E | An engineer's logout is a revocation | It is a logout |

This entry lists each test of the simulation and of the independent check that relied on one of them. The old tests are at a7b024c6.

## Pinning or restating

The four classes about guessed rights had 56 scenarios. They could have been pinned to level 4, where they would pass unchanged. They were
removed instead. That code will never be fixed again, and `ReleasesAgreeIT` already holds it to the released code's own answers and bytes.
Their `PERMITTED` assertions each tried one order of records. `RecordsTest` now tries all 326 orders of any of five records, on three platforms.

## The simulation

| Test | Relied on | Replacement |
|---|---|---|
| `ReusedTasksTest` (12), `FormerShellsTest` (20) | A, B | `RecordsTest.noOrderOfAnyOfTheirRecordsEndsAGoodShell`. The random runs cover a small `remembered_shells` |
| `ShellRightsTest` (14) | A, B | The same, `noExecOrStartKeepsALineAlivePastItsLastLogin` and `aStartWithNoLoginGivesNoRights` |
| `GuessedRightsTest` (10, of which 6 were known issues) | A | The same, `aConnectionOpensAFurtherSessionLongAfterItsFirstHasStopped` and `anEndedShellGetsNothingFromAnotherSignInThoughItsExecWasSentTwice` |
| `RevokedShellsTest`, all | C | The same assertions, under the offered name. `RevokedPlainShellsTest` runs them again under the plain name, as before |
| `…theStopOfAShellFromBeforeACloseLiftsNoLaterBar` | The close of a line | The same with a revocation and the close of its user |
| `…aShellsStopAtItsBoxsNewHomeBringsThePlainNameBack` | B, D | `aConnectionThatHasNoSessionAtItsMarkGetsNoneLater`, and `LoginNamesTest.aRenameEndsItsLogins…` |
| `…aBoxThatMovesOutOfACutRegionTakesLoginsAndRevivesNoShell` | D | The same, but it now revokes both shells. Without that, the one under the plain name may run beside a later login |
| `LinesTest.aRevokedLoginBarsASharedLine…`, `eachBarredNameGivesWay…` | B, C | `LoginNamesTest.aMarkOnATokenEnds…` and `eachRevocationRetiresTheStandingName…` |
| `LinesTest`, three about a restart that lifts a bar or must not | B | `eachRevocationRetiresTheStandingNameAndNoRecordBringsOneBack` |
| `LinesTest.closingABarredLineLiftsTheBar` | The close of a line | `LoginNamesTest.aCloseBringsThePlainNameBack…` |
| `LinesTest.aStopClosesTheLine…` | A | `RecordsTest.aConnectionOpensAFurtherSession…` |
| `LinesTest.commandsThatReachAColdServer…` | A | Its line with no login is now one whose token was never redeemed |
| `LinesTest.everySpellingOfANumberedName…` | C | The same for a tagged name |
| `LogoutTest`, all five | A, C, E | The same stories. Two now type the plain name, so that runs still share a line |
| `LostDirectoryTest`, four in which a shell stays dead | A bar was handed over | The denial may now be `no_login`. The shell's name must also refuse a new login, and three of the four still type the plain name |
| `LostDirectoryTest`, two in which a kept move costs no numbered name | C | The plain name is refused until the era is closed, and then works with no close of the device |
| `PausedServerTest.anExecThatIsAskedAgainCountsOneShell` | A | One stop takes the login off the listing |
| `OverloadTest.loginsCountAgainstAJobUntilTheyEnd` | Each login counted for 600 bytes | The job is throttled after 5 to 30 logins, where it was after exactly 5 |
| `ChangesTest.puttingARemovedDeviceBackRevivesNoLogin` | D | The shell is denied as `no_login`, where it was `revoked` |
| `RandomRunsTest.aSwapOfAddressesRevivesNoShell` | Three seeds, which now give other runs | It stays, and `ReplacedUnseenTest.onAnotherBoxWithWhichItsRecordSwapsAddresses` spells a swap out |
| `A_LINE_ENDS_WITH_ITS_SHELLS` | A | `A_PERMIT_NEEDS_A_LIVE_LOGIN`, which also holds after a move |
| `A_STOP_ENDS_NO_OTHER_SHELL` | Its excuses did | `A_STOP_ENDS_NO_RIGHTS` and `EVERY_REFUSAL_HAS_A_CAUSE` |
| `A_FRESH_LOGIN_WORKS_BESIDE_A_BAR` | C | `EVERY_REFUSAL_HAS_A_CAUSE` and `A_MINT_OFFERS_ITS_PLATFORMS_NAME` |
| `THE_PLAIN_NAME_COMES_BACK` | B | The same after a close, and `A_RETIRED_NAME_IS_REFUSED` before one |
| Both `P6` invariants about revoked shells | D | An edit no longer counts as a mark. A mark on a device counts for the boxes that its record has at that index. Idle connections, which were left out, are now in |
| 27 planted bugs in the counting engine | | [Bugs in each rule of names](../docs/internals/simulation.md#planted-bugs) |

## The independent check

| Test | Relied on | Replacement |
|---|---|---|
| D2 after a stop record, `test_a_stop_record_closes_the_line…`, `test_it_lends_none_once_its_shell_has_stopped` | A | S1 requires that command to pass (`test_a_stop_record_ends_no_rights`) |
| M6, which skipped logins that had stopped | B | M6 for every revoked login |
| D4's numbered names | C | D4's tagged names by platform, and M7 |
| `revoked_login_bars_a_shared_line` | B, C | `revocation_retires_the_names_that_it_may_hit` |
| `closing_a_line_lifts_its_bar` | The close of a line | `only_a_close_brings_the_plain_name_back` |
| `job_logout_bars_nothing` | C | `logout_retires_nothing`, which types the plain name |
| `logged_out_shell_keeps_nothing_of_a_later_run` | A | The same, and the shell must now be denied while the later run is still open |
| `each_shell_keeps_its_own_lifetime` | A, B | `a_line_lives_as_long_as_its_logins`. The revoked shell's name must stay retired after its own stop too |
| `region_starts_cold` | A good IOS shell outlasted a region's loss of power beside a revoked one of its principal. It no longer does | The good shells are now another job's on IOS, and the same job's on NX-OS. The revoked shell is held to the same |
| Sequences: the plain name comes back by itself, and a moved shell counts as revoked | B, D | The plain name is refused until a close, and works after it. A moved shell is denied unless a live login shares its line |
