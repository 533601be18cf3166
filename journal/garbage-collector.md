# The garbage collector

## The problem

At the peak the median wait to authorize is 0.3 ms, and the p99 is 6 to 20 ms. Safepoint logs from a run
with the whole peak in one region, each process pinned, showed why:

| | Pauses in 25 s | Median | Longest | Share of the time |
|---|---|---|---|---|
| A server | 67 to 80 | 5 ms | 13 ms | 1.6% |
| A store member | 13 to 17 | 16 to 20 ms | 60 ms | 1.2% |
| A load process | 19 to 21 | 13 ms | 32 ms | 1.1% |

Anything over 1% of the time is the p99. An idle CPU beside them woke within 0.2 ms at p99.

## Options

Single 45-second runs on 24 or 25 CPUs, the same flags for every process, load included. The machine was
near its limit in all of them, so a collector that needs more CPU loses for that reason alone.

| | p99 to authorize, ms | CPU-s: servers, stores | Servers' PSS | |
|---|---|---|---|---|
| **G1, as it was** | 15 and 23 | 269 and 275, 113 and 120 | 3.8 and 4.4 GB | |
| ZGC, soft limit 768 MB | 243 | 305, 143 | 5.4 GB | Pauses of 0.3 ms. It cannot use the start-up cache |
| Generational Shenandoah | 489 | 299, 155 | 7.3 GB | Pauses of 0.5 ms |
| G1, 5 ms goal, promote early, huge pages | 97 | 298, 130 | 4.4 GB | Pauses no shorter. The host withheld CPU |
| G1, 4 ms goal, young generation down to 16 MB | 225 | 321, 131 | 5.9 GB | 20 pauses a second of 5 ms each. The host withheld a whole CPU |

The waits in the last two rows mean little, but their pauses do: a pause costs about 2 ms before it copies
anything, so a small young generation only multiplies them.

ZGC then had three alternating runs against G1 on a 32-CPU VM: 8dd6e69, with and without the flags of 367c259. Each was
70 s of the peak in one region, and all passed. "Withheld" is how long the VM's CPUs waited for their host's.

| | Withheld s | p99 ms: authorize, mint, redeem | CPU-s: servers, stores | PSS GB: servers, stores |
|---|---|---|---|---|
| G1 | 125 | 137, 143, 54 | 509, 179 | 3.2, 4.5 |
| | 176 | 216, 222, 83 | 509, 183 | 3.2, 4.4 |
| | 282 | 475, 463, 198 | 517, 192 | 3.3, 4.6 |
| ZGC | 77 | 109, 110, 55 | 539, 204 | 4.3, 5.7 |
| | 79 | 75, 84, 42 | 543, 206 | 4.2, 5.8 |
| | 155 | 326, 326, 98 | 529, 217 | 4.2, 5.7 |

ZGC cost the servers 6% more CPU and the stores 13%, and both about 30% more memory. Its waits were
shorter, but so was its withheld time, which the waits follow. Whether it helps on a quiet machine is still unknown.

## What helped instead

An allocation profile put 38% of a server's garbage in Argon2, at twelve sign-ins a second: 19 MB for each,
alive through any collection that came during the hash, and so copied and promoted. 7f1aa5a reuses that
memory. The six servers' PSS after a cold step fell from 4.3 to 2.9 GB. We had guessed at the request path.

## Mapped files

We did not build cached state in mapped files. A million marks are 16 MB in 4,096 arrays, which a young
collection never visits, and a server with those and 45,000 devices has 44 MB alive. The pauses come from
short-lived objects, and most of a new server's memory is the JVM's own.

## Why a store member grows to 2 GB

It holds 200 MB. Its log shows the heap doubling in steps, from 0.6 to 1.7 GB in a minute, with no full collection and no
growth in what survives. We had guessed at the free ratio after marking, and lowering it on one member changed nothing. The steps fit G1's rule
for time instead: far below its maximum, it grows whenever pauses take over 1% of the time, and a member's take 1 to 2%. The maximum is a
quarter of the machine, here 31 GB, so a smaller machine or `-Xmx` should stop it sooner.

`-XX:MaxTenuringThreshold=1` on every process, in one pair of runs on 26 CPUs, took the stores' pauses from 18 to 22 ms to 13 to 19,
and left the servers' at 9. That is within what runs vary by, so we left it. In one server's pause the four workers took from 1 to 8 ms for
the same phase, so on a full machine a pause is probably mostly a wait for CPUs.

## Heaps that follow their data

At 0.2.0 a server and its three members held 8.3 GB at the peak. A member had 2.5 GB committed around 160 MB of live data, for the reason above. A fixed maximum would
cure that, but a shard's live data has no fixed size. So 1127d61 turns off G1's growth for time in members, and lets the free ratios size the heap at two and a half to four times what is alive.
A server grows by about 80 MB at a time. Both promote after one collection, since what outlives one is a line or a receipt.

The flags were timed only together. In alternating runs the four processes held 2.7 and 2.7 GB against 8.7 and 8.4, and later builds hold 1.9 to 2.2. A member now stops for 6 to 7 ms about every
1.5 s, where it stopped for 13 to 29. A server stops for 4.7 ms about every 0.7 s. That is 0.7% of the time, and with the queue that each pause leaves, it keeps a cached command's p99 above 4 ms.

## Marking a small heap

9804dc4 made a server's heap follow its data too, which saves memory at a start. At the peak the heap then stayed at 294 MB around 70 MB of data, and G1 marked all of it every two seconds, with a pause of 6 to 13 ms each time.
Its adaptive rule keeps room for a whole young generation, and that is most of such a heap. So servers now mark when old data fills 40% of the heap, which is also the share at which the heap is resized. A higher figure would make it grow at every marking.

At 700 logins a second on two like machines, 90 s had 2 markings and 368 ms of pauses with the fixed rule, and 12 and 518 ms without. The second machine fell behind, so their waits cannot be compared.
