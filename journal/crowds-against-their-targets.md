# Crowds against their targets

The aim was that a server's cost follows its requests, and that the storms pass with 300 and 1,000 servers. This entry has the last runs on one machine, and then every target.

## An import and a million marks, with 100 servers

`bench/bulk.py` on 32 EPYC CPUs, at 300 logins and 6,400 commands a second. The drill's own flood probes each batch and saves about a thousand marks a second, so no earlier run had got beyond 60,000. Four writers beside it now save the million.

| | d6c03514, for 150 s | e3153372, for 205 s |
|---|---|---|
| Verdict | Failed | **Failed** |
| CPU that the host withheld | 5% | 5% |
| The writers' marks | 785,000 in 103 s | 1,000,000 in 146 s |
| Servers that lost a lease, and new leaders | 0, 0 | **42**, 0 |
| Wrong denials | 86, see below | 0 |
| Good commands and probes that took over 2 s | No command, and probes were not printed | 47 |
| Other failures | Not printed | At least 7 mints and a login were told to try again. Four of the writers' requests failed, the first with an unknown outcome |
| A command's median, p99 and maximum, ms | 4.6, 276, 1,443 | 5.6, 537, 5,345 |
| The slowest denial, ms | 1,028 | **2,117**, against 2,000 |

The limit for the flood is far off: the window lets 15,000 marks pass in each round of 250 ms, which makes 17 s for the million.

**The 86 were our mistake.** All that we printed were `barred`. The writers had revoked tokens that were never minted, but in the names of the drill's jobs. Such a mark still ends that job's shell under a standing name on a shared line of that device, as a lab then confirmed, and the checker knows only its own marks. With other owners there were none.

**What stands in the way is the servers' share of the CPU.** In the first run they used 1,804 CPU-seconds in 150 s, of which 240 went to views and 204 to the collector. We printed six of the second run's lapses, with the 5 s around each.

| Lapses | At | The loop ran, and waited for a CPU, ms | The longest pause |
|--:|---|---|---|
| 2 | The flood's third second | 175 to 207, and 1,659 to 2,559 | 0.1 to 0.3 s |
| 4 | 107 to 131 s into the flood | 137 to 175, and 1,453 to 2,108 | **0.7 to 1.6 s**, in a full collection that `HeapTrim` asked for |

Such a collection is about 0.2 CPU-seconds with a heap full of marks, but the server got a sixth to a tenth of a CPU. The heaps all grow alike, so we suspect that many servers collect at once. Taking the machine's turn for it, as bases do, is the next thing to try. That was not built.

## The storm of 300 servers, in full

`bench/storm.py` with `crowd-storm.json --servers 300,2,2 --wan-rtt 80ms`, at d11c7c7b on 32 EPYC CPUs. All western servers are killed at 70 s and again at 120 s, inside a cut that heals at 175 s. **No run passed.**
A run takes about ten minutes, half of it to save the million marks. Our limit of 600 s ended two of the three before their verdicts, which was our mistake. Times are from samples about 2.5 s apart.

| Seed | 944158 | 383512 | 556764 |
|---|---|---|---|
| CPU that the host withheld | 0.5% | 0.0% | 0.1% |
| Verdict | None: ended before the heal | **Failed** | None: ended in the audit search |
| The limit: 300 bare JVMs, s | 1.4 | 1.4 | 1.4 |
| First storm: half open, s | 45 | 32 | 36 |
| Open at the second kill, 50 s later | 174 | 238 | 197 |
| Second storm: half, 90% and the last, s | 38, ?, ? | 32, 62, 70 | 39, about 80, over 80 |
| CPU-seconds that a server had used when first seen open | 3.3 | 2.7 | 3.2 |
| Servers that logged that their witness gave no lease, in the worst 10 s after the heal | | 253 | 233 |

| Cores in the first storm of 383512, about so many seconds after the kill | Open | Starting | Open servers | Witness | Other processes and load | Idle |
|--:|--:|--:|--:|--:|--:|--:|
| Before | 300 | 0 | 13.9 | 2.3 | 5.7 | 7.4 |
| 9 | 12 | 21.6 | 1.8 | 1.4 | 4.7 | 1.5 |
| 20 | 94 | 10.1 | 11.1 | 2.0 | 5.5 | 2.2 |
| 33 | 162 | 8.7 | 14.4 | 1.8 | 5.1 | 1.0 |
| 43 | 217 | 7.8 | 15.9 | 1.7 | 4.7 | 0.6 |

