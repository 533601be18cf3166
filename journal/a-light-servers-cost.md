# A light server's cost

## The problem

The west's share of the peak took 52 cores on 300 servers, and 7 on six. That is 170 CPU ms a second for a server with 170 requests a second. The aim is 53.

`bench/crowd.py --servers 8 --marks 100000` now gives each server that load: 4.5 logins, 92 commands and 76 records a second, and the cluster's two revocations. About a third of the commands are the drill's probes of ended shells.
All figures are from four EPYC CPUs of a busy virtual machine, and are CPU ms a second for one server.

## Where it goes

At efb3beb7, in a window of 40 s.

| Thread | CPU | Wake-ups | µs for each | For |
|---|--:|--:|--:|---|
| Devices | 52 | 213 | 245 | 170 requests |
| The loop | 36 | 91 | 395 | Mints, logins, lines that are not cached, and six polls |
| Audit: copies, and the own disk | 50 | 340 | 147 | 64 groups, of little over one record |
| The compiler | 10 | 13 | | It falls to 3 in a minute |
| The API | 10 | 17 | 580 | 4.5 mints |
| All else | 7 | 22 | | Views, snapshots and every timer |
| **The server** | **165** | 696 | | |
| Its members' audit threads | 28 | 267 | | The same 64 groups |

We expected timers and polls to matter. They are 4%. The cost does follow the requests, but **each request costs five times what it does on a busy server**.
By `perf`, 59% is compiled Java, 28% the kernel and 6% the JVM's own code. No Java method has over 0.4%, and the stubs for virtual calls have 6%. That fits cold caches. The machine has no hardware counters to confirm it.
So there are two levers: fewer separate events, and less code for each.

## Less code: the JVM's flags

Each of eight servers had its own flags, in one run under even load. Cells are the server's threads plus its compilers, in windows of 33 s from the load's start.

| Flags | 1 | 2 | 3 | 4 | 5 | MB |
|---|---|---|---|---|---|--:|
| **The quick compiler alone, as shipped** | 156 + 21 | 166 + 8 | 160 + 4 | 168 + 3 | 168 + 3 | 109 |
| The same, replaying the rehearsal's compilations | 150 + 21 | 162 + 5 | 178 + 2 | 175 + 2 | 170 + 1 | 110 |
| The same, inlining three times as much | 164 + 119 | 163 + 37 | 168 + 19 | 174 + 20 | 161 + 12 | 146 |
| The same, without assertions and Netty's checks | 166 + 23 | 181 + 7 | 181 + 3 | 200 + 3 | 173 + 2 | 107 |
| Both compilers | 172 + 80 | 161 + 67 | 142 + 33 | 129 + 33 | 120 + 16 | 136 |
| Both, replaying | 163 + 24 | 168 + 10 | 166 + 6 | 171 + 8 | 161 + 4 | 120 |
| Both, replaying, optimizing after an eighth of the calls | 153 + 25 | 170 + 9 | 171 + 6 | 166 + 7 | 156 + 5 | 118 |
| The optimizing compiler alone, at a tenth of its thresholds | 155 + 178 | 142 + 55 | 133 + 53 | 115 + 26 | 112 + 30 | 122 |

[An earlier try](a-cheap-server.md#what-a-wake-up-costs) saw no gain from the optimizing compiler, because its window was 8 s. It does save over a quarter, but only after two minutes and 7 CPU-seconds.
In the first minute, which is the one after a storm, it costs 35 to 40% more. **So the flags stay.** A crowd that has CPU to spare at its starts can set `LATCHKEY_JAVA_OPTIONS=-XX:TieredStopAtLevel=4`.

## Fewer events: records share their syncs

A group of audit records cost a server and a member 1.2 ms, whatever its size. A crowded server now starts its groups at least 50 ms apart, unless a record is urgent or its sender is alone.

| | efb3beb7 | 5ad009e6 |
|---|--:|--:|
| The server's audit threads | 50 | 26 |
| Its members' audit threads | 28 | 15 |
| The loop, which did not change | 36 | 42 |
| The whole server | 165 | 150 |
| Its wake-ups | 696 | 477 |
| An accounting record's median and p99, ms | 11 and 117 | 38 and 138 |

These are single runs, twenty minutes apart, with others' changes between them. The loop's row suggests that the machine had become a sixth slower.
**The price** is that a device which waits for each record gets 20 a second from a crowded server that has other senders. A gap of 80 ms would save about 8 ms more, by count, and allow only 12.

## What stands in the way

**The aim of 53 is missed by far.** The kernel alone has 46 of the 165, and a third of that is switching to and from sleep. With both compilers warm and the gap together we would expect about 105.
A server that handles one request at each wake-up cannot be cheap on these machines. What would reach the aim is fewer, busier servers.

| Not built | Would save | Why not |
|---|--:|---|
| Turn the optimizing compiler on after some minutes | 40 | The JVM cannot: a method that it was once told to leave out stays with the quick compiler. We did not try high thresholds, which would leave the code a tenth slower meanwhile |
| Deny an ended shell without asking its shard | Up to 15 | A new login may have its line. Most such commands are the drill's probes |

An idle server took 6.4 after that load, of which the loop had 3.3 and the audit's questions 1.6. One that has never had a load runs its polls in the interpreter, and took 13 to 18 in its first minute, with no start-up cache. [The reasons](an-idle-server.md) stand.

**Fifteen shards are still not measured.** We grew a region to 15 on four CPUs, and its 42 new members had not finished when our time ran out. `bench/crowd.py --shards 15` needs a larger machine, and has not been run.
