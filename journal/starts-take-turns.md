# Starts take turns, and snapshots cost less

## The problem

In a storm of 56 servers on six CPUs the first answered after 15 s and the last after 69, because all starts shared the CPUs and so all ended late. Thirty seconds later 36 of them rewrote their whole snapshot at once.
The targets were 1.0 CPU-seconds for a start with `crowded.options`, from 1.7, and 0.15 for a rewrite, from 1.4.

The figures below are of one server on two CPUs of a busy virtual machine, with 45,000 devices, 8,200 principals and a million marks.
Its speed drifted by a fifth within minutes, so only the tables whose variants alternated resolve small differences.

## All of it

Five alternating starts of each, until the API was open too, as the median and the range in CPU-seconds. The newer build's crowded flags include the native accessor below.

| | 0.4.0 | ef5f4e3d |
|---|---|---|
| Crowded flags, from a snapshot | 1.74 (1.38 to 1.82) | 1.30 (1.10 to 1.47) |
| The same with `-XX:-AOTReplayTraining` | 1.54 (1.43 to 1.75) | 1.05 (0.98 to 1.13) |
| Crowded flags, with no snapshot | 1.78 (1.74 to 2.05) | 1.50 (1.42 to 1.69) |
| Default flags, from a snapshot | 3.34 (2.90 to 3.46) | 2.82 (2.74 to 3.13) |
| Default flags, with no snapshot | 3.43 (3.18 to 4.20) | 2.81 (2.68 to 2.95) |
| A rewrite, crowded flags | 0.99 (0.89 to 1.02) | 0.18 (0.17 to 0.19) |
| A rewrite, default flags | 0.50 (0.47 to 0.68) | 0.21 (0.18 to 0.21) |

## A rewrite

| | CPU-seconds of the writing thread |
|---|---|
| 0.4.0, crowded flags | 0.82, 0.95 |
| 0.4.0, default flags | 0.51 |
| libsodium's seal and packed tables, crowded flags | 0.15, 0.19 |
| The same, default flags | 0.18 |

The two changes were not timed apart. Without the optimizing compiler the JDK has no fast SHA-256 or AES, and a seal makes one pass of each over 21 MB.
The native seal gives the same bytes, so no format changed. A random nonce would save the keyed hash, which we estimate at a third of what is left, but then no test could compare the two seals.
A server that got its devices as deltas, and has not restarted since, still encodes them all at each rewrite.

Rewrites are also put off (`Rewrites`). The machine's load average would not do as the sign of a short CPU, since it ignores a container's limits and `taskset`. The loop's own mean wait for a CPU does.
Our first version took every base that had no increment beside it for one that mends a gap, so a base that was put off once was written in the next interval. Its test caught that.

## A snapshot that needs no decoding

| Option | Verdict |
|---|---|
| Map the file, and check each page's seal at its first use, as the design had it | Not built. A page that fails in the middle of a decision has to be fetched while a device waits. Marks are spread by hash, so a serving server soon touches every page anyway |
| Decode a bucket of 44 devices at its first use | Not built. A few hundred devices touch a third of the buckets, so it only moves the cost into the first seconds of service |
| **Check every seal at the start, and decode single records at first use** (`Packed`) | Chosen. A damaged file is found where it always was, so nothing changes for P9 |

It is the form of an image from level 5, so a server with no snapshot gains too.

| CPU ms, and memory | 0.4.0 | Packed |
|---|---|---|
| From a snapshot: threads that have ended, mostly the reader | 250 to 339 | 185 to 225 |
| From the witness: the loop | 214, 297 | 154, 162 |
| The collector | 100 to 111 | 60 to 67 |
| MB, from a snapshot and from the witness | 139, 157 | 128, 140 |

**At first the whole start seemed no cheaper**: 1.33 to 1.43 against 1.24 to 1.39, two minutes apart, with every unrelated thread a fifth slower. We had expected 0.3 s, and by the threads it is about 0.15.

Two things had to become fixed. A prefix's hash code is now spelt out, because Java does not promise a record's. And an estate remembers every prefix length that it ever had, so two members would have cut different images of one view. Each bucket now names its own lengths.
A member or a restore that reads an image from a file still decodes all of it at once, so that it refuses a bad one.

## The JVM's share

The profile is flat, and most of it is the interpreter and the quick compiler. A fifth of the compiled methods were `java.lang.invoke` and the class-file writer, which spin about 220 classes in each start.
Five alternating starts each, with `crowded.options`:

| Added flags | CPU-seconds: median (range) |
|---|---|
| None | 1.31 (1.14 to 1.44) |
| `-XX:-AOTReplayTraining` | 1.17 (0.95 to 1.29) |
| `-Djdk.reflect.useNativeAccessorOnly=true` | 1.22 (0.99 to 1.39) |
| Both | 1.01 (0.85 to 1.06) |
| Both, and compiling after five times as many calls | 1.01 (0.96 to 1.06) |
| Both, and less inlining | 1.08 (0.95 to 1.17) |
| Both, and huge pages | 1.19 (0.99 to 1.26) |
| Both, and the cache at a fixed address | 1.06 (0.93 to 1.09) |
| Both, and a first heap of 64 MB with no survivor copies | 1.07 (0.89 to 1.17) |

A log of loaded classes also showed that the build's rehearsal had never read a base, since its estate is too small to get one. It now deletes its increments first. That was not timed.

## Turns

| Option | Verdict |
|---|---|
| The lab starts a few servers at a time | It helps no real machine |
| Locks on files | Servers of different users share no folder that all may write, and a lock on a read-only file has only one holder |
| Poll for a free turn | Three hundred servers that try 32 names every 50 ms would take whole CPUs |
| **An abstract Unix socket for each CPU. A waiter connects to one holder, and tries them all when that one closes** | Chosen. About ten waiters wake for each turn, a killed holder frees its turn, and processes that are pinned to other CPUs do not wait for each other |

Sixteen servers with default flags and a small estate were restarted at once, on four CPUs that also ran the rest of their lab. The newer build has cheaper idle servers and members too, so not all of the gain is the turns'.

| Seconds until the device ports opened, in two storms each | First | Median | Last |
|---|---|---|---|
| 0.4.0 | 11.7, 12.6 | 16.8, 18.4 | 19.6, 18.9 |
| With turns (a3f7a381) | 5.4, 5.3 | 7.7, 7.6 | 9.5, 9.7 |

A crowded server now starts with an idle server's share, in place of the lowest, since few start at once. The JVM's own 0.2 s before `main` takes no turn.
At first a waiter looked at nothing but its one holder, so a paused holder kept it for 10 s beside free turns. A model review found that, and a waiter now tries every turn twice a second.
Any local process can take the names, and so delay a start by a minute at most.

The device ports now open before the API and the metrics. That is worth less than we expected: the API was open within 0.01 CPU-seconds of the first answer.
