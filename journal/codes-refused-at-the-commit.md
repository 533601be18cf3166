# Good codes were refused at the commit from level 1

**How it showed.** One run of `UpgradeIT` from 0.1.0, with CPU to spare, had three good code sign-ins refused as `bad_credentials`. The first was 48 s into the load. That run's logs were not kept.

**Wrong guesses**, each ruled out by reading.

| Guess | Why not |
|---|---|
| The two loads share engineers, and so steps | Each has its own half, and each engineer its own secret |
| A retry reaches a server of the other release, and counts as a replay | Both releases hash an attempt in the same way |
| Replays earn a wrong-code lock | A replay comes within 8 s, and a spent step counts toward no lock |
| A password's hash reads differently in the two releases | Both parse and derive alike |
| It is the restarts | On an idle machine, the commit itself can come that early |

**Cause.** A spend at level 1 names its engineer, and not its secret. At the commit, a spend whose secret may have moved counts against every secret. "May have moved" meant that the engineer has a mark, and that the estate was changed at most one step before the spend's.
The test fills its lab, signs engineers in, and revokes some. If the commit comes within about a minute of the filling, one revoked engineer's spend refuses everybody's present code. A slower machine never gets there in time.
So it is the product. An upgrade from 0.2.0 or later does not run this code.

| Option | Verdict |
|---|---|
| Have the test wait | It hides a wrong denial |
| Refuse the commit for 90 s after any change | An estate that is synced every minute could never be upgraded |
| Date the mark | Only the newest mark on a name is kept, so a revocation hides an edit's |
| **Date the spends** | Chosen |

The directory keeps each sign-in for two minutes, with its index, to answer retries. If an engineer has signed in n times since the last change, a secret that it had before can have spent no step above its last one less n. Only that step is doubted now.
This also closes a gap the other way: a much later spend used to clear the doubt about an earlier one.

**Tests.** `MovedSecretsTest.norIfTheEstateWasChangedJustBeforeTheRevokedEngineerSignedIn` is the load's history, and `aLaterSignInLeavesTheStepOfAFormerSecretSpent` holds P3. That this was the failed run's cause is inferred from its timing.
