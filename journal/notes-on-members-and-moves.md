# Notes on members, restores and moves

This detail and reasoning stood in the manual until it was [rewritten for newcomers](a-manual-by-reader.md). It describes release 0.5.0.

## The floor

A member cannot see from its own disk that the disk is old, and two of three is no majority if one
of the two has forgotten something. So at every start a member first finds a **floor**: a term, and
a position in the log that covers all it may have promised. It votes for no log below its floor, and
does not stand for election or answer until its own log reaches it.

The floor comes from the first of these that can be had:

1. **Its promise record.** Each write is synced, then noted in the record, and only then
   acknowledged. A store member keeps the record in its run directory, which is in memory and so
   outlives a restart but not a reboot. A directory member keeps it in its region's witness, and is
   silent while it cannot reach the witness. A witness forgets that record when two of its own members
   have lost theirs at once, since the whole region may have been restored. If two processes run as one member, the first to write after both have started goes on,
   and the other is silent until it restarts, to its peers and to witnesses alike. Its log and `latchkey status` say so.
2. **Both other members**, which answer even while they look for their own floors. At least two of
   the three must still have their data, so empty disks never become a new group. A new group has no
   records yet, and its first start needs all three members.
3. **An operator's word** that the disk was not restored, which loses nothing.
4. **An operator's override**, which may lose entries.

A floor can name entries that were never committed and that no log holds any more. The member then
asks both peers for their logs, and lowers its floor to the longest.

## A restored region

If every disk of one region goes back to a backup, the directory loses nothing: the region's member votes only once it has heard from both
of the others, and the leader then refills it.

The region's shards do lose whatever they committed after the backup, and their disks look just as they would after a loss of power.
So from feature level 4, a shard errs toward denial whenever two of its members have rebooted at once:

- **Its unspent tokens are dead**, because any of them may have been spent after the backup. Users mint again. This holds inside a cut too.
- **It asks the directory whether it lost shells.** Each shard tells every directory member twice a second when it last committed an entry, and the members keep those times in memory.

| The directory's members report | The shard |
|---|---|
| A time at which its log now has no entry | Logs `This shard was restored from backups`, allows for lost shells, and is `stale` until a round confirms it |
| A time in the last second of its log before the outage | Goes on with all of its shells. This is a plain loss of power |
| Neither, because they have restarted too, or the region was cut off before it went down | Logs `This shard may have been restored from backups`, and allows for lost shells |

A shard whose backups are from before the commit of level 4 finds that out as it catches up, and then does what it does in a new era. Inside a cut it is still at the earlier level, and can spend a token again.

A shard that starts inside a cut asks at the heal. Until then a witness goes by its own servers and shards, and gives no lease for the first 3 s so that each can be heard.
If any has a later mark, in memory or in a snapshot, or saw an entry that the log lacks, the region is `stale` until a round confirms it. If none does, it serves from its disks.
A backup from the last second before a cut passes for a plain loss of power, so shells that were opened in that cut are then denied, but not listed.

### Why a restore and a loss of power cost the same

In each row, the two histories leave every disk and every surviving process in the same state, and they need different answers. No rule can get both right unless an operator says which it was.
In the last three, all of the region's processes lose their memory.

| Power is lost at time T | A backup is taken at T, and is restored later | Latchkey's choice |
|---|---|---|
| A token is unspent, and some server stops | It is spent just after T, through that server. No directory member need have heard of it, since logins go on without them (P7, P12). A shard cannot list the servers that may have asked | The token is dead. That costs a mint, where the other choice would let a token work twice |
| Two members of a shard lose it, and the third runs on | The third is out of their reach from T on. The two elect a leader, spend a token, and are restored. The third saw only silence from T, as in a loss of power | The token is dead, though the third member has all its data |
| Another region is cut off when this one returns | The third region is out of reach from T on, while this one and the other save a revocation. The other is then cut off, and this one is restored | Its directory member waits for the heal or a vouch. Otherwise it and the third would form a majority that lacks the revocation, against P5 |
| The region returns inside a cut that began after T | A mark reaches the region after T. It is then cut off, and restored with its servers' snapshots | It serves without the mark until the heal. Otherwise a region whose links stay down after a loss of power would refuse, against P7 |
| The region falls silent at T | It is cut off at T, and opens shells before it is restored | It counts no loss. Otherwise every loss of power would list every device as having unknown shells |

An operator knows which history it was. So the runbook rebuilds a region on empty disks and never from backups of them, which avoids the last two rows.

## Elections and bad members

| Group | Heartbeat | Silence before an election | Round trip it tolerates |
|---|---|---|---|
| Store shard | 80 ms | 400 to 550 ms | 100 ms |
| Directory | 100 ms | 1.5 to 2.1 s | 400 ms |

