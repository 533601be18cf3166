# A late start was counted for a newer login alone

**Found by** a model tester of the core under load, with `revocation-late-start-joins-a-newer-login.py`, from its random stories.

**How it showed.** On a box that sends no exec request and no look-up, a login's first start record was late. Its second session started and stopped, which emptied the line. The user logged in again, and then the late start came.
Revoking the first login barred nothing.

**Cause.** The second session's start took the login's only place. The late start added a shell, but the line had forgotten whose it could be.

**Fix.** From level 4 a shared line whose last shell had no exec keeps its recent logins when it empties (`EndedLogins`), with the marks that hit them. A start that adds a shell brings them back.

**Considered and dropped.** Taking such a start for that of any credential, with every mark since the horizon, lets yesterday's logout bar a good second session. Going by the start's own time fails if the late start comes first,
and fills the newer login's place.

**What is left.** If that start is lost, or comes over 2 minutes after its login, the shard has the records of one plain session, and the shell is not counted. Until the late start comes, a newer login revives the shell.
Only an exec request for each shell prevents both.

**Cost.** Such a line stays in memory for up to 2 minutes from its login. A further session that opens in that time is barred if one of those logins is revoked.

**Test.** `ShellsInDoubtTest.aLateStartBringsBackALoginWhosePlaceAnUnaskedSessionTook`.
