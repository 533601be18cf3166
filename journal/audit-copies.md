# Where the audit log's second copy lives

## Problem

At 2775af4 a record had one copy. Destroying one server lost all 192,752 records that it had acknowledged, and with a full disk logins
went on unrecorded while every check said that all was well. P13 asks for two synced copies before a reply. P12 must survive
that: no one machine may hold a login for 2 s, and the store's own syncs must not wait behind 20 MB/s of records.

## Options

Only the last was built. The others were ruled out by reasoning, not by measurement.

| Second copy | Why not, or why |
|---|---|
| In the shard's Raft log | It needs no order and no consensus, and would add 62,000 entries a second beside the few thousand that logins wait for. Three disks would sync all of it |
| On another server | A region may have one server. Servers also accept no link connections, so nobody could search them without a new port in every firewall |
| On two members, always | Two of a shard's three disks would sync audit records all the time, so every commit would need a busy disk |
| On the server and one member, for good | The fewest bytes. But with that member down, a search misses its whole share, and someone has to decide that a server is gone for good before its records are copied again |
| **On the server and one follower; a second member copies it in bulk** | Chosen. It costs a third copy |

All the servers that write to a shard prefer the same follower, so the leader and the other follower can commit without it.
The second member catches up twice a second, in batches of 1 MiB. Audit traffic has its own lane and its own loop at both ends.

The third copy buys one rule for every repair: *whatever I hold and no other member holds, I send to a member*. Servers and members
run the same code. It covers a lost server, a lost member, records from before the upgrade, and a member's own records of an override.

## Measured

The peak in one region, 60 s, seed 102, two servers, on an otherwise idle machine with 32 CPUs; 75d2ccf (one copy) and 8130fab in turn.
"Stolen" is the time that the CPUs waited for the host. Only the second run of 75d2ccf had a load punctual enough to be judged.

| Commit | Stolen s | Server CPU s | Store CPU s | Store PSS MB | Accounting p50, p99 ms | Redemption p50, p99 ms | Load late, p99 ms |
|---|---|---|---|---|---|---|---|
| 75d2ccf | 729 | 369 | 158 | 4,809 | 110, 856 | 252, 1,221 | 12,321 |
| 75d2ccf | 87 | 452 | 188 | 5,315 | 7.5, 40 | 11, 61 | 186 |
| 75d2ccf | 298 | 435 | 183 | 6,065 | 18, 122 | 33, 171 | 522 |
| 8130fab | 359 | 467 | 266 | 7,904 | 95, 598 | 174, 770 | 3,817 |
| 8130fab | 232 | 460 | 265 | 8,038 | 62, 389 | 114, 518 | 2,933 |
| 8130fab | 83 | 473 | 276 | 9,757 | 22, 238 | 42, 401 | 1,004 |

So the copies and their compression cost about 115 CPU seconds, nearly two cores. The waits rose too. These runs cannot say how much of
that is the second sync and how much is a lab that was short of CPU and has one disk for everything, since the load ran late as well.
Whether sparing the leader helps can be measured only on separate disks, and has not been.

By thread, on a crowded machine, a member that held copies spent 25% of a core compressing, 5% on the link, 4% writing and 2% reading for
the other member. Compression is thus most of the cost, and it is done three times. Sending the server's finished file to the members would save
two of the three. It was left out because a member must be able to compress what a dead server left, so it would be a second path.
A member's live heap stayed near 110 MB; the rise in memory is the collector growing a heap that has no limit.

## What went wrong

- **A silent member counted as holding its records for a minute.** That spares a rebooting member's share from being copied. But a member that died
  in the second before passing records on left them on the server alone, where no search looks. The simulated search found records 27 to 100
  and called the region complete. A server now sends at once whatever only one silent member holds.
- **Free space in `/metrics` would tell a stranger how long a record was**, and so what its outcome was. It is given in whole MiB.

## Smaller decisions

- **A run and a number, not one number.** A server with a new disk does not know where it had got to, and cannot wait for every member to say.
- **Another member is asked after 200 ms.** A shorter time would triple the traffic whenever a shared disk hiccups. No other value was measured.
- **What fails depends on what is at stake.** A credential can be held back, so it is refused. A change has happened, so its outcome is unknown.
  A revocation stands even if nothing can be recorded.
- **A stranger's long value is replaced, not cut**, since half a key would escape the masking.
