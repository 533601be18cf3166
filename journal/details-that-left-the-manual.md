# Details that left the manual

The manual was shortened twice for 0.7.0. The sections named "From ..." are passages as they stood before the second cut. All these parts describe inner workings or rare cases that a contributor may need, and an operator seldom does. They are as they stood in 0.7.0, and are not kept up to date.

## Spare names

While one sign-in has the standing name on a device, a mint offers another sign-in a **spare** standing name, such as `_alice.3fh8c2nw`. Each then has a line of its own, so one's logout or expiry ends its shells and no others.
A sign-in has a name for as long as it has an unspent token, a live login or a listed shell under it. There are 32 spare names, which work with all of the principal's tokens and are retired together. If all are taken, a mint offers the one that was used longest ago.

## Edits of a device's record

| Change | Effect |
|---|---|
| The device gets a new address | Its shells keep working. On IOS they may end if another record had that address within about a day |
| Its record grows to a network, or shrinks to one box | The shells of each box that it still covers keep working |
| It is renamed or removed, or gets another region or platform | Its logins end, as in a logout |
| A record takes an address at which plain names are retired | They stay retired until you close the new record |
| The same, after the old device was closed | Plain names work. Tagged standing names change, which ends the shells under them |
| Another record takes the address of a locked device, even a removed one | That record gets the locks too, under the same numbers, and `apply` says so. A rename leaves none on the old name, unless that has left a locked address vacant |
| The same, where that record is a wider network that is not locked | The change is refused |
| A box returns to its network's record after its own was revoked | Its shells from before stay denied. The network's sign-ins get new names, and its other boxes keep the shells under the old ones |
| The device is revoked or locked | Standing names are also retired at its former addresses. The command lists the records to close |

On IOS, Latchkey trusts a port only if it has seen every login there. That is in doubt in these cases:

