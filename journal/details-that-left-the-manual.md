# Details that left the manual

Eight pages of the manual were cut from 16,200 words to 9,700. These parts describe inner workings or rare cases that a contributor may need, and an operator seldom does. They are as they stood in 0.7.0, and are not kept up to date.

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
