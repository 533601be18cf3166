# Storms of 300 and 1,000 servers

## The questions

1. With [a neighbour's snapshots](a-neighbours-snapshots.md), does `restart-storm.json` pass at the peak with 300 servers of half a core? How soon do they open, against an aim of 2 s for half and 5 s for the last? And how many cores does the west's share of the peak take on them?
2. With 1,000 such servers, do an import of 45,000 devices and a million marks deny nothing, lose no lease and change no leader? Does the storm pass when its heal brings 20,000 marks?

One machine cannot answer either, since it gives each server a tenth of a core or less.
A miniature with four servers on two CPUs opened two of them after 1.7 to 1.9 s, and the last after 3.4 to 3.9. We expect a third more on machines whose traffic passes through tunnels.

`bench/crowd_machines.py` has the steps of every run here. Sixteen servers share a machine of eight virtual CPUs. Every other process has a machine of its own, and the load has ten. Regions are 40, 60 and 80 ms apart.
All traffic passes through tunnels in user space, whose cost falls on the same CPUs. Those CPUs need about 1.8 times as long for a start as the machine of our other figures.

## 300 servers that open cold

**It failed.** The bytes are gone, and the servers open sooner. But the first to open then denied 363 good commands, and let 4,591 time out. No revoked shell was permitted.

The build was cada4151, with seed 61301. The hosts withheld 3% of the servers' CPU in the storms. P13 was not checked.

| Seconds from the kill | Servers | First | Half | 90% | Last |
|---|--:|--:|--:|--:|--:|
| The limit: 300 bare JVMs of 0.25 s on 152 CPUs | | | | | 0.5 |
| **First storm: open** | 300 | 2.1 | 5.0 | 9.0 | 11.6 |
| It has read its snapshots | 300 | 1.4 | 3.0 | 6.0 | 7.6 |
| Of those, it borrowed them | 204 | 1.3 | 2.6 | 4.8 | 6.5 |
| **Second storm: open** | 300 | 2.5 | 5.8 | 10.3 | 13.1 |
| Of those, it borrowed | 229 | 1.0 | 2.2 | 5.0 | 6.1 |
| *Before borrowing* | 300 | *2.3* | *8.2* | *13.6* | *19.4* |

Up to the 90% of the first storm, in percent:

| Machines | User | Kernel | Disk | Withheld | Idle | Bytes |
|---|--:|--:|--:|--:|--:|---|
| The servers' | 71 | 20 | 0 | 3 | 7 | 169 MB received, against 7,000 before |
| The witness's followers | 10 | 13 | 4 | 3 | 70 | 16 MB sent, against 6,700 |
| Its leader | 16 | 18 | 3 | 16 | 48 | 40 MB sent |

**No server fetched a view, and now the machines are simply full.** By the time 90% were open, they had spent 4.2 CPU-seconds for each server.

| One server's CPU-seconds | Until it opens | By 15 s after the kill |
|---|--:|--:|
| The quick compiler | 0.6 | 1.2 to 1.5 |
| The JVM's boot and the main thread | 0.6 | 0.6 |
| Applying the last minute's deltas to an old snapshot, which opens most of its pages | 0.35 | 0.35 |
| The audit log's first signature | 0.14 | 0.14 |
| Loops, TLS, the snapshot and the collector | 0.6 | |
| Requests, much of them interpreted | | 1.5 to 4.5 |

The last tenth were spread over eleven machines. They were last because they were in the second wave, behind open servers that were compiling and serving twice their share.

### What failed

| | Commands and probes | Cause |
|---|--:|---|
| Timed out at a cold server, within 15 s of a kill | 4,591 | **The product's.** See below |
| Denied as `overloaded` there | 893, of which 363 were good | The same |
| Timed out in all regions, from 150 s on | 23,712 | Every one is from a single load machine, of ten, while its host withheld up to 35%. We think that its tunnel dropped packets |
| Timed out at one eastern server | 315 | Its host withheld 49 to 60% |
| Met a closed port or a broken connection just *before* a kill | 613 | Our script allowed 50 ms between the machines' clocks, and they differed by 100. It now allows 150 |

In all, 5,815 requests that were owed a denial got no answer. A mark took up to 2.9 s to be seen on every server, and 4.0 s after the heal.
While the million marks were saved, before the run, the witness changed its leader three times and 32 servers logged that they had no lease. Its first leader said that both peers took 200 ms to answer it. We had no samples yet, and did not trace that.

### The first to open get everybody's devices

A device whose server is closed tries its next ones, and keeps to the first that answers. So the first servers to open collect the devices of all those before them in the list, and keep them. One had 837 requests time out or come late in its first second, where a server's share is 200.
Its code was still interpreted, and its compiler waited 2.5 s for each 0.7 s that it ran.

[An earlier change](commands-first-at-a-start.md) had deleted a crowd's warm-up, since "the first requests do the same work" and "a storm's clock stops at the open port". **That was wrong.** The first requests do that work while hundreds of others wait behind them.

Neither miniature on one machine showed it. Three real machines with 48 servers did, once we gave them 1.6 times their share of the peak and restarted two of them a second late. They had 20,000 devices and 300,000 marks. Each variant had two storms. The times are the mean of both storms and all three machines.

| | First open | Half | Last | Commands over 1 s | Timed out | Denied as `overloaded` |
|---|--:|--:|--:|---|---|---|
| Cold, as above | 2.7 | 5.5 | 8.9 | 761, 2,319 | 30, 150 | 15, 101 |
| Cold, and the JVM compiles what the rehearsal did | 3.1 | 7.7 | 11.9 | 1,299, 698 | 2, 0 | 3, 0 |
| A lone server's warm-up | 5.3 | 10.6 | 15.9 | 0, 0 | 0, 0 | 0, 0 |
| The same, and it compiles what the rehearsal did | 4.9 | 9.9 | 13.6 | 0, 0 | 0, 0 | 0, 0 |
| A brief warm-up, and it compiles what the rehearsal did | 4.0 | 9.9 | 13.4 | 3, 0 | 0, 0 | 0, 0 |
| **A brief warm-up** | 3.5 | 9.0 | 13.2 | 1, 0 | 0, 0 | 0, 0 |

The first, third and fourth rows are from one drill, and the others from the next. One machine lost 9% to its host in the first and 13% in the second, and the others 1 to 4%.

The brief warm-up plays 200 sessions, as the full one does, since the JVM compiles by counting calls. But only 20 have a login, which the shard must commit, and it reads one page of busy lines in place of sixteen. A thousand full warm-ups would send one shard 600,000 entries in a few seconds.

**So the aims pull against each other.** A right answer costs half of the servers 3.5 s more behind closed ports, and takes a start further from one CPU-second. We chose the answers: a closed port sends a device on at once, while a cold server holds it for 3 to 5 s and then denies a good command or lets a revoked one run.

| Also weighed | Why not |
|---|---|
| Warm up only if the region is busy | The only sign is the shard's page of busy lines. We expect that to be over half full at a tenth of the peak, and it is empty when the shard is behind |
| All of a machine's servers open together | They would all be cold together, on half a CPU each, and the quickest machine would still collect every device |
| A larger share of the CPU for a new server | A thousand interpreted requests a second need more than one CPU, and a crowded server has one thread for devices |

## The rest of a start

| Change | Gain |
|---|---|
| **Logging and TLS are loaded after the turn is taken** | Four idle servers on two CPUs, five storms each: half were open after 1.58 s (1.17 to 1.80) against 2.13 (1.42 to 2.17), and the last after 2.50 against 2.77. The newer build had other changes too |
| The turn is taken by the launcher, before the JVM boots | Not built. It would give the first wave another 0.3 s, and the last nothing. A shell cannot hold an abstract socket, so the rules for a paused holder would be written twice |
| The audit log's first signature waits | Not built. The first record needs it, and that comes within milliseconds of the open port |
| Bouncy Castle makes that signature | 21 ms against the JDK's 75, in a JVM that did nothing else. That is a twentieth of a start, for putting the link's key through other arithmetic |
| Compiling after four times as many calls | 1.15 CPU-s (1.06 to 1.39) against 1.25 (1.17 to 1.33), and the same two seconds later |
| No huge pages, a larger young generation, less inlining, or no verifier | All within the noise |

## The west's cores

At the peak, before any fault, the 300 servers used **45 cores**, against an aim of 16. That is 160 ms a second for each, at about 215 requests.

| Thread | User ms a second | Kernel | Turns on a CPU, a second |
|---|--:|--:|--:|
| Devices | 46 | 19 | 400 |
| The loop: leases, and reads and logins at the shard | 35 | 6 | 180 |
| Copies of audit records | 15 | 3 | 84 |
| The API | 9 | 1 | 32 |
| The compiler | 8 | 1 | 21 |
| All | 125 | 37 | 830 |

A request costs the device thread 300 µs, of which 215 are not the kernel's. The other regions' servers, on the same kind of CPU, take about 125 µs for all their threads together. A crowded server has only the quick compiler, and wakes twice for each request with nothing to batch, on a CPU that fifteen other JVMs have used since.

## The 399 closed ports of the earlier run

They were the checker's mistake. It stops excusing a restarted server 2 s after its first answer, and it blamed `west-server-49` from 72.28 s on. So it had seen an answer by 70.28.
That server was killed at 70.04. Its new process logged its snapshots at 74.9 and opened at 81.1. The answer can only have been the old process's, read late by a load that ran up to 612 ms behind.
The checker now counts only answers to requests that were sent after the kill. The history is lost, so this is shown for the one server that all the examples name, and not for each of the 399.
