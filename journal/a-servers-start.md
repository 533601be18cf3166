# What a server's start costs

## The problem

A restart storm failed on slow, cold servers. With a million marks and two CPUs, a start took 2.4 to 3.8 s, 4.2 to 6.8 CPU-seconds and 400 MB. The aim was 1.5 s, 2 CPU-seconds and 128 MB.

In a storm on a full machine we sampled each thread's time on a CPU and its wait for one. A new server got about half a CPU in all, as every other process did, however many of its threads were ready.
So a start there lasts as long as all its work does, and doing things side by side gains nothing. Only less work helps.

A profile at 3bca5c1, in CPU-seconds out of about 4:

| Where | | What it did |
|---|---|---|
| The quick compiler | 1.08 | 4,800 methods at 0.2 ms each. Its own profile has no hot spot |
| The optimizing compiler | 0.79 | 340 methods, nearly all hot only because of the snapshot, old audit records, or the JDK's own start |
| The warm-up, on four threads | 0.7 | 1,200 connections, mostly interpreted |
| Reading the snapshot | 0.39 | Two thirds for the 45,000 devices. The marks are already flat arrays, and cost little beyond their seal |
| The JVM before `main` | 0.3 | Loading a whole cluster's classes, and checking the signatures of three jars |
| The collector | 0.26 | 28 collections, which grew the heap to 368 MB around 75 MB |
| Old audit files | 0.12 to 0.3 | Parsing the live file, and linking 30 foreign functions for Zstandard |
| TLS | 0.16 | Loading BoringSSL, and the JDK's table for P-256 |

## How we measured

The virtual machines changed their speed by up to half within a minute, and had no counter of instructions. So variants alternated, and a fixed piece of work ran beside each start on the same two CPUs.
Dividing by its time cut the spread of a variant from about 25% to about 10% either way. A difference of under 5% below is still within the noise.

## All of it

Eight alternating starts each, as the median and the range, while the machine was slow.

| | Seconds | CPU-seconds | MB |
|---|---|---|---|
| 3bca5c1 | 3.49 (2.76 to 3.97) | 5.82 (4.69 to 6.72) | 355 |
| d59e16f | 2.49 (2.15 to 2.72) | 3.88 (3.38 to 4.23) | 154 |
| **The same without its compiler settings**, as it now is | 2.50 (2.21 to 2.75) | 4.16 (3.70 to 4.58) | 165 |

A small storm filled an 8-CPU machine: 300 sessions a second, the whole fleet, a million marks, and two restarts of a cut region's two servers, with their snapshots deleted or old. One run each, with seed 771. The builds were made before these commits were rebased.

| | Last answer after | CPU-seconds until the ports opened | Sessions completed | Commands' p99 from the send | Verdict |
|---|---|---|---|---|---|
| 3bca5c1 | 15.0 s | 7.3 to 8.9 | 63% | 150 ms | Passed |
| 63d366f | 12.1 s | 5.4 to 6.6 | 68% | 332 ms | Failed |
| 9804dc4 | 13.6 s | 4.5 to 6.3 | 66% | 311 ms | Passed |
| 4cf9b9b | 10.5 s | 4.1 to 5.7 | 68% | 295 ms | Passed |

The commands' tail doubled. The later builds let in 7 to 16% more mints on a machine that was already full, and held other changes too, so we do not know the cause.
At 400 sessions a second, 63d366f gained next to nothing: 17.1 s against 17.9. It also failed there, with 73 permits later than 2 s, where 3bca5c1 passed.

## Each change by itself

Each row undoes one change in d59e16f or a build just after it. It gives the extra CPU, scaled by the fixed work, as the median of seven or eight alternating starts.

| Without | CPU | MB |
|---|---|---|
| AES-GCM from libsodium, in the same format (5e856da) | +17% | Same |
| Reading old audit files after the warm-up (5e856da). That only moves their cost. A server that exports reads them at once, since `ExportIT` caught it reporting no lag | +11% | +30 |
| A cache recorded from one real server (2f2cd15) | +10% | +26 |
| A warm-up of 400 connections in 5 round trips, not 1,200 in 20 (63d366f) | +10% | +5 |
| Dialling the witness beside the snapshot (63d366f) | Within the noise | Same |
| A heap that follows its data (9804dc4) | Within the noise | +43 |
| Less inlining in the quick compiler (9804dc4, since removed) | +5% | +7 |
| That, and the optimizing compiler after 65,536 calls and not 16,384 (the same) | +11%, and the same time | +10 |

The first row is more than the 0.05 s of the profile, which had two flags that hurried the JDK's cipher to the optimizing compiler. That compiler gets no CPU on a full machine, and the flags are gone.

Five changes were not timed apart. The jars lost their signatures, which a log of loaded classes showed as about 0.2 s before `main`. Zstandard goes through JNI, which saves 0.05 s of linking. A table is edited with no map of touched
buckets (1ffed96), and an image is assembled as its parts arrive (3c4e792), so its 21 MB are not held beside the view. A server plays alone only while its store seems to be down (4cf9b9b).

