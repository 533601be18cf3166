# A storm, with and without yielding

## The question

Does the storm of 300 servers pass, now that leases, starts and changes are cheaper? And does a crowded server still need to lower its share of the CPU while its region is late or its lease overdue? We [suspected that](what-a-lease-may-wait-for.md#an-import-with-100-servers) of starving the very servers that were late.

**It does not pass.** We first concluded that the yielding must stay, and later [replaced it](#a-quarter-of-the-cpus-instead).

## The runs

`bench/storm.py` with `crowd-storm.json --servers 300,2,2 --wan-rtt 80ms`, on 32 EPYC CPUs, shortened so that six runs fit half an hour: 200,000 standing marks, a cut from 26 to 74 s, one storm at 33 s, and the end at 95 s.
The heal therefore comes while a third or more of the servers are still starting. That is harder than the full workload, so do not compare the wrong answers with 0.6.0's. The builds ran in turn, on seeds 81401 to 81403.

| | With yielding (3abdc517) | Without (7cf1cd03) |
|---|---|---|
| Verdict | Failed, three times | Failed, three times |
| CPU-seconds that the host withheld, in about 250 s | 1,201, 795, 604 | 783, 644, 179 |
| Half of the servers open, s, from samples 5 s apart | 44, 40, 39 | 39, 52, 27 |
| The last first answer, s | 71, 72, 68 | 68, 67, 68 |
| Good commands and probes denied | 1,232, not printed, 1,830 | 14,729, 11,019, 21,684 |
| Of which for lack of a lease | 7, not printed, 19 | 10,645, 6,597, 14,617 |
| Wrong cases of P6 | 15,545, 23,494, 8,325 | 4,237, 2,807, 601 |
| Probes of a revoked credential that timed out | 9,680, 15,623, 7,071 | 27, 6, 4 |
| The slowest denial in a connected region, s | 4.0, 3.7, 2.8 | 3.7, 2.4, 2.1 |
| CPU-seconds that a server had used when first seen open | 2.7, 2.7, 2.6 | 2.6, 2.7, 2.3 |

Every kind of wrong case of P6 that we printed was a time-out or a closed port. We printed only nine kinds for each run and kept no logs, so **these runs do not show that no revoked shell got a yes**.

Each policy fails in its own way. Servers that yield are silent to thousands of revoked shells, and a device with a fallback then runs the command. Servers that do not yield answer, but deny good commands by the ten thousand, most for lack of a lease. The guess was half right: yielding does starve servers, and it also protects their leases.

## Where the CPU goes

Cores with yielding, in seed 81403. The limit for the starts is 1.4 s: 300 bare JVMs at 0.15 CPU-seconds.

| Seconds after the kill, about | Open | Starting | Open servers | Witness | Other processes and load | Idle | Withheld |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 7 | 0 | 23.1 | 0 | 0.4 | 5.4 | 0.2 | 1.2 |
| 17 | 56 | 9.7 | 8.8 | 1.9 | 5.6 | 2.3 | 2.8 |
| 29 | 112 | 7.1 | 12.9 | 1.6 | 5.0 | 0.8 | 4.0 |
| 41 | 156 | 6.9 | 14.2 | 1.8 | 5.4 | 0.4 | 2.5 |
| 59 | 209 | 8.5 | 12.9 | 2.2 | 5.7 | 0.6 | 1.3 |

The machine computes throughout, and waits for nothing. The last servers are last because they wait for a turn at the CPU.

- **The first 12 s open almost nobody**, though they use about 250 CPU-seconds. Every JVM must boot before it can queue for its turn, which by these samples takes up to 0.8 CPU-seconds each.
- **Starts then get only 7 or 8 cores.** A new server takes 115 to 128 CPU ms a second for 5 s, about 80 for the next 10 and about 70 for the next 15. Of the 80, the loop has 20, and the compiler and the device thread 15 each. So 300 open servers want about 20 cores, which is all that the other processes leave.

## What stands in the way

Twenty seconds of about 22 cores are 1.5 CPU-seconds for each server, for its start and all its serving meanwhile. It now takes 2.6 to be seen open. No way of sharing out the CPU closes that gap.

1. Take the start's turn in the launcher, before the JVM boots. The first servers would then open some 10 s sooner.
2. Send a crowd's devices to fewer servers until the storm is over, since a busy server pays far less for each request. That is untried.
3. Yield on the region's backlog alone, or not while commands wait. We removed both of its conditions together, so we do not know which one does the harm.

`StartTurn`, `CrowdShare` and `MarkWindow` all still have work to do. `MarkPace` was the only mechanism that we deleted.

## A quarter of the CPUs instead

Both policies above set a ratio of shares, and no ratio suits both sides. Members need fifty times a server's share to hold their own against hundreds of them. But a thread with a fiftieth of its neighbour's share waits fifty ticks for its next turn, at each of a request's three or four hops.
[The compiler's priority](what-a-lease-may-wait-for.md#every-thread-that-we-lower) had taught the same.

So servers no longer yield. Once open, each keeps its threads off the first quarter of the machine's CPUs, if a member of its region runs there. The members, the other regions and the load need about that quarter. Starting servers may use all CPUs, at their low share.
That deletes both conditions for yielding. On a machine of servers alone, nothing is left unused.

| Not built | Why |
|---|---|
| Leave the quarter only while the region is late | By then the leases are already in danger |
| Pin the members to it | They may need more, and a server cannot ask that of them |
| Fewer turns to start | Open servers alone want 20 cores |

One run of each at 792af49d, on 32 EPYC CPUs. The build also has [cheaper audit groups](a-light-servers-cost.md) and a neighbour's snapshots, and the host was far quieter than before. **So the gain cannot be put down to the quarter alone.**

| The import, with 100 servers, 45,000 devices and then 60,000 marks | |
|---|---|
| Verdict | Passed, with 33 CPU-seconds withheld in 155 s |
| Lost leases, new leaders, wrong denials | 0, 0, 0 |
| A command's p99 and maximum | 52 and 588 ms |

The storm had 200,000 standing marks, a cut from 22 to 85 s and one restart at 30 s. The heal thus comes 55 s after the restart, as in the full workload, and not 41 s as above. The seed was 91501.

| The storm, with 300 servers | |
|---|---|
| Verdict | **Failed**, with 3 CPU-seconds withheld in 242 s |
| Wrong cases of P6 | 0 |
| Good commands and probes denied | 7, as `overloaded`. Seven more took over 2 s. The examples were at two servers, 1.5 to 5.7 s after the heal |
| Other failures | One mint for another region timed out, at 19 s |
| Half open, 90%, and the last answer | About 24, 47 and 52 s |
| The limit | 1.4 s |

| Seconds after the kill, about | Open | Starting | Open servers | Witness | Other processes and load | Idle |
|--:|--:|--:|--:|--:|--:|--:|
| 9 | 23 | 22.6 | 2.9 | 0.6 | 5.8 | 0.6 |
| 19 | 114 | 9.7 | 14.4 | 1.5 | 5.6 | 0.4 |
| 30 | 178 | 7.2 | 17.2 | 1.6 | 5.6 | 0.3 |
| 47 | 271 | 5.0 | 19.3 | 1.5 | 5.5 | 0.3 |
| After the heal | 300 | 0 | 21.6 | 1.9 | 6.1 | 1.5 |

The machine computes throughout. The last servers are last because the open ones take two thirds of it: 132 CPU ms a second at first, and 49 after half a minute.
Starts took about 470 CPU-seconds, and serving meanwhile about 750. **Twenty seconds of the 25 cores that servers can have are 500.**

Not run: the full workload, further seeds, an import with a million marks, and any storm since crowded servers began to warm up before they open. That adds about 150 CPU-seconds to the starts, which may then run into the heal. [They were run later](crowds-against-their-targets.md).