The machine computes throughout, and the last servers are last because the open ones leave them a quarter of it. **300 starts at 2.7 CPU-seconds are 810, and 20 s of the 24 cores that servers can have are 480**, with nothing left for serving.
The [shortened storm](a-storm-with-and-without-yielding.md#a-quarter-of-the-cpus-instead) was over in 52 s, before crowded servers warmed up. We feared then that the longer starts would run into the heal, and they do.

| What failed in 383512 | Cases |
|---|--:|
| Good commands and probes denied, as `no_store`, `overloaded` or `no_lease` | 510 |
| Good ones that met a closed port, or timed out | 175, 6 |
| Good ones that were permitted after over 2 s | 63 |
| Owed denials that did not come | **164** |
| Mints, logins and records with no yes or no | 111 |

The example that we printed of each kind of good request lay in the 12 s after the heal. The slowest denial took 3.0 s in a connected region, and 2.6 s after the heal.
**We do not know whether any of the 164 was a yes.** The checker counts a time-out or a closed port among them, and good probes met 181 of those. But our runner printed only the first twelve kinds of failure, and the history is gone.

So we ran that seed again, with 0.2% withheld, and printed every kind. It failed too, and **no revoked shell got a yes**.

| What failed in the second run of 383512 | Cases |
|---|--:|
| Owed denials that met a closed port, or timed out | **2,497**, 6 |
| Good commands and probes that met a closed port | 3,362 |
| Good ones denied, and permitted after over 2 s | 94, 49 |

Half were open 38 and 35 s after the two kills, and the last about 79 s after the second. The closed ports that we printed were met 65 to 76 s after it, when 36 to 70 servers had yet to open. That is known issue 2. The slowest denial that did come took 1.3 s in a connected region, and 2.2 s after the heal.

## An idle server with 15 shards

Sixty crowded servers of a small estate, two minutes after their start, at d11c7c7b on 32 EPYC CPUs with nothing withheld. With 15 shards they took 7.2 to 11.4 CPU ms a second, and the median 8.9.
We lost the same run's list for one shard. Fourteen servers at e55de097, on four CPUs of a busy machine, took 8.0 to 9.2 with one. So **shards add next to nothing**, and the aim of 3 is missed either way. The loop alone takes 3.5, with one shard or 15. [An idle server](an-idle-server.md) says what for.

## Every target

| What | 0.6.0 | Target | Result | Commit | What stands in the way |
|---|---|---|---|---|---|
| An import and a million marks, with 100 servers on one machine | Thousands of denials | No denial, lost lease or new leader | **Missed.** No denial and no new leader, but 42 lost leases and 47 late answers | e3153372 | [Pauses at a small share of a CPU](#an-import-and-a-million-marks-with-100-servers) |
| The same with 1,000 on many | | The same | **Missed.** 333 lost leases, and 1,144 to 2,470 denials | dbbcd88d | [One likely cause](polls-during-a-fetch.md) is mended, and shards' stalls of 2 to 3 s in the flood are not traced. Only 300 servers and the import were run since, and lost nothing |
| `crowd-storm.json` with 300 servers on 32 CPUs | Fails, 81 s | Passes on three seeds, 20 s | **Missed.** Half open after 32 to 45 s, and the last after 70 s or more. One seed failed twice, and two have no verdict | d11c7c7b | The starts alone need 34 s of the machine |
| `restart-storm.json` at the peak, with 300 servers of half a core | Fails, 7 and 16 s | Passes, 2 and 5 s | **Missed, and failed.** Half open after 9 to 10 s and the last after 34, or 17 without one starved machine. 19 denials | bc155c99 | [5.7 CPU-seconds for each server](a-crowd-shares-its-answers.md#where-the-time-goes), on machines that are 8% idle |
| The same with 1,000, and 20,000 marks at the heal | Never run | Passes, with P6 | **Missed, and failed.** 96,501 denials. The heal's marks held within 2.2 s | dbbcd88d | The leader's loop was full. It would now be at [95% by estimate](a-crowd-shares-its-answers.md#the-leaders-loop), and that was not run |
| A start with 45,000 devices and a million marks | 1.7 to 2.8 CPU-s | Under 1 | **Missed.** 1.45 in a crowd, and 2.6 alone | dbbcd88d | [The JVM's boot, the compiler and the warm-up](storms-of-300-and-1000-servers.md#ten-times-the-data) |
| The same with ten times the data | | At most a fifth more | Met: 1.43 and 2.56 | dbbcd88d | |
| The west's share of the peak on 300 servers | 40 cores | 16 | **Missed.** 45, with 12% withheld | bc155c99 | [Two wake-ups for each request, and only the quick compiler](storms-of-300-and-1000-servers.md#the-wests-cores) |
| An idle server | 7.5 CPU ms a second | 3, with 1 shard or 15 | **Missed.** 8.6 and 8.9 | e55de097, d11c7c7b | Four renewals a second and the audit's questions take 5 |
| One record's change at 450,000 devices | 2 to 4 s | 0.2 s | Met: [82 to 142 ms](commands-first-at-a-start.md#one-records-change), in one run | Not recorded | |

## P9

Each new safety rule has a planted bug that a test catches, in the tables of [flat pages](views-as-flat-pages.md#p9), [patches](patches-on-the-wire.md#p9) and [a neighbour's snapshots](a-neighbours-snapshots.md#p9-and-what-else-could-go-wrong). We checked that `scripts/plant_bugs.py` still fits the code, and did not run them again.
[A lab](links-records-and-starts-from-outside.md#snapshots-and-turns) started servers from eight kinds of deleted, replayed, cut and spliced snapshots, and none lifted a revocation. Known issue 66 is the one window that we know of.

## Known issues

At fe375315 all twelve cases that show issues 4, 22 and 26 to 31 still fail as described, so none of those is gone. Issues 2 and 21 are the storms above.

## Older mechanisms

| Mechanism | Now | Why |
|---|---|---|
| `MarkPace`, which spaced bulk marks | Deleted | The window bounds the same thing |
| `Arrears`, which spread a heal's changes | Deleted | A lease no longer waits for them |
| A crowd's yielding while its region is late | Deleted | [A quarter of the CPUs](a-storm-with-and-without-yielding.md#a-quarter-of-the-cpus-instead) replaced it |
| `StartTurn` and `CrowdShare` | Kept | Starts still fill the machine for a minute |
| `MarkWindow` and `BulkTurns` | Kept | A flood still costs leases with them, and level 6 needs the window |
| `HeapTrim` | Kept | 300 servers already take 94 GB with it, counting shared pages for each |

We did not run a crowd without any of those that we kept.