## A gain that was a loss

We kept the two compiler settings on an argument: a method repays its optimization only after some 100,000 calls. We did not measure them under steady load, though [an earlier entry](starting-many-jvms.md#wrong-guesses) says to.
At the peak on separate machines, 40 to 50 s after a cold start, 18 servers then took 24.3 cores in place of 20.0, and a command's p99 rose from 91 to 307 ms. So both were removed.

On one machine, with two servers and about 3,000 commands a second each, the request threads' user time was then 103 µs a command at 3bca5c1, 181 with the settings, and 106 and 108 without them. We did not part the two settings.
The small storm above was not run again after their removal.

## What we tried and dropped

| Option | Result |
|---|---|
| Begin the warm-up while the snapshot is read | 1.59 s against 1.82 on six CPUs, and nothing on two. On a full machine, rounds that are played alone cost a server with no snapshot a fifth of its CPU, so we went the other way (4cf9b9b) |
| Keep the JDK's start-only packages interpreted, with 18 `CompileCommand` patterns | 23% worse. The JVM matches every pattern against every method that it compiles or inlines |
| Compile after 512 calls, and our own code after 128 | No gain. The interpreter took what the compiler saved |
| `CUSTOMIZE_THRESHOLD=-1`, so that method handles spin no classes | It does the opposite. The JDK's prebuilt invokers still count calls, and so customize at the first one |
| Reflection through the native accessor | 4% at most, and it would slow every message afterwards |
| Map the cache at its own address | No time, and some 25 MB that servers could share. It would give up the random placement of the JVM's metadata in a process that faces the network |
| The serial collector, huge pages, two compiler threads, no verification of bytecode | Nothing beyond the noise, apart from the optimizing compiler's share |
| A TLS context for each lane only when it is needed | Not built. All of them take 8 ms |
| No warm-up where the region has been idle | Not built. It would save 30% in the benchmark, which has no load, and nothing in a storm |

## Wrong guesses

- We expected the marks to be the cost. The devices are, since each is decoded by reflection and put in two maps.
- Less inlining first seemed to take 11% off. That was with a cache recorded under the usual inlining, in which small methods count as never compiled by themselves, so they stayed interpreted. With a cache of its own it is 5%.
- The server's own cache has only a quarter fewer classes than the general one. What it adds is the path through a snapshot, which the general one never took.

## Why `crowded.options` stays

Twenty-four idle servers of 4cf9b9b restarted at once on eight CPUs, twice each way.

| | Last answer after | CPU-seconds each | MB each |
|---|---|---|---|
| Defaults | 12.5 and 11.6 s | 3.5 and 3.3 | 164 |
| Defaults with no warm-up | 8.7 and 9.5 s | 2.4 and 2.6 | 156 |
| `crowded.options` | 8.2 and 6.3 s | 2.2 and 1.7 | 126 |

The defaults now fit such a machine's memory, but not the 8 s.

## What is left

Compiling is still nearly half of a start, and JDK 25's cache holds no machine code. The rest would need designs that we did not build: codecs made at build time (about a tenth), devices decoded at their first use
(about a fifth, and 15 MB), and certificates checked by BoringSSL (about 6%). About 50 of the 165 MB are the cache, and 40 the live data.

## Four CPUs

The light independent check used to fail on four CPUs with late answers. With the changes up to 9804dc4 and the early warm-up that we dropped, six runs on two such machines had none: the slowest command took 1.83 s, and one machine was 60% busy.
Two of the six failed all the same, on one wrong permit in the same session, which has nothing to do with speed. An exec request from another region was refused after 1.5 s, its shell started and stopped, and a command 15 s later was permitted.
The link between those regions was cut for the next 6 s, so we infer that the exec arrived when it healed, after the start record, and counted as a second shell.

## Later

With [late execs counting nothing](evidence-that-was-thrown-away.md) (8e29153), the lighter check passed six runs of six on three machines with 4 CPUs.

The compiler settings that 4a308ad took back were also in the only alternating runs of the peak that we made that day. They were on one 32-CPU virtual machine, where the C server that does nothing took 3.3 to 3.4 cores.

| | Cores | GB | Redemption p50, p99 ms | Record p50, p99 | Cached command p50, p99 | CPUs withheld by the host |
|---|---|---|---|---|---|---|
| a548f32 | 10.9 | 8.4 | 17, 156 | 9.7, 119 | 0.44, 18 | 0.2 |
| | 10.2 | 8.9 | 21, 125 | 12, 53 | 0.77, 23 | 0.8 |
| 2445300 | 9.3 | 1.8 | 22, 125 | 39, 135 | 2.4, 72 | 1.8 |
| | 9.4 | 1.7 | 9.0, 50 | 13, 57 | 0.51, 19 | 0.2 |

In a third run of each, the load ended during its warm-up and gave no figures. A change to the compiler's settings needs a run of the peak as well as of the start.
