# The feed, leases and shells in detail

The manual gives the outline of the design. This entry keeps the finer rules and their reasons, as they stood at f72c6623.

## A login, step by step

1. **Sign-in.** A server checks the password, then the directory spends the code's time step in one
   log entry. A job's key is checked from the server's mirror. The result is a credential, signed
   with the keyring, that carries its **epoch**: the directory's index at that moment.
2. **Mint.** The server draws a token, and the device's home shard commits its hash and picks the name to log in under.
3. **Redeem.** The device sends the token to any server, which asks the shard named in the token.
   One log entry spends it, writes the **receipt** that answers resends, and opens the **login**.
4. **Authorize.** A command names no login, so it is matched by its **line**. The server answers from
   its cache of live lines and the current policy, or asks the home shard.
5. **Account.** Records go to the audit log. Starts and stops then reach the home shard in batches. They decide what is listed, and never a command.

A mint or a redemption is answered after that one commit. Its audit record rides in the same entry, as a deposit.
A command is made and encoded on the thread that read it. A leader starts its next entry when the last has committed or is 1 ms old, with all the requests that came meanwhile, and has up to three under way.
One follower gets each entry at once and the other a few at a time, and they change places if the first one stalls.

A server in another region talks straight to the home shard, or through the third region if that link is down. Each request carries the sender's mark
index, and a shard that cannot catch up to it within 1 s decides nothing.

While a device's region is down, another region's shard stands in for it, under login names that say so.

A device's home shard follows from its name, its region, and the shards that have been added to that region.

## The feed

The directory numbers its changes 1, 2, 3 and so on. Each is a **delta**, and the state after it is
an immutable **view**. Witnesses, other shards and servers hold a **mirror** that only ever moves
from one real view to a later one, so an index says exactly which marks a process has. A follower
gets deltas if the last 8 MiB of them reach back far enough, and otherwise an **image** of a whole
view, in parts, which takes effect when the last part is in. A long catch-up fetches six pages at a time, and commits up to twelve together.

Each view also has a **chain**, a hash of all the deltas that led to it. A mirror takes no deltas from a source whose chain differs from its
own, and gets no lease from one, so marks that have diverged are refused and not served, in a later cut too.
A round confirms only if it could compare chains with one member of its majority, or with two once a round has cast doubt on the marks. A member whose last entry is later than another's, at a lower index, casts such doubt. An image has none to compare, so outside a cut a witness takes one only once two directory members have reached its index, or the leader says that a majority has.
A region that has diverged decides nothing for other regions' servers, and offers its marks to nobody.
A server or a further shard takes its image from any member of the witness that answers promptly, and turns to another if that one hangs.

A change of more than about 256 KiB is staged in chunks that have no effect, with other changes passing
between them. One small delta switches it on. A stalled one is dropped after two minutes.

## Marks go ahead of bulk edits

From feature level 5, a witness that is still behind after 200 ms also fetches a **notice** of each missing delta, if the notices are much smaller. A notice has all that the delta may take away: its marks, its edits of principals,
roles, grants and device groups, and the names of the devices that it moves or removes. The witness commits the notices, passes them to its servers, and renews leases as if it had the deltas.
Servers enforce them beside their views, and give a shard the marks about a line when they read it. So only the devices that are new or moved wait for the rest of the catch-up.
Shards still offer names by their views, so a new login under a name that a notice retires ends with it, as one from the cut does.

Each directory member keeps its last 16 MiB of notices in memory. None reach back past an edit of a platform, a drain, a new era or the commit of a feature level.

## Rounds and leases

