# A port in doubt, and a mark from before the restart

The scenario `region_starts_cold` failed once login names were in. A job had two IOS shells, one was revoked, and then the region lost power.
Afterwards the good shell was denied too: its port was in doubt, and its principal had had a revocation since the login.

The first guess was that the product was too strict. The shard had that mark before its restart, so it seemed that any forgotten login must have come after the mark, and could not be hit by it.
That is wrong. A disk can end with a deposed leader's uncommitted mark, while the history that was lost took a login on the port before it took that mark.

| Option | Judgement |
|---|---|
| Count only marks above the shard's index at the restart | Not built. It revives a revoked shell in that case |
| Count only marks that are not known to have been committed, as by being over 10 s old | Not built. It would spare most such shells, and is worth doing. It would not spare this scenario's, whose mark is about a second old |
| Keep the rule, and restate the scenario | Chosen |

The scenario now requires two shells to go on: another job's on IOS, and one of the same job's other sign-in on NX-OS.
