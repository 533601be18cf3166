# K4: a region that was restored from disks spent a token twice

**Found by.** The journal of [a restored region](../a-restored-region.md) had it as an assumption. A model tester of the operator's tools showed it with
`reuse-restored-region-after-the-directory-restarted.py`.

**How it showed.** A region came back from backups after the other two directory members had restarted. A spent token logged in again, and a new login revived a revoked shell. Inside a cut the token always worked again.

**Cause.** A shard took itself to be whole unless a directory member could prove otherwise, and the members keep that proof in memory.

**Fix.** From level 4 the burden is the other way round. Whenever a shard goes on from disks that two members could not show to be current, it drops its unspent tokens in that same entry, and takes none from a
growth's parcel that was packed before. It then counts a loss of shells, unless a directory member saw it commit within a second of its last entry before the outage. No note moves on until that is decided.

**Cost, and what is left.** A plain loss of power, or the reboot of two of a shard's members at once, ends its unspent tokens, which live for a minute. Shells cost nothing if any directory member stayed up and in reach. If the
region was cut off first, or all three regions went down, the shard counts a loss that did not happen. A mark on one credential then bars that principal's other shells on shared lines, and names are long until
`logins close --device`. About 6 in 100 random runs met that, since they stack blackouts, cuts and restarts. Two things are left. A backup from the last second before a cut passes for a power loss, as
far as shells go. And a region that is restored inside a cut lacks the marks since its backup until the heal: it could refuse only by refusing after every power loss in a cut.

**Tests.** `RestoresTest.noSpentTokenComesBackInsideACut`, `norIsOneIfTheOtherDirectoryMembersHaveRestarted` and `norIsOneIfTheBackupAndTheShellWereBothInsideACut`. Three checks promised the opposite, and
changed: `aPowerLossDuringACutNeedsAnOperatorsWordAndThenCostsOnlyUnspentTokens`, the independent check's `region_starts_cold`, and the simulation's checker, whose `Blackouts` allows these refusals.
It also allows one permit, of a login that nobody revoked: on a shared line with no start records, a stop may pass for a lost shell's, so the login keeps its rights until it expires.

**What we tried.** We wanted to keep tokens when a member vouches for the shard. That is unsound. Take a backup, cut the region off, spend the token and restore: every disk and every note is then as after a power loss
at the time of the backup. Notes on disk fail in the same way, and so does the rule that any note from before the outage will do. We also planned to hold all requests until the verdict, with a time-out
inside a cut. That buys nothing, since no mark can arrive in a cut, and it would have counted a loss after every blackout there.

**A second attempt to keep tokens.** We tried to keep them when every directory member stayed up and saw the shard up to its last entry. Notes lag by up to half a second, so a token that is spent just after a backup then works twice.
`RestoresTest.norThoughEveryDirectoryMemberSawTheShardUpToItsBackup` shows that, and failed with the rule in place. A note before each spend would close that gap, but only if logins stopped whenever the notes' keeper is away, against P7 and P12.
A log entry that says "going on without the keeper" is rolled back with the rest. The asking server always knows, but nobody can list the servers that may have asked.
So the loss of tokens stays, and the manual has [the proof](../../docs/members.md#a-restored-region) for it and for the two known issues of `RestoresTest`.
The excuse `Blackouts.mayKeepRights` covered a whole region for good. It now covers the home shard, and ends when the line's logins expire.

**Two members of three.** We asked whether tokens could be kept when the third member ran throughout. They cannot: the other two can spend one without it, and it sees the same silence either way (`RestoresTest.norThoughOneMemberRanThroughout`).

**The runbook** told an operator to restore a lost region's disks and start everything, which inside a cut is the known issue. It now starts the shards on empty disks
(`theRunbooksStepsLoseNoMarkAndReviveNoShellAroundACut`, and `revocation-region-is-rebuilt-in-a-cut.py`). A file's time of birth would show a restore that copies files, but not one of a volume, and was not tried.
