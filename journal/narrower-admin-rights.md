# Narrower admin rights

## The problem

Until 65bd185 an admin was all or nothing. A nightly inventory sync, a help desk, a responder and an auditor each needed a key that could
also make new admins. Splitting the calls among rights is easy. The hard part is that **no right may raise itself**, and most ways of doing so are
made of calls that the right plainly needs. [Admin rights](../docs/admin-rights.md) has the result.

This entry was written afterwards, in a model's review of that commit. The options below were weighed by argument, and none was built.

## The shape

| Option | Verdict |
|---|---|
| Four fixed roles, named for the four users | A responder who is to see the logins that it hit needs the auditor's role too, so they would have to combine anyway |
| **Five rights that combine** | Chosen. `invite` and `unlock` are apart because only the first can become somebody else |
| Rights over groups of devices or principals | A second policy language, in which each of the detours below comes back for each pair of groups |

The rules are in one class, `Authority`. The directory applies them to each mark and edit as it commits, and to each chunk of a large change and again to the whole.
A server applies them too, but only to refuse early, and for reads and dry runs, which never reach the directory.

## The detours

| Right | Detour | What stops it |
|---|---|---|
| `invite` | Invite an admin, and use the invitation oneself | Nobody with an admin right can be invited |
| `invite` | The same with an engineer who has the core routers | Each of the engineer's grants must be for one of the inviter's `groups` or `invite_groups` |
| `invite` | Keep an invitation until its engineer is promoted | The rule is checked again at the enrolment |
| `inventory` | Put a router into a group that one's own grant covers | No grant covers the sync, not even one to `*` |
| `inventory` | Rename a locked box, or put a narrower record over its address | Refused while the lock stands |
| `inventory` | Hide a principal among 450,000 devices | Every edit of every chunk is checked |
| `unlock` | Release the lock on one's own stolen key | No principal with an admin right can be unlocked |
| `revoke` | Revoke the last admin again each time that it signs in | An admin's sign-ins cannot be revoked. An admin can be locked, but never the last |

`AdminRightsTest` tries each of these in the simulation.

## What the review added

The review found no way for a right to raise itself. It found that nothing tested the rights over HTTPS, where each endpoint names its own need, and that the
API's manual still said "admins" for every call.

`CallTable` now has every path, with several rows where the body decides, and `RightsAndReadsIT` sends each row as each of 19 kinds of caller. Eight of those have no live
sign-in, and five of the eight were admins. It checks the status and the code, and that a row's refusals leave the mark index where it was.

A table is only as good as its list of calls. Comparing it with `openapi.yaml` would miss a path that was also left out of that file. So a server now starts
`latchkey_api_requests_total` at 0 for each path that it routes, and the test compares the table with the running server's metrics.

| Planted bug | The test said |
|---|---|
| `inventory` may read every list | 5 cells wrong |
| `unlock` may release anyone but an admin | 2 cells wrong |
| A path that is in neither the table nor the manual | The path's name |

## A detour through local locks

Trying the features together on a lab found one more. The directory knows no local lock, so a sync could rename a box under a held one, and the box gave tokens at once. Renaming
it during the cut was worse, since nobody meant any harm: at the heal the lock was saved on a name that no longer existed.

| Option | Verdict |
|---|---|
| The witness copies a lock to each record that inherits the box | An admin's rename would then lift a saved lock and not a local one, and one import into a locked network could make 450,000 locks |
| **The server asks every witness before a sync's change, and takes a silent region's devices for locked** | Chosen. It needs no new format. In a cut it costs a sync one second, and fails it if it renames, moves or removes a device there |

A change of region now counts too, or the sync could move a device out of the silent region and rename it afterwards. A rename that is saved just before the lock is taken, and that its region has yet to hear of, still gets past.

## What remains

- A help desk that once enrolled as an engineer keeps that password, and gains from any later promotion. The engineer cannot sign in meanwhile, which is how it shows.
- Only a right password earns a lock for wrong codes. So whoever may list locks can confirm a guessed password, and `unlock` can then release the lock and go on guessing codes.
  Hiding those locks would defeat a help desk's main job. The throttle on guesses and the audit log are the limits.
- A sync decides which devices other principals' grants cover. With the key of one such principal as well, it reaches every device.
- The warnings of a sync's change name the grants that it leaves idle, and the roles that a platform will not follow, though it may read neither.