- For about a day after a device changes region or its region is [declared lost](../docs/draining.md#a-lost-region), a retired plain name does not work there, and tokens come with the standing name.
- A retired plain name does not work at an address that the device took after the token was minted.
- Any revocation of a principal's credentials ends its plain-name shell if the address passed to another record within about a day, the store may have lost data, or the user has also logged in over RADIUS. In the last two cases, [earlier revocations](../docs/internals/shells.md#ports-of-their-own) do not count.
- After its mint, the device took an address that another record had within about a day. A plain-name shell is then denied if its user had a login on the same port of that record, or if that record's shard cannot say: it is out of reach or has lost data, the user's or that record's names have been closed, or a region has been drained. A shell under a tagged standing name ends.

"About a day" is the sum of `staleness_ceiling`, `sign_in_lifetime`, `token_lifetime` and `login_lifetime`.

## Disconnect-Requests

Requests start about 1 s after the region learns of a revocation, a local lock or the device's removal, or 8 s if a server has just failed. A region sends 50 a second, to each of a device's addresses in turn.
A request has Message-Authenticator, User-Name in lower case, NAS-Port or NAS-Port-Id, Event-Timestamp, NAS-IP-Address or NAS-IPv6-Address, and Acct-Session-Id if that is known.

After a Disconnect-NAK, Latchkey tries without the address, and then, unless the line may have a good login, without the session id.
If that fails, or there is no answer in 7 s, the login stays `unstoppable` and an [alert](../docs/monitoring.md) fires. Retries start after 5 s, and slow to every 5 minutes after silence, or every hour after a NAK.
A NAK with Error-Cause 502, 504, 505 or 506 counts as silence.

- A request without a session id also ends the user's good shells on the same NAS-Port. Beside a good login, it is sent only for a revoked login whose id is unknown, and only until the device has answered one. If the shard knows of no answer, and the good login came after the mark, the sender first looks for one in the audit log, for up to 2 s.
- A revoked login that seems to have stopped gets one request, unless a good login shares its port.
- A row with no token gets a request only for sessions that are known to be revoked. One with the protocol `any` gets it once the user has no good login there, and one for `*` gets none.
- After a device is renamed or moved, revoking one credential reaches only sessions whose id is known.
- If another record takes a device's old address, both addresses get the request. The one without the shell answers NAK until you close its line.
- Latchkey keeps a removed device's secret for these requests, until another record takes its name or address.

## The shipped platforms' replies

| Name | Devices | Known | Line | Reply to a TACACS+ exec request | In a RADIUS Access-Accept |
|---|---|---|---|---|---|
| `ios` | IOS, IOS-XE | observed | own_port | `priv-lvl=N`, `timeout=MINUTES` | Cisco-AVPair `shell:priv-lvl=N` |
| `iosxr` | IOS XR | documented | shared | `priv-lvl=N` | Cisco-AVPair `shell:priv-lvl=N` |
| `nxos` | NX-OS | observed | shared | `shell:roles*network-admin` at 15, else `network-operator` | The same, as a Cisco-AVPair |
| `eos` | Arista EOS | observed | shared | `priv-lvl=N` | Arista-AVPair `shell:priv-lvl=N` |
| `junos` | Junos | observed | unasked | `local-user-name=ROLE`, and [patterns](../docs/devices.md#junos) | The same, as Juniper attributes |
| `linux` | Linux, SONiC | observed | shared | `priv-lvl=N` | Management-Privilege-Level |
| `linux-radius` | A stock `sshd` with `pam_radius_auth` | observed | unasked | `priv-lvl=N` | Management-Privilege-Level |
| `sros` | Nokia SR OS | documented | shared | `priv-lvl=N`, which the device maps to a profile | Timetra-Access `console`, Timetra-Profile ROLE |
| `vrp` | Huawei VRP | recalled | shared | `priv-lvl=N` | Huawei-Exec-Privilege |
| `asa` | Cisco ASA | documented | shared | `priv-lvl=N`, which needs `auto-enable` | ASA-Privilege-Level |
| `aoscx` | Aruba AOS-CX | documented | shared | `priv-lvl=15` at 15, else `priv-lvl=1` | Aruba-Admin-Role `administrators` at 15, else `operators` |
| `fortios` | FortiOS | recalled | unasked | `admin_prof=ROLE` | Fortinet-Access-Profile ROLE |
| `panos` | PAN-OS | recalled | unasked | `PaloAlto-Admin-Role=ROLE` | PaloAlto-Admin-Role ROLE |
| `bigip` | F5 BIG-IP | recalled | unasked | `F5-LTM-User-Info-1=ROLE` | F5-LTM-User-Info-1 ROLE |

## Junos patterns

| Rules | On Junos |
|---|---|
| A permit that no earlier deny touches | It is allowed, with filters such as `match` and `display`, but not `save` |
| A permit after a deny that it overlaps | Sent exactly if it is plain words, with or without `.*` at the end. The template's class must allow it too |
| A deny that names a bar, such as `show configuration \\| display .*` | Any filters may come between its parts. A later permit of that bare command is sent with no filters |
| Such permits in two of a user's roles | Only the higher role's are sent. A lower role also never adds `configure`. When a role or grant changes, `apply` names a command that such a user loses |
| Denies, then a permit of `.*` | Those are denied, and the template's class decides the rest |
| Any deny, or no permit of `.*` | NETCONF and `junoscript` are denied too, unless a rule permits them by name |
| A deny such as `set system login( .*)?` | That part of the configuration can be neither changed nor seen |
| A role that may `configure`, `edit` or use NETCONF, with permits such as `(set\|delete) interfaces .*` | Only those parts can be changed and seen. Junos cannot allow `set` without `delete` |
| A role that may use NETCONF, but not `configure`, and permits no statement and no `show configuration` | The configuration can be neither changed nor seen, unless another of the user's roles may show it |
| The same, with a permit of `show configuration` or of a part of it | `apply` refuses the role, since Junos protects only what it hides. A user who has those rights from a stored role, or from two roles, gets no NETCONF. To read by NETCONF, permit `(set\|delete) .*`, and give that role's template a class without `configure` |
| Syntax that POSIX lacks, such as `\b`, or more than about 750 characters of permits or of denies | A permit is left out, and a deny is widened |
| Rules whose groups of alternatives make thousands of combinations in all | The rules from there on are left out |

## Departures from the standards

| Standard | Asks | Latchkey |
|---|---|---|
| RFC 8907 §3.6, §4.5 | ERROR for a wrong key or an unknown version | FAIL for an authorization, since on ERROR a device may run the command |
| RFC 8907 §3.7 | User names that keep their case | Folds ASCII case, so that no spelling escapes a revocation |
| RFC 8907 §4.1 | A setting for the largest packet | Fixed at the size that it recommends |
| RFC 8907 §4.5 | A body exactly as long as its fields | Zeros after the fields are ignored, since some devices send them |
| RFC 8907 §5.4.2.1 | Data in an ASCII START is ignored | For `iosxr` it is the password |
| RFC 8907 §10.5.3 | A mode that takes only CHAP | No CHAP |
| RFC 2865 §3, §5.4 | The source address picks the secret | From a listed balancer, NAS-IP-Address does |
| RFC 5080 §2.2.2 | A cache of replies | Any server builds the reply to a resend from the store's receipt |
| RFC 5176 §3 | Acct-Session-Id in a Disconnect-Request | [Sends it](../docs/logins.md#radius-disconnect) only if the start record repeated the login's Class |

## A device that gains an upstream

Old passwords work at once, but the device's shard is asked about each login and command under a principal's name. While an ended token's shell is listed on a shared line, that line refuses the old password too, as `barred`. End the shell, or [close the line](../docs/logins.md#closing-lines).
That shell stays listed while any session on its line is open. A token's RADIUS shell names no line, so once its login has ended, it bars all of its user's lines while it is listed. On IOS it spares the ports that an old password has logged in on.

A token's connection can stay open with no session. So on a shared line that a token has used under the plain name, nothing is passed on until an old password logs in there, or you close the device after that login has expired. Past 32 such lines, that holds for every principal's lines on the device.
A login by SSH key shows Latchkey no password, so its user needs the close. Until then the shard remembers the last 256 lines that old passwords have logged in on, and up to 1,024 with a listed shell.

In these cases the shard may not know every such shell, so no plain name is passed on until you close the device:

- Its box has had another record, platform, region or prefix, or gets one before the device's first close. A change from one single address to another does not count.
- Its shard has [lost state](../docs/internals/shells.md#lost-state) from before the switch, or its region was [declared lost](../docs/draining.md#a-lost-region).

## An upstream from before 0.6.0

The [upgrade](../docs/upgrading.md) treats each device that has an upstream as if it had just been given it. So from then on, its principals' old passwords need its shard on shared lines.
On IOS a login works while the shard is down, and so do that shell's commands at the same server. The shard never hears of that login, so the shell may have to log in again if it turns to another server, its server restarts, or its device's record is edited. That does not hold in a region that was ever declared lost.
The commit retires no name. In the two cases above, a principal's open shells are denied, and an old password's next login works. A connection whose token's login expired before the commit, with no session open, is left to the upstream.

## A member's files

| File in the data directory | Holds |
|---|---|
| `standing` | The member's identity, term and vote |
| `NNN.log` | About 8 MiB of the log, from index NNN |
| `snapshot` | The state at one position. Allow four times its size on disk, and at least 100 MiB |
| `lock` | Nothing. It keeps a second process out |
| `vouch`, `vouch-answer`, `restored`, `*.draft` | Temporary data |

Every file is checked at the start. An unfinished last write is dropped, and any other damage stops the member.

## When a member is unwell

A member logs `ID is unwell` for any of these troubles, and `ID is well again` after 5 s without one.

| Trouble | In a shard | In the directory |
|---|---|---|
| A write is overdue by | 300 ms | 750 ms |
| Four writes in a row each take | 75 ms | 187 ms |
| It gets no CPU for | 65% of 0.6 s, or 40% of 2 s | 65% of 2.25 s, or 40% of 7.5 s |
| Both peers' answers take | 150 ms | 562 ms |
| Its main loop is stuck for | 0.8 s | 3 s |

A directory member's writes include its promise record, so a slow witness can make it unwell.
An unwell leader hands over only if both followers are doing at least four times better.

A member that has just restarted may be elected before it has replayed its log. It then hands over to any follower that has.

## Links between processes

- Between processes, a message is at most 32 MiB. A connection has at most 16,384 open calls and 64 MiB waiting, and further calls fail.

## From "Architecture"

A server caches a live line until its login expires, or for 5 s if it is another region's. A mark on its user or device, or the device's move or removal, voids the entry. Neither a missing login nor a command's ruling is ever cached. Compiled policy takes at most a sixteenth of the heap.

A shard that is over 8 MiB behind downloads an **image** of a whole view. A server takes that, and any change of over 8 KiB, as a [patch](../docs/internals/architecture.md#snapshots). A change over about 256 KiB is staged in chunks, and takes effect at once.

A witness that stays behind for 200 ms also fetches a **notice** of each missing delta, which holds only what the delta may take away. Servers enforce notices at once. Only devices whose addresses or regions change wait for the rest, as do new tokens for a revoked device or a retired name.

Notices reach back 16 MiB, but not past a restore, an override or an upgrade.

A witness that is too slow even for notices gets an **outline**, which replaces each long list by a doubt. From the changes' deadline, the region refuses what is in doubt until it has the details.

| The missing changes | What is in doubt |
|---|---|
| End over 200 sign-ins and tokens | The principals that have most of those |
| Take a group or a secret from over 100 devices | That group's devices, if a grant names it, or those that lose a secret |
| Bring anybody under `deny_always` | Those principals or devices |
| Move, remove or take a secret from over 2,000 of a region's devices | All its devices |

They last 6 s, or 1.7 s while a directory member is answering a handshake

A cut that follows a stall lifts no mark. When a witness's rounds stop, the directory sends its members the changes unasked: 32 KiB of deltas or notices, as much of outlines, and then only the index. The region's servers also fetch changes and keep them for the witness, from 4 s after a start, or within 18 s in a [crowd](../docs/configuration.md#many-servers-on-one-host).

A bulk writer cannot outrun the servers: a batch of 500 or more marks waits up to 3 s while they lack 15,000 earlier ones.
In a region of over four servers, two **watch** each shard. They recover its overdue audit records, and report its members' metrics.

A large change takes seconds to fetch and build. Servers and shard leaders build it on another thread, and servers fetch from the witness's followers, so its leader only renews leases.
From feature level 7, each renewal lists the **losses** of the changes that the server lacks: hashes of the names that may have lost access. The server enforces those, and has its lease at once.

| The changes that are not built yet | Meanwhile |
|---|---|
| Mark a principal, a credential or a device | The shard judges their commands, logins and mints. Their other requests wait, once the change is due |
| Take something from a role, grant, principal or device | The requests that they affect wait, once the change is due |
| Only give something | The server goes on |
| Change a platform or upstream, close names, or belong to an upgrade, growth, drain or restore | The lease waits, as does a server's first |

A change is **due** when the last lease from before it ends. The server's status then says `unsure`, though `/readyz` and its metrics go by its lease.

If only two members start and their clocks differ by over 1 s, they take the one that agrees with another group and is under 5 s behind the log. Until that or the third member settles it, the group serves nothing.

1. It waits up to a minute for its turn, since a machine runs one start for each CPU. It opens its [snapshots](../docs/internals/architecture.md#snapshots) and deletes damaged ones. In a crowd it first links a neighbour's newer base.
2. It catches up and gets a lease. So that it can at least refuse, it goes on without one after 5 s if its witness is down, or after 30 s with no progress.
3. It plays sessions to itself for up to 3 s, and caches recent lines for up to 1.5 s. In a crowd, the sessions are shorter.
4. It opens its API, and its device ports if there is an inventory. Then it reads its old audit files and the rest of its snapshot, in a crowd after waiting up to 10 s for other starts.

A view's tables are hashed into buckets of sorted bytes, and a record is decoded when it is first used. A **patch** holds each bucket's changes between two views, so applying it only merges bytes. A witness member makes each patch once for all servers, with the cached lines that it voids.

Every `snapshot_interval`, a server writes the patch since its last snapshot as an encrypted **increment**, and now and then a whole **base**.
A patch fits only the index and chain that it continues. Each file ends with a sealed list of its pages' tags, so no page can be dropped, moved or swapped. Pages are decrypted on first use, and a server that finds one overwritten deletes the file and stops.

## From "Overload"

Each server and shard leader measures how long requests wait in its queues. This is its **backlog**. Most backlogs pass, so mints are let in until it reaches 700 ms, or is rising fast toward that.
A principal that sends over a third of a server's mints is held back once that server's own backlog is 400 ms, or as soon as anybody else waits. A flood of over three times the usual rate is held back from 250 ms.

Once it refuses mints, a server takes its present load as its capacity. It then admits only the mints that fit beside its open sessions, at a backlog of about 250 ms.
Each server still allows 20 mints, 5 handshakes and 2 password checks a second. After a long overload the limit stays for about 50 s.

A leader that is behind takes revocations first, then logins and records, and mints last.
Processes share their backlogs through the witness. Once late servers answer a quarter of a region's commands, the whole region holds back mints, even if other machines are idle.

after 1.5 s, or 0.5 s at another region's shard. Once most are refused, or refusals have lasted 3 s, they wait only 50 ms

Some denials need no shard, and leave at once: a command that the user's roles forbid, and any command under a tagged name whose login the server knows to be revoked.

Time that a server stands still does not count toward the 1.8 s, but it does count toward the device's time-out. The one exception is a command that nothing known speaks against. The server may first run for 0.1 s, to get a lease and ask.
After a stop that has outlasted its lease, it reads no device's request until it has a new one, or for 75 ms.
A server that runs only in bursts denies in the last burst that it expects before the time-out. It can still be too late if a stop outlasts the device, or a garbage collection takes several bursts.

The kernel dates only the newest packet on a connection. After a pause, an older command on a held connection counts from the start of the pause, unless the server has read that connection since. If its device may give up at any moment, it is denied once the server has run for 0.1 s.

A command or login is dropped if it has waited 3 s and its device has closed the connection. An accounting record is still kept.

Many devices keep to one server until it fails, so after an outage they gather on the first to return. That server can send a device on by closing the connection of an accounting record without a reply.
The device then moves to its next server, and the record appears twice in the audit log. A server does this in two cases:

- For five minutes after its start, while it permits over 500 commands a second and a quarter more than its region's mean.
- While it is a second behind under a light load, and most of the region's other servers are healthy. It then moves up to 50 devices a second.

Only a TACACS+ device with [`no_fallback: true`](../docs/devices.md#when-one-server-cannot-decide) that does not keep one connection is sent on, at most once in five minutes.
Spread other devices with a [load balancer](../docs/devices.md#load-balancers), or by the order of servers in their configuration.

With under a twelfth of a CPU, a server may deny a command only after its device has given up and run it. So from feature level 7, such a server closes its TACACS+ port and its devices' connections
within about two seconds, if most of the region's other servers are healthy. Devices then ask their next server at once, so **list at least two servers on each device**. A server cannot see those lists, and a device that has no other uses its fallback for every command meanwhile.

Meanwhile `/readyz` answers 503, and the server's log says why. RADIUS and the API stay open. The port opens again within a second or two once the server gets more CPU or the others are no longer healthy,
and after 20 s without news of them. Servers in a [crowd](../docs/configuration.md#many-servers-on-one-host) never close their ports.

P14 fails, or more than the heaviest sender is refused, in these conditions. The [journal](overload-runs-and-constants.md) has the seeds and full results.

| Condition | Result |
|---|---|
| A new server has no CPU to spare | For a few seconds it may answer late or deny good commands |
| Store members have no CPU to spare | Servers can lose their leases for a moment, and deny commands |
| Hundreds of servers have a third of a core each, at peak load | They [deny good commands or leave them unanswered](../docs/performance.md) |
| 300 servers on one 32-CPU machine restart in a cut, at a tenth of the peak | The drill **fails**. Some servers take over a minute to open their ports, and 153 of 1.3 million good commands were denied (commit 0c7f165b) |
| Load steps from idle to 1.5 times the peak on 32 CPUs, half from one job | Commands are right and in time, but other senders' mints are refused too, and some time out |
| At the peak on 32 CPUs, a region loses one of its two servers | The other may fall behind. The region then refuses most mints for about 15 s, and the returning server for longest |

Alone on 32 CPUs at the peak, **`retransmit-storm.json` [fails](the-storms-on-one-machine.md)**. Its two runs on a quiet host refused 12,787 and 7,715 mints, and denied nine and two good commands just after a pause (commits 99ff6597 and 334dbf64). The server that takes over its neighbour's devices gets too little of that machine.
`peak-in-one-region.json` passed one run at commit 42060239. `heal-flood.json` and `half-failures.json` have not run since [they passed](bugs/k138-the-storms-at-level-6.md) at a04ce9b5 and 0dae4d8d.

P14 held in one run of `latchkey drill bench/overload.json --scale 0.7`, in which two servers share one CPU (commit 0c7f165b, 8 virtual CPUs). No mint timed out. It has [failed on a host that withheld CPU](bugs/k137-a-throttle-that-estimates-nothing.md#the-second-version).

### A restart storm

This [drill](../docs/internals/drills.md#the-storms) cuts off a region at peak load with a million marks, and restarts both of its servers twice. Its [latest run](bugs/k138-the-storms-at-level-6.md), on 32 virtual CPUs, passed (commit 0dae4d8d).

No revoked shell was permitted, and no mint was refused without a fault to explain it. Only 88.9% of sessions completed, which **misses** the target of 95%. Closed ports alone limit this workload to about 93%.

## From "What the checkers excuse"

### A change takes time to arrive

| Accepted | Where |
|---|---|
| A permit until P6's deadline | S `Truth.dueIndex`, D `Cluster.deadlineUs`, I `Timeline.deadline` |
| Either answer for what was issued while a mark on its owner was on its way | S `Revocations.surelyKill`, D `Marks.onOwner`, I `may_have_killed` |
| A refusal from when a mark is sent, or until its unlock arrives | S `mayKill`, `mayLock`, `mayLockLocally`, D `mayApply`, `lockDuty`, I `may_be_blocked` |
| A refusal on a record that has taken a locked box | S `passLocksOn` |
| Emergency access for 10 s after a heal, unless its server is `current`, and its refusal in a cut's first 3 s | S `hasHealed`, D `NightCheck.byItsCut` |
| An unanswered request to extend, as one of the two | S `mayPair`, D `Extensions.mayCover` |
| A denial once a logout is sent, or a dead sign-in's refused logout | D `Login.loggingOut`, `ChangeCheck.dutyOf` |

### A command does not name its login

| Accepted | Where |
|---|---|
| A permit for an ended, unrevoked shell beside a live login on its [line](../docs/internals/shells.md#lines) | S `Lines.mayBeLive`, D `mayHaveLiveLogin`, I `joiners`, `may_borrow_rights` |
| Linux's look-up before a login | D `Need.LINE` |
| A revoked Junos login's exec, beside a live one | S `CommandCheck.isJunos`, D `Line.Kind.UNASKED` |
| A permit for a revoked shell whose plain name an admin has closed. Nothing else excuses a revoked command past P6's deadline | S `isClosedOver` |

### A revocation retires names

| Accepted | Where |
|---|---|
| A refused login or good command under a name that may be retired | S `mayBeOutOfUse`, `mayBeRetired`, D `NamedLines.retiring`, `by`, I `may_end`, `sequences.py` |
| A refused login on a revoked shell's line, or under a name that its mint did not give | S `mayMeetAMissedShell`, D `ignoredName`, I `Call.joins` |
| A refused Linux look-up under a stand-in's ended name | S `NameCheck.mayHaveEnded` |
| Retired names on a record that took a marked device's address | S `earlierHeirsOf` |
| A standing name on IOS after a change of region, or on NX-OS after 16 others, and a spare one on Linux | S `mayShareLines`, `mayOfferTheStandingName`, `mayOfferASpareName` |
| A denial on an IOS port that another login may have [taken unseen](../docs/internals/shells.md#ports-of-their-own) | S `mayLoseItsPort`, `mayBeOnAnothersPort`, D `sharerMayBeRevokedUs`, `doubtFromUs` |

### A token or code works once

| Accepted | Where |
|---|---|
| A refusal if an unanswered request may have spent it | S `rivalsOf`, `maySeemSpent`, D `Cause.SPENT`, I `spent`, `rivals` |
| A refused code after too many that were wrong or undecided | S `SignInCheck.check`, I `_code_sign_in` |
| A resend's first answer again, after a mark or across the ceiling | S `checkDecision`, `isRetry`, I `asked_at`, `_repeats_a_stale_refusal` |
| Another refusal for a resend after 60 s, or for a sign-in's retry after 2 minutes | S `RECEIPT_MS`, `isForgotten`, `RETRY_MS`, D `Times.RECEIPT`, I `RECEIPT_S` |

### Logins end, and so does a cut region's service

| Accepted | Where |
|---|---|
| Either answer within 1 s of an expiry | S `CLOCK_SLACK_MS`, D `CLOCK_SLACK`, I `EXPIRY_SLACK_S` |
| A denial once a login may have expired or logged out | S `earliestEndMs` |
| Any answer after its shell has ended or its device has given up | S `Shell.closedMs` |
| A refusal from just before the ceiling until the region is confirmed again | S and D `mayBeStale`, I `maybe_stale` |

### A shard denies what it has forgotten

| Accepted | Where |
|---|---|
| A denial of a login that its shard may have [dropped or lost](../docs/internals/shells.md#memory) | S `mayBeForgotten`, `mayHaveArrived`, D `keptUntilUs` |
| A listing without such a Junos shell, or one that was closed or taken for another | S `Listings.mayOmit` |
| A refused token from before its shard restarted in doubt | S `Outages.mayDoubt` |
| A denial after a device's removal, or a change of its name, region or platform | S `mayBeMoved`, `Moves.since` |
| A denial, or no decision, after its home was [drained as lost](../docs/draining.md) | S `losesItsHome`, `checkServed`, D `mayPart`, `mayMissItsToken` |
| No decision on an ended token or Junos login that another region may know | S `mayNeedItsHomesWord`, `mayNeedAnotherRegionsWord` |
| A denial of all that is older than a [restored](../docs/backups.md) directory | D `Restores` |

### A local lock follows its box

These are in the simulation's `LocalLockCheck`.

| Accepted | Where |
|---|---|
| A permit under the lock of a name that the box has left | `movedMs` |
| A lock on the box's new name, or in its new region | `followsItsBox`, `checkHeir` |
| A refused lock on a name that no recent record has | `check` |
| A lock that is refused or stays local, behind the horizon | `isBehindTheHorizon` |

### Changes can conflict

| Accepted | Where |
|---|---|
| `conflict` for one attempt, while another is saved | S `Change.isRefused` |
| `conflict` for an edit that was overtaken five times, or that a fault made [late](../docs/api.md#requests-that-arrive-late) | I `overtakings`, `is_excused` |
| `conflict` for a revert while a region's audit log is out of reach | I `_may_lack_the_log` |

### A server is away or isolated

| Accepted | Where |
|---|---|
| Silence, or a broken connection, from a dead, paused or starved server | S `ranThroughout`, D `mayBeAway`, `mayBeOut`, `PowerLosses`, I `Timeline.down` |
| A [denial just after a pause](../docs/overload.md#deadlines) | S `Wakes.mayRepeat`, D `mayHaveHadNoTime` |
| A denial from a server that reaches nobody | D `mayReachNobody`, I `Timeline.isolated` |
| Any failure but a command's, at an isolated server or on a slow disk | D `mayBeImpaired` |
| ERROR in place of an excused denial, to a `no_fallback` device | D `hasNoFallback` |
| Silence toward an unknown box | S `UNKNOWN_BOX` |

### A shard has no leader or no majority

| Accepted | Where |
|---|---|
| Any failure but a command's, for the 2 s of P12 | D `mayMeetHandOver`, I `held_up` |
| A failure in an election, beside a second fault | S `Judge.served`, I `_store_outage` |
| A failure while a shard lacks two members, and for 5 or 10 s after | D `storeMayBeDown`, I `_no_quorum` |

### The directory or another region is out of reach

| Accepted | Where |
|---|---|
| A failed code sign-in or change, until 10 s after such a fault | S `servedInPeace`, D `directoryMayStall`, I `_directory_outage`, `lag` |
| A failure for a device whose home is across a cut, or lags | D `mayMissHome`, I `Timeline.outage` |
| A failed mint in a cut, with a newer sign-in from outside | D `mayUseNewerSignIn`, I `_is_ahead_of_its_region` |
| Missing records of a region that the search names as silent | D `AuditCheck.outOfReach` |

### New work gives way in an overload

| Accepted | Where |
|---|---|
| A refused mint or sign-in for 10 s after a server's start, or while [CPUs are full](../docs/internals/checker.md#overload) | D `isRefusalWhileCold`, `isRefusalWhileFull` |
| One broken accounting connection for each `no_fallback` device, as a new server [sends devices on](../docs/overload.md#spreading-devices) | D `HangUps` |

## From "Shells"

Any others stay, since the new one may be a late copy whose shell never opened. A logout of one of them denies the port until a later login is known to have opened. These show that:

- Its start record, or the older login's stop.
- Its answer to a password prompt that followed the older login, if the server decided within 1 s. IOS is always prompted.
- On a device that sends its password unasked, an exec for each login on the port, counted from the oldest. An exec that may be a repeat, or may have waited in a paused server, does not count.

For about a day after a record takes another's address, either box may be there. An older login under the plain name then works only while the former record's shard knows of no login or [note](../docs/internals/shells.md#memory) on that port.
After two changes of a record's prefix, the same goes for an ended shell on that port of any of its boxes.

After these events, a login may have taken a port unseen. A later revocation of the user then ends the known login too, unless it is of a token for another device.

- The shard restarted from disks that may be old, was overridden, or was upgraded from 0.4.0 or earlier.
- The user logged in to the same box over RADIUS.
- The box's address went to another record or region. A login under a retired plain name then fails with `no_store` until the region's other shards have caught up.
- The region was [called lost](../docs/draining.md), within about a day. A token's serial says if it was minted after that. Only the new home can redeem such a token, so its revocation spares other ports.

Revoking a token for another device retires the standing name but spares the login, unless its box may once have had another record.

Otherwise, start and stop records decide only what is listed and disconnected. A login adds a session to its line, as does a request on a line with none. A start record confirms it or adds another. A stop ends the session with its task id, or else an unconfirmed one. Copies of a line's last 64 records are ignored.

A Junos stop names no session, so a stand-in hears of one only once the device's home has no session left on the line. For about a day after a rename, a move or a lost region, a stop may be an older shell's. It also goes to the former record's shard, and a later mark lists its login again.

Closing a line unlists its logins. On an unasked line, a later mark, local lock or removal lists the unrevoked ones again. They then get a Disconnect-Request, unless that could end a good session.

## From "The drill's checker and report"

| Name | Is retired by a revocation of |
|---|---|
| A sign-in's | The device, or a token of that sign-in for the device |
| The standing one, if it is tagged or its line is shared | The device, the principal, or any of its sign-ins and tokens. A token for another device ends no open shell |
| The plain one on `ios`, `junos` or RADIUS, and the offered one over RADIUS | Nothing |

From feature level 7, only a stand-in's mint may give a sign-in's name as `standing_user`.

The checker does not take a server's word that it is overloaded. A mint or sign-in [may be refused](../docs/internals/excuses.md#refusals) only for 10 s after a restarted server's first answer, or for 2 s after the kernel showed full CPUs. One CPU is full at 75%, eight at 91%, and thirty-two at 96%.

## From "Formats"

An audit folder also has these files, with no version.

| File | Holds |
|---|---|
| `.numbered-to-N`, `.time-N` | In their names, the highest file number and the last known group time |
| `.FILE.sums` | The checksums of an uncompressed file |
| `.servers`, `.addresses` | When each server last polled, and each host name's last address |
| `copies/.heard-ID`, `.unfinished-ID`, `.old-files-ID` | In their names, the servers that the member has heard from, those that may still be writing, and those with files that no member has yet |
| `copies/.newest`, `.taken-*`, `.begun-*` | The member's newest records and files, by which it notices a loss. From level 5, `.taken-*` is in `ID.notes` in `run_dir`, and `.notes-in-memory` says so |
| `copies/.sealed` | The ends of the runs that the member has checked for unsigned records |
| `copies/.journal-*` | Records whose own files may not be synced yet |

## From "The audit log"

- A shard has no leader, no directory member answers, or new records take over 9.5 s to reach the store members.
- Two members are silent.
- One member is silent or has just started, and may hold more than the others. That is so during a refill, or after a server has crashed or lost files.
- A member lost records or rebooted as a server stopped, or a stopped server has uncopied files from 0.1.0. The members' logs name the server. Start it, or a replacement with its id. One that was down [through the upgrade](../CHANGELOG.md#020) goes unnoticed.
- The region has lost records of the period, as in a [rebuild](../docs/runbook.md#rebuild-a-region). This goes by counts that each server reports once a minute, for its last 64 runs. If the last record that it reported is gone, so may be all until its next start.

A mint or login waits for the log only if that has lately failed. Its shard keeps the record as a **deposit** until the log has it. If the server dies first, another writes it with `recovered_from`. That takes about 3 s, or 30 s from another region, or ten minutes from [crowded servers](../docs/configuration.md#many-servers-on-one-host).

So two `ok` records with the same `event` and `token` describe one request. One that failed after its shard's commit can leave an `ok` and a failure, with the same `token` or `attempt`.

- Passwords and keys in their known forms, as in `username bob password 0 [secret] role admin`. Those include SNMP communities, HSRP and IPsec keys, URLs, assignments, JSON, hashes, and the arguments and input of tools such as `sshpass`, `curl`, `openssl` and `passwd`. This holds inside `sh -c`, `ssh`, `vtysh -c` and EEM too.
- Each word after a hint such as `md5` or `pin`, except common keywords, small numbers, addresses, files and group names. After a mere subject such as `user` or `snmp`, lower-case words stay too. A program's option with such a hint loses its value.
- A command of one word with digits, symbols or mixed case, unless it is a keyword or a path.
- In a description or banner, the word after `pw`, `password`, `secret` or `psk`.
- Words spelt like passwords, after a hint there or among an unknown program's arguments. These have three kinds of character, or eight letters and digits.

With the trait [`chains`](../docs/platforms.md#grammar), a command after `;` stays readable.

Before it answers, a server syncs each record to its own disk and to a store member of its region, or to two members if its disk is bad. The member copies it to a second within about a second. A slow machine is passed over after 200 ms. If the members are on three machines, a server avoids its own, but it cannot see that virtual machines share a host. From level 7 it uses one shard's members, and the next shard's while any is down or full.

Missing copies are made again: at once for an empty disk, and after a minute for an absent member.

in 10 s a server records 200 from one address, device or spent token, and after 2,000 only three from each of 1,000 sources. The rest are `suppressed`.

## From "The HTTPS API"

A request can wait at a paused server until its sender has given up and done something else, which it must not then undo. It counts as **late** if:

- the server stood still for over 0.3 s after it arrived;
- it took over 1 s to arrive in full, or is over 10 s old;
- its header `Latchkey-Age-Ms` gives an age over 2 s; or
- the directory took over 1.2 s to answer a question about it.

| A late request | Gets 409 `conflict` if |
|---|---|
| An unlock that names no `lock` | A lock on the subject is newer, or is local and at most 5 s older |
| A change or a reseal | The estate changed meanwhile, other than by requests for roles. Also if it edits a principal and anyone enrolled, or it removes, renames or moves something that was locked meanwhile |
| A sync | A later run of its job was saved, or an engineer that it edits has changed |
| A request for a role, or an approval | The request, its author or its grant may have changed |
| An invitation | Anything was saved meanwhile |
| A drain or an undrain | Another was ordered meanwhile |

Check the present state, and send a new request if you still want it. Revocations, locks, denials and retries of saved requests are never late.

## From "Logins and revocations"

A job gives `logout` its key. That ends each sign-in that the key made in the last 30 days under the same `LATCHKEY_HOME`, or the same `TMPDIR` if that folder is read-only. If both are, it ends all that the key made with that host name and `LATCHKEY_HOME`.

On IOS, Latchkey trusts a port only if it has [seen every login there](../docs/internals/shells.md#ports-of-their-own). It may not have after a RADIUS login or a loss of data, or for about a day after a change of address or region, or a [lost region](../docs/draining.md#a-lost-region).
A good shell may then be denied, above all after another revocation of its user, and tokens may come with the standing name. "About a day" is the ceiling plus the lifetimes of a sign-in, a token and a login.

Each has Message-Authenticator, User-Name in lower case, Event-Timestamp, the device's address and port, and any Acct-Session-Id.

## From "Directory and store members"

If a region's disks go back to backups, the directory loses nothing, but the region's shards do. A shard that finds this logs `This shard was restored from backups`, and [allows for lost shells](../docs/internals/shells.md#lost-state). After a plain loss of power, open shells go on.

### Why a restore and a loss of power cost the same

Disks that lost power at noon look exactly like disks from a noon backup. So in both cases:

- A shard **ends its unspent tokens** if two of its members rebooted together, since one may have been spent.
- The directory member waits for both peers, or for you to vouch.
- A region that returns during a cut [trusts its disks](../docs/limits.md#restores-and-loss-of-power). After a restore it then lacks later revocations until the heal, and may not list lost shells. [Rebuilding it](../docs/runbook.md#rebuild-a-region) avoids that.

## From "Upstream servers"

### An upstream from before 0.6.0

The [upgrade](../docs/upgrading.md) treats each such device as if it had just got its upstream, but retires no name. Where the third limit applies, open shells are denied, and the next login works.

## From "Backups"

### How long it takes

| Devices | File | `backup` | `restore` | From the members' start until all is well |
|---|---|---|---|---|
| 45,000 | 5.7 MB | 3.2 s | 16 s | 9 s |
| 450,000 | 44 MB | 11 s | 32 s | 29 s |

A region refuses logins and commands for part of that last step. These are single runs in an idle [lab](../docs/internals/lab.md) on 8 virtual CPUs.

## From "Configuration"

Threads that serve TACACS+. With 0 they follow the load, up to one for each CPU and at most 12. Each RADIUS port has half as many more, or with 0 three for every eight CPUs: at least one, and then at most four

## From "Engineers from LDAP"

A first run took 5 s for 7,000 people and 32 s for 70,000 (`bench/sync.py`, once on four CPUs).

## From "Seeing what is configured"

With 450,000 devices, an export took about 10 s on 8 virtual CPUs.

## From "Principals, inventory and policy"

A last row with no line end is refused if its last cell looks cut short. Other truncated files look complete, so apply an export only if its download succeeded.

## From "Backups"

| Only that region knows of | The directory then |
|---|---|
| A lock, a revoked key or a removed principal or grant | Saves it |
| A revocation | Retires its plain names. It revokes a device again if there are services |
| A changed principal, or a changed or removed device | Locks it. A lost `reseal` changes every device |
| A changed grant or role | Removes the grant, and keeps its `deny_always` rules |
| An [outline](../docs/internals/architecture.md#marks-go-ahead-of-bulk-edits) of changes | Locks or retires whatever they may have narrowed |
| A new record, or an unlock | Does nothing. Make the change again |

Records that you have already applied as the region has them are left alone, so apply your files soon. If no admin would be left, the directory takes the region's.

## From "Principals, inventory and policy"

A pattern costs about one **step** for each character, and two for each copy in a repeat such as `x{1000}`. `apply` allows 20,000 steps in a pattern (2,500 optional ones in a row), a million in a role, and five million in all.
It also refuses the letters U+1C80 to U+1C88, so write `[^\x00-\x7F]` to match everything outside ASCII.

Judging a command may take 50 million steps, and a million for each further role. A rule that cannot be tried within these limits fails closed: a deny applies, and a permit does not.

- An argument with spaces is matched as its words, and a blank one as `''`. Among the options of `sudo` and in a program's name, its spaces become `␣`. Quote such an argument for `policy explain`.

A last row with no line end is refused if its last cell looks cut short. Other truncated files look complete, so apply an export only if its download succeeded.

## From "Draining"

- A shard that loses state within three minutes of a move gives an error for an unknown token, for that long, if another shard is silent.

## From "Local locks"

If another record takes a locked device's address, it gets a local lock of its own. Unlock each name separately.
If that record is a whole network, the lock covers only that device and stays `held`. Lifting it revokes the whole network's logins.

You cannot move a locally locked device to another region, unless the lock's region does not answer. In that case the new region serves the device until the lock reaches it at the heal.

## From "Exporting the audit log"

Syslog acknowledges nothing. Latchkey opens a connection every 2 s, and counts records as delivered once theirs and the next have closed cleanly. They are still lost if the collector drops or cuts them, dies with older ones in memory, or loses power before a sync. So they are if a load balancer ends TLS or switches collectors.

## From "Upstream servers"

| Request | The next upstream server is asked | If none answers | Most at once, per server |
|---|---|---|---|
| Login | After 1 s with no connection, 2 s with no prompt, or 60 s with no verdict | ERROR | 512 |
| Shell or command | After 0.4 s | FAIL after 1.6 s, or ERROR with [`no_fallback`](../docs/devices.md#when-one-server-cannot-decide) | 512 |
| Accounting | After 5 s | It waits in memory for 10 minutes | About 12,000 |

Accounting records may reach the upstream twice, out of order or never. Latchkey's audit log has them all.

## From "Formats"

Processes hear of a commit at slightly different times. That is safe, since each already supports the level, missing components read as zero, and a group logs no command that its level cannot express. A process's level never falls, even after a restore.

| Compressed audit files | `LKA1` or `LKA2` at the end, once they are closed |
| A page of a `*.columns` audit file | `LKC1` |
| `copies/.keys-*`, an index across audit files, which is made again if it is lost | `LKF1` at the end |

## From "The audit log"

| `extend` | `for`, `state`, `people`, `until` |
| `extension_ended` | `people`. Each server that knew of it writes one, as `expired` or `healed` |

## From "Drills"

- Give every part the same workload, `--scale`, `--seed` and `lab.json`, and the cluster's settings as `--set`.
- Every part must reach every server over IPv4, through any cut, and the machines' clocks must agree.
- `--play west:2/5` keeps a part to the second fifth of west's devices.
- Wait a minute between runs, so that no code is used twice.
- To check P13, add `--search-audit lab.json` to the check.

## From "Simulation"

A run has 60 or 150 s of traffic and faults, and must then recover. Users log in under any name that they have had, and thieves replay codes and tokens. Devices are few, so logins often share a line, and they lose, repeat or delay their records. Admins revoke, lock, flood, close names unchecked, and edit devices.

| Faults | |
|---|---|
| Paths | Cuts of a region or a link, one way or both; flapping; delays of up to 2.5 s; messages that arrive after the heal |
| Processes | Crashes and pauses between any two steps; too little CPU; slow views; isolation |
| Disks | Slow and hung syncs; power loss; wiped or rolled-back members; deleted, replayed or damaged snapshots |
| Clocks | Jumps of 1 s to 11 days, either way, also while a group is down |

Faults overlap freely, within the [assumptions](../docs/promises.md#what-is-assumed). A seed may add short lifetimes, an upgrade, a lost shard, growth, drains, local locks or a restore.

## From "Single sign-on"

To sign on from your own program, send these to any servers:

1. `POST /v1/sso/attempts` with a `redirect_uri`. Keep the reply's `attempt` secret, and send the browser to its `authorization_url`.
2. `POST /v1/sso/proofs` with the `attempt`, and the query that the browser returned with as `response`. If this reply is lost, begin again.
3. `POST /v1/sign-ins` with the `proof` and a `request_id`, which you may retry for two minutes.

An attempt and its proof end after ten minutes, or at a revocation. After a 503 `no_sso` or `no_provider`, try another server.

## From "Engineers from LDAP"

| A locked engineer returns under another name | They are left out until the old name is unlocked. A [local lock](../docs/local-locks.md) that a rename overtakes covers both names |

## From "Formats"

| Test | Checks that |
|---|---|
| `FormatsTest` | No level's shapes have changed |
| `Stored*Test` | Each release's samples, which must never change, give the same answers |
| `WholeSnapshotsTest` | Restoring a snapshot changes no answer |
| `ReleasesAgreeIT` | Earlier releases give the same answers and snapshots for the same logs. `-Dseeds=N` runs more |
| `UpgradeIT`, `OlderReleasesIT` | 0.6.0 upgrades and rolls back under load, and each earlier release upgrades while stopped |
| `TooOldToServeTest` | Below level 6 nothing is served, and the upgrade revives no shell |

## From "Limits"

| Whether a shell was revoked while its server was paused | Denies in time, but may first [take 0.1 s](../docs/overload.md#deadlines), in which a device may give up and use its fallback | Repeat the command. List two servers and no fallback |

| Whom some changes revoke, if a link has not carried even their names in 2 s | Refuses everybody until it has | Repair the link |