A member stands only if a majority has also lost the leader, so one cut link or one returning member
unseats nobody. A leader that hears from neither follower for the shorter of those times steps down.
In case its own messages still arrive, it then tells a follower to stand at once. If two members ask for each other's
votes at the same moment, the one with the lower id goes first, so that they do not split the vote.

### One bad member

An election replaces only a leader that has fallen silent. A member whose disk has hung, or that gets
hardly any CPU, still sends heartbeats, and so does one that only its clients cannot reach. Latchkey handles
these cases too, so that one bad member denies no good command and holds up a login for at most 2 s.

### A leader that is unwell hands over

Every member watches itself for the troubles in this table. When it finds one, it logs `ID is unwell` with
the reason. It logs `ID is well again` once it has had none for 5 s.

| Trouble | In a store shard | In the directory |
|---|---|---|
| A write to the log is overdue | It has waited for 300 ms | It has waited for 750 ms |
| The process is starved of CPU | It could not run for 65% of the last 0.6 s | The same share of the last 2.25 s |
| Writes to the log are slow | The last four each took 75 ms or more | The last four each took 187 ms or more |
| The process is short of CPU | It could not run for 40% of the last 2 s | The same share of the last 7.5 s |
| Its links are slow | Both peers took 150 ms or more over two of their last three answers | The same, with 562 ms |
| The main loop is stuck | A task has waited for 0.8 s | A task has waited for 3 s |

A write includes the note in the member's promise record. A directory member can therefore be
unwell because its region's witness is slow, and not because of its own disk.

A leader that is unwell asks both followers how they are. It hands the lead to the better one only if both
are sound and are doing at least four times better than it is, and it logs `ID hands the lead to ID, because ...`.
If the members share the trouble, as they do on one busy host, or if a follower is down, an election would not
help, so the leader stays.

A member that has handed over does not stand for election until its trouble has been gone for one election time-out, unless the other two
have gone four election time-outs without choosing a leader. For the next minute, another leader hands over to it only
for the first two troubles in the table. That keeps the lead from going round and round when it is the leader's
own work that makes each member ill.

The group now has no member to spare, so repair or replace the machine that the log names.

### Followers replace a leader that answers late

A leader whose messages lag cannot hand over in time, because its questions and its resignation lag too. So each follower asks its
leader a question four times in each election time-out. If both followers have waited a whole time-out for their answers, while they
answer each other quickly, the one with the longer log stands at once. The other logs `ID asks ID to take the lead`. One follower's slow link
unseats nobody.

A leader that answers everything, but slowly or only in bursts, is replaced in the same way. In a shard, a follower that reaches the other in under 40 ms doubts its leader
once it has spent 400 of the last 700 ms waiting for answers that took over 120 ms. A member that has led in the last 5 s does not judge so strictly, which keeps a busy group from passing the lead round.

A leader whose process has ended is noticed sooner still, because its connections close. Its followers then ask it at once, and one of them
stands as soon as both questions have failed.

### A client that cannot reach the leader goes through a follower

When the leader has been silent for 350 ms, a server asks all three members who leads. If no member
says that it does, the server asks the followers to pass the question on. If the leader answers that way twice, and still
not directly, the server sends its requests through that follower. This takes a little over half a second, and needs no election.
It does the same if its link to the leader lags, so that four questions in a row come back through a follower before one direct question does.
The server logs `cannot reach the leader`, tries the direct way twice a second, and goes back to it as soon as that is about as quick.
Members that ask another group do the same.
From feature level 5, a process that looks for a leader in its own region also leaves a question with each follower, which answers the moment that it leads.

The follower names the process that first made the request, and both it and the leader check the request against that
process's certificate. A leader believes such a name only from a member of its own group.

### One link down between two regions

From feature level 5, the two regions reach each other's stores through the third. A process that hears nothing from a store member of another region for 300 ms
also asks through members of the third region's witness, and goes that way if only their answer comes. It returns to the direct way as soon as that works.
This covers mints, logins, commands, listings, audit searches and calls between shards. The log says `now reaches ID through ID`, and `latchkey status` shows the far region's directory member as `unreachable`.

The member in the middle only copies bytes. The two ends run their own TLS session through it, so it cannot read a call, change one or speak for anybody.
It connects only to members of the cluster, and needs no new port or firewall rule.

From 1 to 3 s after it first becomes `current`, a server keeps two such tunnels ready to each far shard's leader, through different members. Once it finds a link down, it opens them to the other members behind that link too.
A request that is out when the link or its carrier fails takes about 0.4 s and two round trips by way of the third region. That is in time for a command while such a round trip, both legs together, is under 550 ms.
The servers of a region that is not `current` look for no tunnel.
A crowded server keeps tunnels ready only to a member that has answered it five times in 10 s. Its first request to another may time out when a link goes down.

## The link

