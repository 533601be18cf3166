# A job's logout

## The problem

In 0.2.0 every logout was a revocation. Runs of one job share a name and an address, and so a line. One run's logout barred the others: 12 of 40 runs of two
overlapping workers were denied. With 1% of stop records lost, logouts left 386 of 400 logins on numbered names.

## The options

| Option | Why not |
|---|---|
| Only delete the file | The sign-in, its tokens and its logins would go on |
| Revoke, but bar only if the run's own shells are open | No record says which login a shell belongs to |
| Lower each shell's expiry when the mark arrives | A shell is only a place in a count. One that has the expiry of a logged-out login may be an older run's |
| **Flag the login, and work out the rights at each read** | Chosen, in 80a03a8 |

A shell that was given some login's expiry has the rights of the newest login up to that one which has not logged out. The mapping keeps the order of the
places, which the guesses rely on. The stored expiries stay as they were, so coarsening and IOS's session time do not come early.

The mark is a fingerprint under an id of its own. It therefore never stands in for a revocation of the same sign-in, and a sign-in that has logged out may still revoke itself.
It notes no owner, so coarse records ignore it.

A line names only its last 64 logins once it has had 256. Our first plan let the oldest named login bound the rights of the others, so on a busy line a logout would have
expired nothing. The line now keeps a bound for those that it no longer names. What is left is a run whose login has lost its name and that logs out beside other
such runs: it keeps its rights until they have all logged out, or it expires.

That bound first looked at all logouts, old ones too. A member that has restarted applies the marks to every line again, so it lowered a bound that the others had kept, and
the replicas differed in 1 of about 30,000 seeds. Only a logout that the line has not yet met may change it.

An API client that sends `revoke` gets what it always did. The command sends `logout` only for a sign-in that it traded for a key, and falls back to `revoke`
if the cluster does not know the mark yet.

## How it is checked

`LineStateTest` explores a logout at every point for two shells on a shared line, and three on a port. Half of the random runs have jobs that log out. There a logout
explains no bar and no numbered name, and it must end a line's rights as an expiry does.
