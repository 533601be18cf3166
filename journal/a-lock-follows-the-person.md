# A lock follows the person

**The problem.** A mark is on a name. Release 0.5.0 kept a lock on a person by refusing to rename or remove a locked record. Five ways round that were found (K128, K129): another job, a new id, a local lock that came during the sync, an old proof, and the list of own logins. Each needs the same fact, which nothing kept: who had this name, and when they left it.

| Option | Why not |
|---|---|
| List local locks again before the commit | It narrows the race. A region that is cut off just after its answer can still lock the old name hours later |
| Keep every leaver's bare record for good | No name could be used again, and it does not tie an old name to a new one |
| Give each account the index at which it was added | A bulk change is edited before its index is known. It also says nothing of the earlier holder |
| Have the directory add a lock on the new name | A held lock never reaches the directory, and the audit log would lack the added mark |

**Chosen.** From level 6, a removal or a change of `sso` leaves notes among the marks' standings: the name, each key of the person (the LDAP id and the identity), and the index. `FormerNames` reads them. They need no new format, and travel in images and backups as standings do. The horizon drops a note unless its name is locked.

**Costs.** Up to three standings for each leaver until the horizon, and one pass over the standings for each sign-on. Neither was measured. Ids are compared across jobs, so two directories that both number people from 1 can keep a newcomer out while a stranger with that id is locked. A lock on a name's next holder also keeps its last holder from a new name, if it comes within the horizon. Both err toward denial, and the warning names the lock.