Live requests, bulk transfers and Raft each have their own connection to a peer. A connection that
has been silent for a second, with a call timed out on it, is replaced, and a peer that does not
answer is dialled afresh each second, and by a member four times a second while no attempt connects. A server dials afresh only while a call waits,
and ever more seldom, down to every 8 s, while its attempts connect and get no answer. A message is at most 32 MiB. A connection has at most 16,384
calls open and 64 MiB waiting; further calls fail at once.

## Restoring from an earlier era

After an earlier restore or override, the newest state is that of the newest era. A source from an earlier era may know of changes
that were lost then. The restore takes what it denies, as from a region that was cut off, and lists each step. So if you find more
folders after a restore, you can restore again with them. Records that were changed since may be locked or removed too, so try `--dry-run` first.
The last 10 s of an overridden disk may never have been committed, so other changes may have the same numbers. From feature level 5 an override notes which requests and views it kept from then, and only the others count as lost.
After an override at an earlier level they all do, and so does an enrolment or a saved local lock at any level: its subject is locked, and the report names it.
Below feature level 4 the state does not say what was lost, and every difference from such a source counts.

## A restore and a region that was cut off

A region that the restore could not reach goes on serving as in any cut, and it may know of later changes than the restore did.
So its witness takes nothing from the new era until the directory has saved what the region denies. Its own servers enforce those denials throughout, and the other regions do from the heal on.
The restored directory may still take a password that the region knows to be replaced. So until the heal, the region answers `no_lease` to a new sign-in of an engineer on whom it has a mark, or whose password it has otherwise.
It mints for no sign-in from after the restore, since the token would die at the heal. A job signs in at that region instead.

| Only that region knows of | The directory then |
|---|---|
| A lock, or a revoked key | Saves it |
| A principal or a grant that was removed | Removes it |
| A principal with other groups, rights, password or code secret | Locks it |
| A device that was removed, renamed or moved | Locks it |
| A grant that differs, or whose role does | Removes the grant |
| From feature level 4, a device that differs in any way, or whose platform does | Locks it. A lost `reseal` makes every device differ |
| A new record, or an unlock | Takes nothing. Apply it again. From feature level 5, `latchkey audit --event restore` names each lock that is back |
| From feature level 4, an admin, or its new key or password, where the rows above would leave no admin who can sign in | Takes the region's admins as the region has them, but for those that were locked, changed or removed since the restore. A job keeps its own keys if any still works, and is not made an admin if the region lacks one of those. One whose last key was revoked, locked or taken away since is not taken. None is taken from a region that lacks a change which the restore found in the audit log. If a region that comes back later knows one otherwise, it is locked or taken again |

A principal, device or grant that you have meanwhile applied as the region has it is left alone, so apply your files soon after a restore.
`latchkey audit --event restore` lists each of these steps.

## Growing

Each shard ends with an equal share of the region's devices. A device moves only to a new shard, and only once. From one shard to
two, half of them move, and from three to four, a quarter.

| | |
|---|---|
| Logins and sessions | They move whole. Open shells keep their rights, and nobody's login name changes |
| Unspent tokens | They move too. A token spells out the shard that minted it, so that shard passes its requests on until they can no longer be resent |
| Receipts | They stay, and answer resends as before |
| The ids of recent accounting records | They move with their lines, so a record that is resent across the move counts once |
| Audit records | They stay. New ones are spread over all of the region's members |

A listing of logins that is taken during a move may show a login twice. A close that a move overtakes is a conflict, so list and close again.
In a region that has grown, a listing takes a page for each added shard, so always follow `next`.

### How it works

Devices move in **steps** of about 50, from one old shard to one new one. The directory's view says how many steps have begun, so
every process works out a device's home from its own mirror.

1. The new shard's leader asks the directory to begin a step.
2. The old shard takes that change into its log. In the same entry it stops deciding for those devices, and packs their state in **parcels**.
3. The new shard fetches the parcels and commits them. Requests for the devices wait there until the last is in.
4. The new shard tells the directory, which begins the next step. The old shard then drops the parcels.

All that matters is in the three logs, so a new leader on either side starts the step again. A step that has begun needs nothing outside its region.

A shard that was restored from backups may have sent too little, or may serve devices again that have left it.
So the new shard asks its senders about losses once a second, and allows for each.
It ends its own unspent tokens only if the sender may have sent a spent one, as after an override. A loss of power costs it none.
A new shard that finds that it lacks a step which the directory calls done has lost state itself, and allows for that.

A record for a whole network is one device, so all of its boxes wait for its step, however many lines they have.

## Draining

Devices move in steps, as in a growth, and the directory's view says how many have begun. The receiving shard begins a step only once its sender has just answered.
Requests for a step's devices wait for about two round trips between the regions.

With `--lost` there is no hand-over, so two regions may serve one device for a while. No token works twice, because a token is spent only by the shard that holds it.
No revoked shell gets another's rights, because names are retired by the directory alone. That is why an IOS port cannot vouch for its shell meanwhile.
