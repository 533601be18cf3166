# Pruning the fault scripts

`faults/` had 184 scripts, each of one bug. Nearly all of those bugs were fixed, CI ran none of the scripts, and a newcomer could not tell
which mattered. We deleted 170. They are all in commit f72c6623: `git show f72c6623:faults/NAME.py`.

A script went if the journal entry about its bug names a test class that still exists. Two that have no entry were matched by reading. We
read the resulting list, but did not plant each bug again to see its test fail, and did not run the scripts on this code. Where an entry
covers several bugs, the table has all its classes.

The first try was to take the tests from the commit that dropped the script from the known issues. That was often wrong, since the list was
pruned in batches, long after the fixes.

A script stayed if its bug is open, if we found no test, or if it needs what no test in CI has: a real pause, a share of a CPU, or a process
out of memory or descriptors.

| Deleted script | Tests that its entry names |
|---|---|
| crash-hung-snapshot-folder-blocks-a-start | SnapshotsTest |
| denial-abandoned-prompt-after-a-close-never-ends | LookUpsTest |
| denial-commit-counts-an-old-loss-in-a-grown-shard | GrowthTest |
| denial-csv-cut-short-moves-and-prunes-devices | EstateFilesTest |
| denial-demotion-in-many-grants-stalls-the-directory | ChangePlanTest, GuardedChangesTest, RightsAndReadsIT |
| denial-demotion-of-a-help-desks-engineer | GuardedChangesTest |
| denial-deny-of-whole-words-hits-parts-of-words | CommandsTest, DeadSpacesTest, JunosPatternsTest |
| denial-devices-get-fewer-connections | AcceptPaceTest, CapacityTest |
| denial-disconnect-after-renumbering-ends-a-good-shell | ExchangeTest, LedgerTest, ListingTest |
| denial-disconnect-at-a-former-address-ends-a-good-shell | ClosesTest, ListingTest, ShellsInDoubtTest |
| denial-disconnect-for-one-token-ends-good-shells | ExchangeTest, LedgerTest, ListingTest |
| denial-disconnect-retry-ends-a-good-shell | ExchangeTest, LedgerTest, ListingTest |
| denial-disconnect-widens-on-old-news-and-ends-a-good-shell | ExchangeTest, LedgerTest |
| denial-fallen-box-sends-its-networks-local-lock | LockHeirsTest, LockedBoxesTest |
| denial-first-exec-after-a-wait-leaves-a-shell | RevivedShellsTest, ShellsInDoubtTest |
| denial-further-session-leaves-a-prompt-behind | LookUpsTest |
| denial-group-retry-applies-twice-across-releases | MarkingTest, RightsAndReadsIT |
| denial-growth-begun-again-counts-as-a-restore | GrowthTest |
| denial-half-healed-region-refuses-its-image | ImagesTest |
| denial-heal-with-many-small-edits | GrantEditsTest |
| denial-held-stop-lets-a-disconnect-end-a-good-shell | ClosesTest, HeldSessionsTest, ListingTest, ShellsInDoubtTest |
| denial-jobs-written-for-0-3-0-stop-working | ChangePlanTest, NeverNullTest, PasswordsTest, RightsAndReadsIT, UnlockInACutTest |
| denial-junos-long-role-loses-its-last-permit | JunosPatternsTest |
| denial-junos-takes-a-padded-word-for-a-prefix | CommandsTest, DeadSpacesTest, JunosPatternsTest |
| denial-late-start-never-gets-its-rights-back | ShellsInDoubtTest |
| denial-lifted-local-lock-returns-at-the-next-move | LockedBoxesTest |
| denial-linux-good-commands-read-as-any-command | LinuxCommandsTest, TacacsDeviceTest |
| denial-mints-refused-with-room-to-spare | OverloadTest, RegionStrainTest, ThrottleTest |
| denial-networks-hidden-line-cannot-be-closed | ListingTest, ListingsTest |
| denial-odd-user-name-fails-its-neighbours | CountedLinesTest |
| denial-old-address-brings-back-an-ended-shell | ClosesTest, OtherAddressesTest, ShellsInDoubtTest |
| denial-old-address-still-brings-back-an-ended-shell | ClosesTest, OtherAddressesTest, ShellsInDoubtTest |
| denial-one-address-gets-fewer-connections | AcceptPaceTest, CapacityTest |
| denial-one-cut-link-denies-a-connected-region | OneLinkDownTest, TlsLinkTest |
| denial-one-linux-command-stalls-the-server | LinuxCommandsTest, TacacsDeviceTest |
| denial-one-refused-mint-in-a-cut-stalls-the-client | ClientTest, UserCommandsIT |
| denial-override-keeps-only-an-admins-locked-key | LateAdminsTest, LostDirectoryTest |
| denial-override-locks-a-device-whose-move-it-kept | LostDirectoryTest |
| denial-override-on-the-surviving-member-is-ignored | FloorTest |
| denial-override-shuts-out-the-last-admin | LateAdminsTest, LostDirectoryTest |
| denial-own-revocation-is-throttled | MarkingTest |
| denial-power-loss-just-after-an-election-counts-as-a-restore | RestoresTest |
| denial-rename-onto-a-retired-name-and-other-small-ones | ChangePlanTest, PatternSpecsTest |
| denial-renumbering-rolled-back-revives-an-ended-shell | ClosesTest, OtherAddressesTest, ShellsInDoubtTest |
| denial-restore-falls-back-a-level-unseen | LostDirectoryTest |
| denial-restore-undoes-what-an-override-had-kept | LostDirectoryTest |
| denial-restored-device-keeps-a-stand-in-secret | AuditReplayTest, DeviceSecretsTest, LostDirectoryTest |
| denial-retention-stops-at-one-bad-file | ShelfTest |
| denial-retry-after-is-forgotten | ClientTest |
| denial-second-override-locks-a-device-whose-move-was-kept | LostDirectoryTest |
| denial-second-restore-takes-an-outdated-region-for-newer | LostDirectoryTest |
| denial-secret-in-a-yaml-block-keeps-its-line-break | ChangePlanTest, EstateFilesTest, PatternSpecsTest, UserCommandsIT |
| denial-servers-with-an-old-keyring-outvote-the-good | KeyFitTest |
| denial-sign-in-at-a-cut-server-is-dead-elsewhere | ClientTest, UserCommandsIT |
| denial-silent-first-server-blocks-invites-and-unlocks | LateRequestsIT, LateRequestsTest, LocalLocksTest |
| denial-small-changes-starve-a-bulk-one | ApiIT, CatchUpTest, PlansTest |
| denial-spaced-signs-inside-a-filters-pattern | CommandsTest |
| denial-ssh-hangs-if-its-caller-ignores-sigterm | SshIT, UserCommandsIT |
| denial-ssh-keeps-a-name-that-is-barred-meanwhile | SshIT, UserCommandsIT |
| denial-stalled-log-reader-stops-a-server | LogQueueTest |
| denial-stop-long-after-a-close | ClosesTest, RevivedShellsTest, ShellsInDoubtTest |
| denial-stored-deny-loses-its-line-break | CommandsTest, PatternSpecsTest |
| denial-stray-prompt-on-an-empty-name-never-times-out | LookUpsTest |
| denial-two-witnesses-in-turn-leave-no-admin | LateAdminsTest, LostDirectoryTest |
| denial-waking-server-refuses-a-renamed-boxs-token | ShellsInDoubtTest |
| loss-lock-beside-a-hung-log-has-no-record | IntentsTest |
| loss-server-with-a-slow-clock-and-no-lease | LastTimeTest, SureCopiesTest |
| loss-token-works-twice-after-an-override-amid-a-growth | GrowthTest |
| permit-box-renamed-before-the-upgrade-escapes-a-local-lock | LockedBoxesTest |
| permit-deny-from-a-word-processor-never-matches | ChangePlanTest, EstateFilesTest, PatternSpecsTest, UserCommandsIT |
| permit-deny-loses-a-space-or-a-chained-command | CommandsTest, DeadSpacesTest, JunosPatternsTest |
| permit-deny-with-an-optional-spaced-group | CommandsTest, DeadSpacesTest, JunosPatternsTest |
| permit-eos-shell-command-rides-on-a-dollar-quote | CommandsTest |
| permit-eos-shell-command-rides-on-text | CommandsTest |
| permit-file-means-the-opposite-of-what-it-says | ChangePlanTest, EstateFilesTest, PatternSpecsTest, UserCommandsIT |
| permit-grant-for-a-negated-tag-gives-the-opposite | ChangePlanTest, EstateFilesTest, PatternSpecsTest, UserCommandsIT |
| permit-junos-allows-a-filter-that-the-role-denies | JunosPatternsTest |
| permit-junos-gets-no-limits-on-configuration | JunosPatternsTest |
| permit-junos-ignores-a-deny-with-spaced-bars | CommandsTest, DeadSpacesTest, JunosPatternsTest |
| permit-junos-misses-a-bar-with-no-spaces | JunosPatternsTest |
| permit-junos-netconf-user-denied-the-configuration-gets-it | JunosPatternsTest |
| permit-junos-takes-a-filter-for-an-argument | JunosPatternsTest |
| permit-linux-deny-misses-more-scripts | LinuxCommandsTest, TacacsDeviceTest |
| permit-more-denies-that-never-match | CommandsTest, PatternSpecsTest |
| permit-move-escapes-a-held-local-lock | HeldLocksTest, LockHeirsTest, LockedBoxesTest |
| permit-move-in-a-cut-escapes-a-local-lock | HeldLocksTest, LockHeirsTest |
| permit-platform-edit-lets-a-role-replace-junos-patterns | PlatformPlanTest |
| permit-second-deny-or-do-switches-a-deny-off | CommandsTest, DeadSpacesTest, JunosPatternsTest |
| permit-show-argument-is-not-read-as-a-script | LinuxCommandsTest, TacacsDeviceTest |
| report-curl-example-hides-a-linux-numbered-name | EstateFilesTest |
| report-dry-run-whose-diff-is-lost-exits-0 | UserCommandsIT |
| report-explain-drops-the-quotes-of-an-argument | ChangePlanTest, ClientTest |
| report-export-passes-on-a-damaged-record | ShelfTest |
| report-failed-audit-disk-stops-the-export | ExporterTest, ShelfTest, SureCopiesTest |
| report-failed-login-is-recorded-as-ok | DepositsTest |
| report-going-back-to-0-3-0 | ChangePlanTest, ClientTest |
| report-group-retry-names-a-member-it-never-locked | ChangePlanTest, MarkingTest, NeverNullTest, PasswordsTest, RightsAndReadsIT |
| report-grow-keeps-a-folder-with-the-wrong-address | InitTest |
| report-growth-after-a-retired-server-spoils-every-search | SureCopiesTest, WritersFilesTest |
| report-junos-line-never-empties-after-two-late-records | ShellsInDoubtTest, StopsWithNoTaskTest |
| report-junos-line-never-empties | ShellsInDoubtTest, StopsWithNoTaskTest |
| report-large-body-with-no-room-is-unknown | HttpsListenerTest, ListPagesTest, LocalLockIT, SnapshotCopyTest |
| report-member-takes-sigusr2 | SignalsTest |
| report-member-whose-audit-disk-takes-no-writes-is-well | ExporterTest, ShelfTest, SureCopiesTest |
| report-networks-row-stays-after-its-box-has-left | ListingTest, ListingsTest |
| report-old-disk-awaits-a-retired-server | SureCopiesTest, WritersFilesTest |
| report-output-that-was-not-written-exits-0 | UserCommandsIT |
| report-removal-of-a-mistyped-name-is-saved | ChangePlanTest, EstateFilesTest, PatternSpecsTest, UserCommandsIT |
| report-removed-device-stays-unstoppable-after-its-ack | ExchangeTest, LedgerTest |
| report-removed-principals-stop-is-dropped | ListingTest |
| report-renumbered-devices-login-is-not-listed | ClosesTest, ListingTest, ShellsInDoubtTest |
| report-reopened-junos-shell-vanishes | ClosesTest, RevivedShellsTest, ShellsInDoubtTest |
| report-replaced-member-and-a-later-crash-spoil-every-search | SureCopiesTest, WritersFilesTest |
| report-retry-of-a-saved-change-says-nothing-changed | UserCommandsIT |
| report-search-forgets-a-dead-server-after-a-power-failure | SureCopiesTest, WritersFilesTest |
| report-search-omits-unreadable-files-and-exits-0 | SegmentsTest, ShelfTest, SureCopiesTest |
| report-server-that-missed-half-a-rotation-is-ready | KeyFitTest |
| report-server-without-the-sealing-key-is-ready | KeyFitTest, WellnessTest |
| report-small-false-answers | ChangePlanTest, NeverNullTest, PasswordsTest, RightsAndReadsIT, UserCommandsIT |
| report-ssh-changes-the-command-outside-utf8 | UserCommandsIT |
| report-superseded-member-blames-its-disk | FloorTest, LostDirectoryTest |
| report-upgrade-forgets-a-down-server-after-restarts-in-turn | UpgradeCommandTest, UpgradesTest |
| revocation-advice-platform-exec-from-another-address | ShellsInDoubtTest |
| revocation-closed-shell-takes-a-newer-shells-stop | ClosesTest, RevivedShellsTest, ShellsInDoubtTest |
| revocation-closed-shell-takes-a-stop-after-a-clock-step | ClosesTest, RevivedShellsTest, ShellsInDoubtTest |
| revocation-diverged-member-vouches-for-its-witness | DivergenceTest |
| revocation-diverged-region-leaks-its-marks | DivergenceTest |
| revocation-diverged-region-serves-again-in-a-cut | DivergenceTest |
| revocation-diverged-region-serves-unnoticed | DivergenceTest |
| revocation-early-token-revives-a-lost-shell | RestoresTest |
| revocation-further-radius-session-beside-another-login | FurtherSessionsTest |
| revocation-hand-over-forgets-a-login-with-a-further-session | HeldSessionsTest |
| revocation-held-records-hide-a-further-session | HeldSessionsTest |
| revocation-late-start-beside-another-address | ShellsInDoubtTest |
| revocation-late-start-joins-a-newer-login | ShellsInDoubtTest |
| revocation-late-start-of-an-older-login | ShellsInDoubtTest |
| revocation-late-witness-undoes-an-admins-new-key | LateAdminsTest, LostDirectoryTest |
| revocation-linux-session-under-another-logins-address | ShellsInDoubtTest |
| revocation-look-up-after-a-close-hides-a-revoked-session | LookUpsTest |
| revocation-no-disconnect-for-a-forgotten-login | ExchangeTest, LedgerTest, ListingTest |
| revocation-override-on-a-deposed-leader-lifts-a-lock | LostDirectoryTest |
| revocation-override-on-a-disk-from-before-the-commit | LostDirectoryTest |
| revocation-ports-stay-closed-beside-a-waiting-witness | FloorTest, OpeningTest |
| revocation-region-is-rebuilt-in-a-cut | RestoresTest |
| revocation-region-restored-from-before-the-commit | RestoresTest |
| revocation-reseal-skips-a-removed-devices-secret | RemovedResealTest |
| revocation-restore-after-an-override-lifts-a-lock | LostDirectoryTest |
| revocation-set-aside-login-under-another-address | ClosesTest, RevivedShellsTest, ShellsInDoubtTest |
| revocation-token-takes-anothers-look-up | LookUpsTest, RevivedShellsTest, ShellsInDoubtTest |
| revocation-wrong-sudo-password-takes-a-sessions-look-up | LookUpsTest |
| security-demotion-on-junos-overrides-the-class | ChangePlanTest, GuardedChangesTest, RightsAndReadsIT |
| security-edited-grant-promotes-a-help-desks-engineer | ChangePlanTest, GuardedChangesTest, RightsAndReadsIT |
| security-enrolment-ignores-a-local-lock | HeldLocksTest |
| security-job-marks-made-up-tokens | MarkingTest |
| security-last-key-taken-out-of-a-file-still-works | ChangePlanTest, EstateFilesTest, PatternSpecsTest, UserCommandsIT |
| security-late-witness-gives-a-key-to-a-job-that-was-stripped | LateAdminsTest, LostDirectoryTest |
| security-late-witness-promotes-a-plain-jobs-key | LateAdminsTest, LostDirectoryTest |
| security-late-witness-promotes-a-plain-jobs-locked-key | LateAdminsTest, LostDirectoryTest |
| security-late-witness-undoes-a-demotion-that-the-restore-replayed | LateAdminsTest, LostDirectoryTest |
| security-linux-look-ups-flood-the-audit-log | LookUpRecordsTest |
| security-masking-hides-a-second-command-after-an-assignment | CommandSecretsTest |
| security-masking-hides-commands-after-json-or-printf | CommandSecretsTest |
| security-masking-hides-what-follows-a-subshells-echo | CommandSecretsTest |
| security-masking-misses-a-double-slash-and-sudos-input | CommandSecretsTest |
| security-masking-misses-snmp-and-routing-keys | CommandSecretsTest |
| security-masking-misses-wrapped-and-signed-secrets | CommandSecretsTest |
| security-masking-now-leaves-passwords-with-signs | CommandSecretsTest |
| security-masking-skips-what-follows-a-here-document | CommandSecretsTest |
| security-masking-takes-a-slash-command-for-a-program | CommandSecretsTest |
| security-restore-gives-a-renamed-device-its-replaced-secret | AuditReplayTest |
