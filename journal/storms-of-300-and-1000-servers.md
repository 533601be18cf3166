# Storms of 300 and 1,000 servers

## The questions

1. With [a neighbour's snapshots](a-neighbours-snapshots.md), does `restart-storm.json` pass at the peak with 300 servers of half a core? How soon do they open, against an aim of 2 s for half and 5 s for the last? And how many cores does the west's share of the peak take on them?
2. With 1,000 such servers, do an import of 45,000 devices and a million marks deny nothing, lose no lease and change no leader? Does the storm pass when its heal brings 20,000 marks?

One machine cannot answer either, since it gives each server a tenth of a core or less.
A miniature with four servers on two CPUs opened two of them after 1.7 to 1.9 s, and the last after 3.4 to 3.9. We expect a third more on machines whose traffic passes through tunnels.

## The answers

| | Result | Half open, and the last | Good requests denied | Owed denials with no answer |
|---|---|---|--:|--:|
| *300 servers, [before](a-restart-storm-on-many-machines.md)* | *Failed* | *8 s, 20 s* | *7* | *1,201* |
| [300 that borrow snapshots, and open cold](#300-servers-that-open-cold) | Failed | 5 and 6 s, 12 and 13 s | 363 | 5,815 |
| [300 that also warm up](#300-servers-that-warm-up) | **Failed, by three RADIUS logins that timed out** | 7 and 8 s, 15 and 17 s | 0 | 0 |
| [1,000: an import and a million marks](#1000-servers-an-import-and-a-million-marks) | **Failed** | | 1,144 to 2,470 | 0 |
| [1,000: the storm](#1000-servers-the-storm) | **Failed badly.** The witness's leader is full | 14 and 20 s, 26 and 24 s | 96,501 | 8 |

[A later run](a-crowd-shares-its-answers.md) follows up the leader, the import and the three time-outs.

No run permitted a revoked shell. Each is a single run. Together with the trials they took about 360 core-hours.

`bench/crowd_machines.py` has the steps of every run here. Sixteen servers share a machine of eight virtual CPUs. Every other process has a machine of its own, and the load has 10 to 16. Regions are 40, 60 and 80 ms apart.
All traffic passes through tunnels in user space, whose cost falls on the same CPUs. In the first run, those CPUs needed about 1.8 times as long for a start as the machine of our other figures. The later runs had quicker ones, whose hosts withheld more.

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

## 300 servers that warm up

**No command got a wrong answer or a late one, and the drill still failed.** Three RADIUS logins of 579,000 timed out, and worked at their next server. The build was dbbcd88d, with seed 61415.

All three were sent by one load machine of fifteen, while its host withheld 39 to 44%. Two of them went to an eastern server that no fault had touched. We think that this machine's tunnel dropped the datagrams, but no counter shows it. We did not run again.

None of 12.8 million good requests was denied, and all 3.0 million denials that were owed came. Marks held within 0.8 s, and 1.1 s after the heal. No leader changed, and all 142,419 acknowledged records that the check sought were found. A command took 9 ms at the median and 97 at p99.

| Seconds from the kill | Servers | First | Half | 90% | Last |
|---|--:|--:|--:|--:|--:|
| The limit | | | | | 0.5 |
| **First storm: open** | 300 | 2.5 | 7.2 | 11.6 | 15.3 |
| It has read its snapshots | 300 | 1.0 | 2.5 | 7.0 | 10.0 |
| **Second storm: open** | 300 | 3.0 | 7.7 | 12.0 | 17.0 |

| Up to the 90% of the first storm, in percent | User | Kernel | Disk | Withheld | Idle | Bytes |
|---|--:|--:|--:|--:|--:|---|
| The servers' machines | 58 | 19 | 0 | 4 | 18 | 294 MB received |
| The witness's leader | 15 | 17 | 0 | 22 | 45 | 127 MB sent |
| Its followers | 12 | 9 | 1 | 4 | 74 | 23 MB sent |

The servers borrowed 124 and 161 bases, and fetched no view. The last tenth were all in the second wave. Half of them were on three machines in the first storm, and on three in the second. Before the storms they used 42 cores.

**The aim of 2 s and 5 s is missed, and CPU stands in the way.** By the 90%, the machines had worked 4.5 CPU-seconds for each server, and each has half a CPU. Half open at 2 s would need a start and a warm-up of 2 CPU-seconds together, and the last at 5 s would need 2.5 with its first requests.

The million marks were saved before the drill, by three writers, in 82 s. One writer had taken 207 s, since each batch of 5,000 takes 0.5 to 1 s from end to end. Fourteen had taken 214 s, and been refused 290 times.

**This build has a bug of ours.** Its warm-up reads up to sixteen pages of busy lines, and not one, because the copy of `Core` that it runs on does not know that it is in a crowd. Servers read 2,280 lines on average. The build of the table above did read one, and so does the product now.

## 1,000 servers: an import, and a million marks

They had 63 machines. The load was the peak, for 240 s, with seed 61411. The hosts withheld 11% of the servers' CPU, and 60% or more of single machines'.

**It failed.** No leader changed, no command timed out, and marks held within 2.0 s. But servers lost their leases twice, and good commands were denied.

| From | What | Took | The limit | What went wrong |
|--:|---|--:|---|---|
| 25 s | 45,000 devices are imported | 18 s to save | | |
| 38 s | The followers send them, 12 MB to each server | 9 s | 9 s for 12 GB, at the 0.65 GB a second that each reached | 333 servers had no lease, most for under 2 s and some for 5. They denied 1,817 commands and probes |
| 46 s | A million marks are written | 152 s | 40 s for 51 GB | The shard stalled for 2 to 3 s at 110, 117 and 170 s. At 117, 222 servers had no lease and 1,038 commands and probes were denied. At the other two, 2,100 mints were refused |

| In percent, import and then marks | User | Kernel | Disk | Withheld | Idle |
|---|---|---|---|---|---|
| The servers' machines | 17, 16 | 14, 14 | 1, 1 | 14, 11 | 54, 57 |
| The witness's leader | 20, 20 | 27, 29 | 2, 4 | 10, 9 | 41, 39 |
| Its followers | 23, 13 | 31, 20 | 5, 4 | 12, 7 | 31, 57 |

We did not record when each server had the change, so there is no tail to give. The servers used 77 cores before the import, and 109 during the marks.

- **The lost leases of the import are not traced.** They began 1.7 s after the bytes did, on 54 of the machines, so a third of the servers took no renewal from that moment. A follower stops polling while it fetches, if its last reply had no losses. That is our first suspect. The second is that 1.3 GB a second made the tunnels drop renewals.
- **The stalls are not traced either.** Two were exactly a minute apart, which suggests a member's snapshot. At 117 s the leader's host withheld a quarter, and its loop was two thirds busy.
- The checker counts 2,470 wrong denials. Of those, 1,144 are the above. Another 631 say that a login name was retired. Our flood did that, behind the checker's back, and they are our mistake. It lists no reason for the other 695, which we take for more of the same. **Write such marks before a drill, not during it.**
- We had feared that [an import's bytes double](patches-on-the-wire.md#what-it-costs). Here no chunk reached a server before the switch. As deltas it would be about 8 MB each in place of 12, so we left it.

## 1,000 servers: the storm

This followed on the same cluster, so each server had 90,000 devices. Another region saved 20,000 marks during the cut. The seed was 61412.

**It failed badly.** For 30 s after the first kill and 15 s after the second, the witness's leader could not keep up. It changed twice. Servers that had opened denied 96,501 good requests for want of a lease or of the store. Eight probes that were owed a denial timed out.

**The heal itself was clean.** No command was refused for want of a lease from 144 s to the end, and every server enforced the 20,000 marks within 2.2 s. While connected it took up to 2.15 s to see a mark on every server, and the checker found no late permit. All 147,667 records that it sought were there.
Another 94,000 probes were refused after the run, when the load sent its last ones all at once.

| Seconds from the kill | Servers | First | Half | 90% | Last |
|---|--:|--:|--:|--:|--:|
| The limit | | | | | 0.5 |
| **First storm: open** | 1,000 | 2.3 | 13.8 | 23.5 | 25.9 |
| It has read its snapshots | 1,000 | 0.7 | 3.0 | 8.0 | 10.1 |
| **Second storm: open** | 1,000 | 2.5 | 19.6 | 20.8 | 24.1 |

| Up to the 90% of the first storm, in percent | User | Kernel | Disk | Withheld | Idle |
|---|--:|--:|--:|--:|--:|
| The servers' machines | 32 | 12 | 1 | 9 | 46 |
| The member that led from 77 s | 31 | 20 | 1 | 5 | 43 |

They borrowed 401 and 565 bases, and fetched no view. The last tenth were spread over 46 machines. **They were waiting for one thread**: the leader's loop was 80 to 97% busy, while half of the servers' CPUs stood idle.

With 1,000 servers that thread has little to spare at any time. It was 37% busy before the import, and 55% in the cut, between the storms. The thread that carries its messages was at 50 and 70%.

We then restarted them twice more under the same load, with no cut, and profiled the leader's loop for 13 s each time.

| | With the warm-up | Cold |
|---|---|---|
| Half open, 90%, and the last | 8.7, 10.9, 21.3 s | 3.7, 6.0, 10.6 s |
| Commands that timed out, took over 2 s, or were refused | 0, 0, 6 | 136, 1,417, 0 |
| Changes of leader | 1 | 0 |
| The loop's samples in pages of busy lines | 31% | None |
| In `Witness.report`, which lists all servers | 18% of the new leader's | 26% |
| In encoding replies, those lists among them | 14% of the new leader's | 19% |

So the warm-up is still needed at this size, and its pages of lines are the largest single load on the leader. Most were wasted: 1,663 of the 2,000 starts in the cut got no line in time. Why the cut made it so much worse is not known, since we have no profile of it.

### What would help, in order

1. Read one page of lines, as was meant, and have the leader keep its newest page encoded for a second. A thousand servers ask for the same one.
2. Keep the list of all servers encoded too, or tell each server only its own place. Every new server asks for it, to learn who sends disconnects and to compare keys, so its cost grows with the square of their number.
3. Profile a storm in a cut.
4. Keep polling during a fetch, whatever the last reply was.
5. Give the witness of so large a region no devices of its own, so that cold servers' reads do not share a thread with their leases.

## Ten times the data

Five starts of each, in turn, on two CPUs of one otherwise idle machine, whose host withheld 14%. The build was dbbcd88d, so a crowd's start includes its warm-up, with no busy lines to read. The median and the range.

| CPU-seconds | 45,000 devices, a million marks (23 MB) | Ten times that (203 MB) |
|---|---|---|
| A crowd's flags, until the first right answers | 1.45 (1.29 to 1.78) | 1.43 (1.30 to 1.70) |
| Three seconds later | 2.11 | 2.54 |
| A lone server's | 2.63 (2.17 to 3.33) | 2.56 (1.93 to 2.80) |
| Three seconds later | 3.58 | 4.21 |

**A start costs no more at ten times the data.** Reading the rest afterwards adds a fifth. The aim of one CPU-second is missed, and the warm-up has moved it further away.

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
