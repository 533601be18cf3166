# Holding the peak on one machine

## The problem

The first full-scale drills gave right answers and 20-second waits. The machine had 32 CPUs for 18
cluster processes, the relay and the load, and other work besides, so none of these figures is a
clean comparison. They are single runs, good for finding a bottleneck and no more.

## What we found, in order

| Step | How we knew | Effect |
|---|---|---|
| The ahead-of-time cache replayed its rehearsal's compiler choices, and the rehearsal ran without C2 | A flat profile full of un-inlined getters, and `Compiler.codelist` showing 6,208 methods at tier 1 | 8464a2a. Servers went from 13 cores at half the load to 12.5 at all of it that was sent |
| A Netty channel for each connection | 9.4 cores in the device threads | The [listener](device-listener.md): 5.4 |
| A shard wrote an entry for almost every command | 270,000 context switches a second; the stores' profile was wake-ups | b90b767 leaves 2 ms between entries. The Raft and log threads went from 2.5 cores to 1.2 to 1.6, while carrying more. A mint or redemption waits 1 ms longer on average. We did not try other spacings |
| The generator requeued overdue arrivals at the back | Lateness of seconds while its threads were 60% busy | a529707 |
| Every JVM sized its threads for 32 CPUs | About 15 cores of compiler threads for the first 15 s, and a backlog that took 40 s to clear | 6d4e0a4 tells each its share. The p99 to authorize fell from 5.8 s to 0.23 s in a 45-second run, and the drill passed |

## Wrong guesses

We took the generator's lateness for a scheduler effect, since its threads stopped at 60% of a core
with CPUs idle, and tried more threads. The queue order was the main cause. The scheduler effect is
real too: threads spent two to four times as long runnable as running.

## What is left

The waits in a one-machine drill are still mostly the generator's own lateness. With the load on
other machines, and a 3 ms round trip to it, half the peak had a p99 of 22 ms through member faults.

A cold start is the weak point. A step from nothing to the peak, on cold JVMs with little CPU to
spare, still leaves some mints unsent in the first ten seconds. A [rehearsal under
load](starting-many-jvms.md#later-a-rehearsal-under-load) later cut most of that.

## 300 servers

With the usual flags, 300 servers taking in a million marks as deltas grew to 480 MB each, a store
leader to 9.9 GB, and the machine ran out of memory. Each mark copies a 4 KB bucket, and G1 answers
garbage by growing. 814adc4 caps the members' young generation, and gives servers in a crowded lab a
small serial heap without C2. We thought that sorting a batch into its buckets once would remove the
garbage. It would not: a thousand marks land in about as many of the 4,096 buckets. 08da41d gives each
bucket a side list of 16 marks, which cuts the copying by about six times.

The storm then fitted in 82 GB, and showed that 32 CPUs cannot carry it (seed 484963496, 200 sessions
a second). No revocation was lifted in 28,710 cases. But the machine was starved before the first
fault: 20 good commands were denied, requests timed out, and one server took 110 s to answer again.

## Drills that failed without a wrong answer

| Drill, commit | Why it failed | Since |
|---|---|---|
| `retransmit-storm`, 6d4e0a4, seed 161102547 | 2.3% of mints unanswered; the examples were in the cold first ten seconds, on a shared machine | Not fixed, and not run again |
| `restart-storm`, 6d4e0a4, seed 20817038 | The generator held back 14 revocations | [Fixed](the-load-generator.md), and not run again at full scale |
| `heal-flood`, three of six runs on a second VM | 1.5 to 7% of mints unanswered, in just the runs where the host withheld 156 to 888 CPU-s | |

Those six runs alternated 6d4e0a4 and 8359586. The healed region's p99 to redeem during the flood was
247, 295 and 111 ms against 193, 197 and 146, which shows no gain. The servers' memory fell from 7 to
14 GB to 4 to 6 GB.

The same two commits on `peak-in-one-region` gave a p99 to authorize of 73, 21,496 and 158 ms against
217, 520 and 367. The host withheld CPU in all six, so this may be a regression from the capped heap,
or noise. The starved run (seed 909630842) had 5,238 wrong denials, which we did not look into.