| What | When | Result |
|---|---|---|
| The witness asks all three directory members for their index | Every 250 ms; the local member also tells it of each change at once. What that member still lacks after 100 ms is fetched from another | With two answers, and all that they name committed, a **confirmation**, and leases until 1.7 s after the round was sent |
| The witness also has each member ask the other two | In each round after one with fewer than two direct answers | An answer that comes through another member counts too. So a region that can save a change through a follower is `current` |
| Three rounds in a row have no second answer in 500 ms, though a member of the witness answered within 250 ms | | The region is `cut`. Each further miss renews leases by 1.7 s, and from the tenth by 6 s |
| The witness also asks the other regions' witnesses, and directory members below their floors | In each round after one that a directory member has not answered | It takes any marks that they have, but only a majority confirms. Leases run for at most 6 s after it learns of marks that it lacks |
| A server polls the witness | Always. The witness holds the poll until it has news | The reply names the witness's index, and gives a lease that counts from the poll's send and holds once the server has that index. It waits for a commit only if the server has just started, or the region is cut |
| The newest confirmation is older than the **ceiling** | After 4 h | The region is `stale`, and refuses until a round confirms again |

A store's leader that hears nothing from a member of another group for 300 ms asks through its followers too. If only they get an answer, its calls go through one of them until the direct way works again.
So one machine's lost route cuts off no region, and holds back no shard. This needs feature level 4.

From feature level 5, the reply to a poll also says whether the witness has the server's own report, and how old its oldest deposit is.
So an idle server sends neither a report nor a question about deposits, and sleeps between replies.

A request is decided wholly under the view that comes with the lease: its key, its user's rights and its reply's attributes. A server with no lease holds stop records too, for up to 30 s.

A server with no lease is `unsure`. It holds a request for up to 1.5 s, then refuses it. A command waits for 1.75 s if the leader, or
a majority, of the shard that it needs has lately answered. The round trip between regions must stay under 400 ms.
Behind one of over 900 ms a server may fail to save a change, so the region reports `cut` and serves as a cut region does. It still takes the marks that reach it.

## Why a region sometimes refuses

| Limit | Why no design avoids it |
|---|---|
| A server refuses without a majority of its witness, whatever its snapshots hold | A server whose snapshots were replayed is in the same state as one whose snapshots are current, so only another process can tell it which. And a running server that hears nobody cannot tell a cut of its region, where P7 wants a permit, from a cut of itself alone, where P6 wants a denial in 2 s |
| A cut region serves only its own devices, and takes no token that was minted outside during the cut | If both sides of a cut could spend one token, each would have to do so without hearing from the other, and it would work twice. So each token has one shard, which is at the device's home unless a client asked for a stand-in |
| If marks or their notices take over 6 s to fetch, commands are denied until they are in | The region knows that marks exist which it lacks, and any of them may revoke any shell. P6 wants that shell denied within 10 s of the heal. If the link or the disks cannot bring the marks in that time, only denying all is sure to do so. The rest of the 10 s is for noticing the heal |

## Marks

A mark on a principal or device kills what it had before the mark's index. A mark on a sign-in or a
token kills that one, and a revoked key is dead for good. Removing a principal (with its keys), device or key,
changing a password or code secret, and changing a device's region or platform each revoke it too.

A mark is dropped once the ceiling and the lifetimes of a sign-in, a token and a login have all
passed since it (24 h by default). The **horizon** then moves past it, and any credential from
before the horizon is refused. Locks and revoked keys are never dropped.

A local lock is no mark. It lives in a witness's log, and reaches that region's servers with their leases, each of which ends within 6 s of a commit by the leader that gave it.
A server drops it only when its own mirror has the mark that names it: a lock if it was saved, and a revocation if it was lifted.
If the horizon has dropped that mark, it goes by the witness's list. The region's other shards commit the list too, and every shard refuses by it.

## A server's start

1. It waits for its **turn**. A machine runs one start for each CPU, and the next begins when one opens its ports or has waited 1 s for its witness in vain. A server gives up on a turn whose holder shows no life for 10 s, and on waiting after a minute.
   Turns are abstract Unix sockets named `latchkey-start-CPU`, so servers share them if they share a network namespace.
   It then restores its snapshots, and dials its witness meanwhile. Its ports stay closed until the last step, so that clients and devices go straight on to another server.
2. It catches up with its witness, and gets a lease. After 1 s with no progress it begins the part of the next step that needs no store.
   It goes on without a lease, so that it can at least refuse, after 5 s in which a majority of its witness is down or waiting, or after 30 s with no progress if either of them is only slow.
