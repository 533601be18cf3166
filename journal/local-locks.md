# Shutting somebody out of a cut region

## The problem

A cut region refuses every mark, as P8 requires. An admin could close a user's lines there, and the user simply minted again. The runbook's
answer was to act on the devices. We wanted a lock that one region can take alone, that nothing lifts by accident, and that ends up in the directory once.

## A local lock is not a mark

A mirror only moves from one view that the directory really had to a later one, and its index says which marks it holds. Leases, the chain, snapshots and
the line cache all rest on that. Putting a local mark into the view would have broken it, so the lock lives beside the view: in the witness's
log, and in a list that goes to servers with their leases.

It therefore has no index, and cannot say which credentials are older than it. So it only denies while it stands, and changes no token or line. That
forces one rule: **it ends only by a mark on its subject**, a lock if it is saved and a revocation if it is lifted. Otherwise a shell that had been denied
would run again, against P6. The mark names the lock's number, and a process drops the lock when its own mirror has that mark. There is no
moment at which a server has neither, and an old list from a deposed leader can take nothing away.

The same note makes the saving happen once. Every server of the region proposes it after a random delay, and the directory skips what is settled.
The note is dropped at the horizon like any mark. That is safe because the author's sign-in is older than the note, so it is dead by then, and the lock could only stay local.

Servers' snapshots do not hold local locks. A server serves nothing before its first lease, and the list comes with that.

## Who enforces it

| Option | For | Against |
|---|---|---|
| Every shard of the region learns the locks, and answers by them | Covers a device that fails over to another region's server | Each shard needs a lease of its own on the list, and every answer to a remote server must be cut short to it. The draft had 98 lines for that alone, and a second way for commands to be denied while the witness is down |
| The region's servers alone | No new state outside the witness | That failover is not covered until the lock is saved |

We took the second. In a cut no other region's server reaches the shard anyway, and after the heal the lock is saved within seconds. The draft of the first was never wired in, so it has no figures.
A redemption still has to be refused by the shard, since a refusal needs a receipt (P2). The server sends its objection along, as it sends its standing.

## The cached command

The obvious place for the check was the cached path: a volatile read, and two set look-ups while any lock stands. It would also have needed care about the order of three reads.
Instead no locked line is ever in the cache. A new list purges it before the lease is renewed, and `put` refuses such lines. The code of a cached command did not change at all.

## Two seconds, for a paused server too

A lease in a cut lasts 6 s, so that an election costs no command. A server that is paused or half connected can hold one that is older than the lock.

| Option | Cost |
|---|---|
| Leases of under 2 s in a cut | Each election in a cut region would deny commands |
| Reply once every leaseholder has acknowledged | A new leader does not know who holds leases, so it must wait anyway. Two paths |
| Reply 4 s after the commit | The operator waits 4 s. Running servers enforce the lock long before |

We took the last. It needs every lease to end within 6 s of a moment at which its giver provably led. Leases in a connected region did not, since
they rest on the directory's answer, "whoever leads". The first attempt took the proof from the commit of a round's confirmation. `LeasesTest` caught that: a new leader whose disk
hangs just after its election could give no lease. Its own first entry is already a proof, so the replica now notes when its newest committed entry was appended.

One hole was found by reading. A server with no snapshot polls at feature level 1, so the reply cannot carry the list, and it would have got a lease without it.
While a local lock stands, such a poll gets the news and no lease. The planted bug `local-lock-is-untold-at-a-start` puts the hole back.

## Judging the author

The witness judges with no lease, since the request only denies. Past the ceiling no key signs in, so this request takes the key itself, and a sign-in's
expiry is judged at the moment the ceiling was reached. The directory judges again by marks and rights, but not by expiry: a cut may outlast a sign-in.
Any mirror can work out that verdict, so `pending` and `held` are computed and never stored.

## Groups

`group:NAME` is expanded by the server, at a view that has every saved change, and the directory sees plain marks. A lock on the group itself would have covered later members, but it would
put a look-up of groups into every check of a credential. The request's hash is of the expansion. A retry after the group has changed is then a conflict, where it
would otherwise have reported members as locked who never were. `unlock` takes no group, because it would also lift locks that members had for other reasons.

The directory names only the first unknown subject, and stores that answer. The server names them all, so the stored answer stays small and the same in every release.

## What the tests found

Random runs with `--locking` take about 13 local locks each.

| Code | Seeds | Failed | Why |
|---|--:|--:|---|
| Before f0619ba | 48, then 2,400 | 1, then 4 | Four were the check's: the retry of a code sign-in gets its first, dead sign-in again (P3), and at a paused server the first attempt can be that retry. One kept a numbered name after a rename, a removal and a new address |
| f0619ba | 3,000 | 1 | Seed 627096150 keeps a numbered name on a box with reused task ids, after a lost stop and a change of platform. No local lock had touched that user or box |
| On d59e16f, with later fixes to the counting of shells | 2,100 | 0 | One run in five of the default mix has taken local locks since |

Nine bugs were planted. Random runs caught eight, seven of them by seed 15 and `local-lock-is-reported-at-once` at seed 164. They missed `local-lock-leaves-the-cache` in 250 seeds, because a cached line
lives 5 s and the deadline is 6 s after the commit. The scenario that looks 200 ms after the request catches it.

`bench/local-lock.json` takes three locks through two restart storms, two witness elections and a heal of 0.8 s. With `--servers 3,2,2 --wan-rtt 40ms` on 8 cores,
seeds 9601, 9602, 9701 and 9702 all passed, with 46,010 cases of P15 between them. A first run on a starved machine was unjudged.

Reading those runs' audit logs found a fault that the checker had not asked about. In three of the four, the short heal was enough to save two locks, but not for the news to come back. The storm
then killed the server that would have written their `mark` records, so the log never said that they were saved. A saving that is still open after 1.5 s is now recorded with no index, like any mark in doubt.
Seed 9703 met the same heal after that change, passed, and had those records.

A separate model review: accepting `locked` is as strict for a run with no local lock. Otherwise it holds only for the lock's own subject, from its sending until the server has its settlement. It does not ask for the lock's region, but `LocalLockCheck` fails a server that holds another region's lock. P3 is narrower: a retry of a code sign-in may now be refused under a local lock.
