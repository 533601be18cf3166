# K205: a logged-out Linux shell runs beside a live one

**Found by** a model tester of the promises. It was a known issue.

**How it showed.** A job signed in twice, and opened a shell on one Linux switch with each sign-in, under the name that the mint offered. After the first one's logout, its shell still ran commands. An expired shell did too, and a later login revived either.

**Cause.** SONiC keeps an account for every name, so Linux was offered the standing name, which all of a principal's sign-ins share. A command names no login, and any live login lets its line run. NX-OS had the same fault after its 16th name in a day.

| Option | Why or why not |
|---|---|
| A logout retires the standing name, as the tester proposed | It ends the other runs' good shells. That was [0.2.0's fault](../a-jobs-logout.md): 12 of 40 runs of two workers were denied. It does nothing for expiry |
| Deny a line while a logged-out login's session is open | The same after one lost stop record, and no record says which login a session belongs to |
| Sign-in names on Linux | An account for every sign-in, for good. And the look-up comes before the login, so anybody could make the box create accounts by guessing tags |
| A name chosen by a hash of the sign-in | No state, but two sign-ins in 32 share one |
| **A few standing names, each given to one sign-in at a time** | Chosen |

**Fix.** From level 7, the tagged standing name has 31 spares, which differ from it in one character. They are current and retired together with it, so no rule about revocations changed, and a look-up needs no shard. A box gets at most 33 accounts for a user between two revocations.
The shard offers the usual name unless another sign-in has it: by a login that is live or listed, or by a token that is still unspent. That last claim is a new kind of entry, and ends at the login. Without it, two runs that start together got one name.

When all names are taken, a mint gets the one whose sessions stopped longest ago. I first stopped there, and missed that the earlier, stopped logins are still live, and would lend their rights to the newcomer's shell after *its* logout. So the newcomer's login ends them.

**Cost.** A retired tag now meets a current one once in 2^32 revocations, where it was 2^37. A user who signs in again within 8 hours of a Linux login gets another account, and so another home folder.

**What cannot be told.** Two sign-ins that *choose* one name, as saved sessions do, still share a line, and so do more than 33 whose shells are all listed. A command of either shell is the same request. Latchkey permits it, since a denial would end good shells at every logout, and `logout --revoke` is there for a sign-in that may be stolen.

**Tests.** `SpareNamesTest`, which replaces the known issue `LoginRightsTest.anEndedShellEndsBesideALiveLoginUnderItsStandingName`. The simulation's check that Linux is offered the plain name has a new excuse, `Names.mayOfferASpareName`.
Two seeds later failed that check on names that were right, so the excuse grew by those two cases. In one, a sign-in kept the tagged name that it had been given before a close. In the other, its region had been declared lost, and the new shard knew its shell only by a start record, so it could have been anybody's. A [second reading](../c-second-reading-of-closes-and-spare-names.md) then narrowed it.
