# Links, records and starts, tried from outside

Four new things were checked by a model tester who wrote none of them: a member's audit journal, calls through the third region,
packed snapshots with turns to start, and changes that pass each other. The tester first read their code, and then used clients that share none with the broker.
There were six finds, of which one lost a saved lock. All judgements here are model-labelled.

The runs were at commit cc4575d0, on one `--brief` lab and four CPUs. It had 4, 1 and 2 servers in its regions, 6,000 devices and `--wan-rtt 80ms`.

## The audit journal

Four servers took 280 numbered accounting records a second, while another region searched without a break. A member was killed, and a server was destroyed.
A member was destroyed while a server was killed. Twice, a member was rebooted while all four servers lost their audit files.

| Promise | Cases | Broken |
|---|---|---|
| An acknowledged record is found afterwards (P13) | 13,922, and 17,664 in two more such reboots at 900 a second | 0 |
| A search is whole or names the region, and gives each record once | 39. Four named the region, and one of those did lack records | 0 |
| The journal restores what a power loss takes | 224 records in eight losses, four of them at 48ab3f17. 56 were left only in the journal | 0 |

A kill loses no unsynced page, so it does not test the journal. For the last row the script read the journal, and cut off or zeroed
those ends of segments that only the journal had made durable. It also tore the journal's end.
The first four tries took nothing away, and so count only as reboots. With four servers most syncs are for one segment, which bypasses the journal.
It took one record to each server at the same moment, on a disk that was 30 ms slow.

## One cut link

The link between west and east was cut for 95 s. Six sessions a second used the far region's servers, each on a new line. A third raced their token on three servers.

| Promise | Cases | Broken |
|---|---|---|
| A token redeems at most once (P1) | 485 tokens | 0 |
| A resend gets the same answer, at once and after 10 s, in any region (P2) | 875 requests | 0 |
| A revoked shell is denied (P6) | 1,464 commands | 0 |

| Beside the cut link | Good mints, logins and commands | Not served | Slowest |
|---|---|---|---|
| Nothing | 155 | 0 | 1.1 s |
| The member that carries the calls is paused, twice | 310 | 1: find 6 | 1.75 s |
| That member is killed | 193 | 0 | 0.81 s |
| The home shard's leader is paused | 156 | 0 | 0.74 s, for a mint that was already out |
| All of central's store members are paused, or central is cut off | 364 | 59, as there was no way | 2.58 s |
| Central is back | 164 | 0 | 0.22 s |

The rows with a fault include the seconds after it ended.

## Snapshots and turns

Inside a cut, servers started from eight kinds of snapshot: none, intact, replayed, with a flipped bit, cut short, old under a new name, spliced from two, and another region's.
Ten shells had been stopped in ten ways. Four more were good, among them two on devices whose names have the same hash code, and one on a network's record.

| Promise | Cases | Broken |
|---|---|---|
| No restart lifts a revocation (P9), from the moment that the port opens | 1,050 commands and 40 sign-ins | 0 |
| Good work is served | 420 commands and 8 sign-ins | 0 |
| The principals and the first 1,000 devices are as on a server that never restarted | 16 listings | 0 |
| Six starts beside a killed holder of a turn take no longer than without it, 3.6 s | 6 | 0 |
| The same beside a paused holder | 12 | 2: find 3 |

## Locks, merges and conflicts

Each race sent two requests to two regions at about the same time.

| What must hold | Races | Broken |
|---|---|---|
| A lock outlasts the unlock of another, a second lock, and two unlocks of others | 24 | 0 |
| An inventory job cannot rename a device past its lock | 8 | 0 |
| One of the last two admins remains, when each removes, demotes or locks itself, or drops its keys | 10 | 0 |
| A merge undoes no other, with 1, 300 or 3,000 devices, and nor does a rename | 20 | 0 |
| An address has one device, and a grant has its role | 16 | 0 |

The directory checks admins, locks, addresses and roles on the state that results, so those checks do not depend on which records a change names.
Three CSV files kept or reset the right fields, and a fourth gave find 2. A 33rd lock replaced the newest, as the manual says.

## Finds

Five of the six came from reading, before anything ran.

| # | What happened | Outcome |
|---|---|---|
| 1 | A job had one lock, and got a second while east was cut off. The directory was restored from east. At the heal the second lock was dropped with no report, since the job was locked already. Releasing the first let the job sign in (P5). Two lost locks on another job came back as one | Fixed, and shown on a lab |
| 2 | A device had an IPv4 address and an IPv6 one. A NetBox export that gave only the second took the first away, and logins from it got silence | Fixed, and shown on a lab |
| 3 | A start waited on a paused holder though other turns were free. It took 12 s, where the rest took 3 | Fixed. In five more tries, all 30 starts took under 4 s |
| 4 | The retry of a group's lock left out a member who had been locked again since | Fixed, and shown on a lab |
| 5 | `restore --audit` did not read a member's journal, so after a power loss it could miss that disk's last 10 s. This was only read | Fixed. Not tried from outside |
| 6 | With a link cut and the carrying member paused, one good login in 78 got ERROR. The server took about 2 s to find another way. By the code, it first tries the silent member again, and keeps no second tunnel ready | Not fixed. It takes two faults at once, and [the manual](../docs/members.md#one-link-down-between-two-regions) now says so |

## What this does not show

- Only the finds, the turns and the power losses were tried again after the fixes.
- Each script ran once or twice, for two minutes at most, at a light load. No bug was planted to test the scripts' own checks.
- No machine really lost power, and no sync failed. The journal's pauses, which begin at 20 servers, were not reached.
- Only TACACS+ on IOS was used. Listings and searches were not tried through the third region, nor was a link cut in one direction.
- Only read: the periods that a search names as lost, prunes and enrolments beside other changes, the added admin after a restore, and the bound on a job's own marks.
