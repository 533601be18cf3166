# Where a storm's time goes

## The problem

In the one run of `crowd-storm.json` with 300 servers, the last answered after 100 s. Three hundred starts of 1.3 CPU-seconds are only 12 s of 32 CPUs.
`bench/storm.py` now runs a drill and samples every process each second, so that the rest can be seen.

## The answer

A start does not have 32 CPUs, does not cost 1.3 CPU-seconds, and does not end when the ports open. These are cores in the first storm of seed 459451, at 153f2610.

| Seconds after the kill, about | Servers open | Starting | Open | Members, other regions, load and lab | Idle |
|---|---|---|---|---|---|
| Before it | 300 | 0 | 12.5 | 9.1 | 8.8 |
| 10 | 0 | 26.2 | 0 | 4.9 | 0.1 |
| 16 | 51 | 16.0 | 6.6 | 7.0 | 1.7 |
| 22 | 96 | 10.2 | 11.6 | 7.4 | 2.0 |
| 33 | 191 | 8.5 | 14.2 | 7.0 | 1.7 |
| 45 | 275 | 7.5 | 15.5 | 6.9 | 1.4 |

A server had used 2.07 CPU-seconds when it was first seen open. It then took 114 CPU ms a second for 5 s, 71 for the next 10 and about 60 after that, where a warm one took 50.
Of the 60, its loop had 20, the device thread 14, records 10 and the compiler 5 to 9. So servers that are open take twice the CPU of those that start, and **15 s needs a cheaper open server more than a cheaper start**.

Two more causes were unknown before.

- **A million marks took 48 MB, not 16.** A mark on a token has three fingerprints: its own, its owner's on that device, and its sign-in's. The snapshot was 55 MB, and every estimate had said 21.
- **Memory that this virtual machine has not used lately costs 2.5 ms for each MB**, against 0.06, in one test with huge pages. The guest gives free pages back to its host.

## Changes

| Change | Its own gain |
|---|---|
| A fingerprint in 8 or 9 bytes (`FingerprintBucket`), and the same bytes in an image from level 5 | A million token marks: 48 to 24 MB, in every process, snapshot and download. Its CPU was not timed apart |
| A snapshot's nonce comes from drawn bytes, and not from a hash of the page | The native hash and seal were 0.30 of a rewrite's 0.48 CPU-s for 58 MB. The 24 MB of marks, with no estate, now take 0.08, and 0.20 the first time in a JVM |
| A crowded server collects in full once its heap has grown by a third (`HeapTrim`) | One server had 270 MB halfway through the marks. Together with the first row, all servers' peak fell from 94 to 45 GB. The collector is now a third of the cost of taking a million marks, which we did not compare |
| The API thread ticks each 150 ms, not 50 | Thirteen wake-ups a second fewer, of 20 that cost about 2 ms. Not timed |
| A turn's holder shows life, so that waiters do not all give up after 10 s | Found by reading. Only its unit test shows it |
| The drill links snapshots where it copied them, and remembers process ids | Not timed |

## Tried and dropped

Twelve servers had a light load, three for each variant, in one run each. The cells are CPU-seconds for a server's first 30 s or so. Uneven load makes about 0.2 of noise.

| Option | Result |
|---|---|
| None | 3.25, 3.11 |
| `-XX:-AOTReplayTraining` | 3.31. The 0.3 that the start saves is spent afterwards |
| Reflection with method handles | 3.29 |
| Less inlining | 3.28 |
| Compile a rehearsed method at its 16th call, not its 128th | 3.26. In a slower run it was 3.55, and 3.72 at the second call |
| Compile later | 3.48 |
| Bouncy Castle's ECDSA for certificates | 0.035 less for three checks, and nothing for nine. The JDK's costs a start 0.13 |
| `SCHED_BATCH`, so that wake-ups preempt no start | 34 against 40 ms a second, then 40 against 42 with the CPUs swapped. Starts were the same |

Twenty servers on four CPUs are a poor model of 300 on 32. Members and the load take two of the four at any size, and the drill's probes are shared among fewer servers.
Such a run (seed 2) failed: open servers took 94 ms a second, four had not answered by the end, and 115 good commands were denied on a full machine.

## The storm

It ran once. **It failed**, and is formally unjudged, because the load ran out of sockets in its last seconds. Another lab ran on four of the CPUs for the set-up's first 85 s.

| | Seed 902806, before | Seed 459451 |
|---|---|---|
| The last answer | 100 s | 50.5 s |
| Memory of all servers | 94 GB | 45 GB |
| Wrong permits | 0 | 0 of 255,870 |
| Good commands denied through both storms, until the heal at 175 s | 0 | 0 |
| Good commands denied after the heal | 0 | **8,178** |
| P13 | Not judged | Not judged. The regions were cut off, and we stopped the search after 155 s |

The set-up took 230 s, most of it 300 servers hashing a million marks at about 15 µs each. We left it, since starting the servers after the marks would leave them no snapshots to replay.

**The heal is a third storm.** The denials began 2 s after it: 595 in two seconds, and thousands a second from 6 s on. The crowd went from 16 cores to 24 and then 28, and every other process got less.
Each of 300 cold servers reports to the directory at once, and within 15 s asks both other regions' shards for stray records. Since the last run, it also opens two tunnels beside each far member that answers.
By our count that is up to 32 relayed connections for each server. Four seconds after the heal the lab's relay reached its 20,000 descriptors and ended, which cut every region off for good.

The first 595 came before that, while the witness's leader got 70 to 100 CPU ms a second for a loop that had been using 280.
A late server asks for a third of a member's share, so when all 300 are late they outweigh a member a hundred times, and starve what they wait for.
Now all but the busy ones ask for an eighteenth while their region's backlog is 250 ms or more, or their lease is overdue.

A crowded server also keeps tunnels only beside a busy way, asks a far shard every five minutes on average, and waits 5 to 30 s after a cut before it reports. The relay survives a lack of descriptors.
**None of that has been run with 300.** Twelve crowded servers with a small estate passed a cut, a storm and a heal (seed 77310), which shows only that the wiring works.
Twenty-two passed too (seed 52817), once with the yielding and once without, so that shows no gain from it. Servers did yield, at the load's start and at the storm, and not at the heal.
The last answered after 44 s with it and 34 s without. The two builds differ in much else, and we did not trace that.
The cost is that a quiet crowded server's first request across a link that has just gone down may time out, and that the records which a region with no server left in its shard may wait ten minutes.

## What is left

- Each server takes all the marks of the cut at the heal, with code that has never run.
- Linux takes only ten changes of share a second from processes that have no rights, so such a crowd yields slowly. Our runs were as root.
- While a far region refused connections, each idle server spent about 45 ms a second dialling it, since a refused dial is repeated after 50 ms. It now has fewer reasons to dial, but does not back off.
- On a full machine a server puts off even its first base for up to five minutes. In the run of twenty only three had one, so most starts took an image.