3. It **warms up** for at most 3 s, by playing 200 TACACS+ sessions to itself over a private loopback port. These reach the region's store, but can open or end no login, and are not audited.
   Then it caches the live ones among the region's newest 16,000 lines, for at most 1.5 s.
4. It opens its device ports, and then its API. With no inventory the device ports could only be silent, so then they wait for one and the API goes first. It reads its old audit files in the background. Mints and new HTTPS connections are let in as fast as commands leave room for them.

The JVM's optimizing compiler runs at the lowest priority in a server, so it takes only CPU that requests leave.

## Snapshots

Every `snapshot_interval` a server seals its new deltas into an **increment**. It writes a **base**, which is an image of its whole view, after 100 increments, when they would take longer to replay than a base to load, or when the files have a gap.
A base that only shortens the replay waits for 0 to 8 more intervals, which each server draws for itself. Any base waits for up to 10 intervals while the server is short of CPU.

From feature level 5 an image holds accounts and devices in buckets that can be searched as they are. A server decodes a record when it is first asked about it, and copies unchanged buckets into its next base.
Revoked sign-ins and tokens are packed too: a million marks on tokens take about 25 MB.
Every page's seal is checked at the start. A file that fails is deleted, and the server uses an older one or its witness's image.

## Ports of their own

An IOS port holds one shell at a time, so a revocation does not take the plain name away there.
A login replaces those that were redeemed before its token was minted. An older token may be in a late copy of a request whose shell never opened, so its login shares the port with the newer ones.

Sometimes a login may have taken a port without the shard's knowledge. Any revocation of the user since the known login then ends that too. That is so after:

- a restart that leaves the shard in doubt, an override, or the upgrade to login names;
- a login of that user to the same box over RADIUS;
- an edit that gives the box's address to another record or region.

Just after such an edit, the old record's shard may lag behind both the edit and a revocation. So a shard takes a retired plain name on that box only once the region's other shards have caught up.
While one of them is down, that login fails with `no_store`, and the standing name works.

## Sessions

Starts and stops decide only what is listed and disconnected. A shard reads no times in them.

| Event | Effect on the line's sessions |
|---|---|
| A login | Adds one that awaits its start |
| A start | Goes to a session that awaits one. If there is none, it adds a session, which may be that of any of the line's logins |
| A stop | Ends the session with its task id, or else one that awaits its start |
| A request on a line with no session | Adds one that awaits its start |
| A copy of one of the line's last 64 records | None |

A login is listed until its line has no session left. A RADIUS record that repeats its Class names its login, which then leaves the list by itself.
A second Class says whose the login was, so a start lists it again even after the shard has forgotten it.

An admin's close takes logins off the list. On an unasked line, those that are not revoked are only **set aside**: a later mark or local lock lists them again, as does the device's removal.
They are then sent a Disconnect-Request, unless that could end a good session. Their line is kept like an expired one, but leaves no note unless a mark has hit it.

A lost start can hide a session: a login, a start and a stop are also what one finished session sends. Limits has the cases.

## Memory

A shard keeps every line that has a session and an unexpired login. One sign-in's logins on a shared line are one row.
It keeps three other kinds of thing, each up to the setting `remembered_shells`, and drops the oldest first.

| What is dropped | What that costs |
|---|---|
| A line whose sessions have all stopped | A further session of its connection is denied. At 1,000 new lines a second, the default keeps them for 4 minutes |
| A line that has expired without a stop | It leaves a listed note of its user and device, unless its name is tagged and its shells must ask |
| A note | It becomes a note for the whole device |

Expired lines that a Disconnect-Request can reach have a budget of their own. It is at least 1,000, as is that of notes.
A line is dropped whole, and never within a token's lifetime of its last login. Notes stay until a close.
Past 64 rows on a line, those that give no rights become one row with no token. Past 1,024, the oldest does even if it is live.
A shard that still runs short of memory throttles mints. Performance gives the sizes.
