# Starting many JVMs

## The problem

The first demo that ran (0717760) passed on two cores, but took 104 s to start and 155 s in all.
Each of its 19 JVMs spent 5 to 8 CPU-seconds before it served. A restart storm multiplies that
by 300.

## Where the time went

Per-thread CPU from `/proc` showed no single culprit in our code. About half was the two JIT
compilers, working on code that runs only at start: class loading, reflection, elliptic curves.
Most of the rest was that code, interpreted.

## Options

CPU-seconds for each process until the default lab serves. These are single runs on a 32-core
machine that other work kept at a load of 45 to 70, so only the large differences mean anything.

| Flags | Store member | Server |
|---|---|---|
| G1, both compilers (0717760) | 7.1 | 4.9 |
| The first compiler only | 4.1 | 3.0 |
| **Ahead-of-time cache, its method profiles switched off** | 5.2 | 4.0 |
| Ahead-of-time cache with its profiles (11e231b) | 3.7 | 3.0 |
| The cache, and the first compiler only | 3.5 | 2.7 |

With the cache, the first compiler only and the serial collector, the demo on the same two cores
started in 41 s and took 60 s.

## The choice

Every process uses the cache's classes, ignores its profiles, and keeps both compilers. Only the
demo and short commands give up the second compiler.

The cache needs a training run that loads what all three roles load. A server started alone never
gets past dialling its witness, so the rehearsal runs a whole cluster as threads of one JVM and
tells it the first half of the demo. That adds about 15 s to a build.

## Wrong guesses

- We first kept the recorded method profiles, because with them the second compiler stayed almost
  idle during a start (0.03 s against 1.4 s). That was no saving. The rehearsal runs with the first
  compiler only, so its profiles told the JVM that some 6,000 methods never deserve the second, and
  they stayed slow under load, at about three times the CPU. The first full-scale drill showed it.
  A flag that helps the start has to be measured at peak as well.
- We expected commands to gain as much as processes. picocli is not cached: it still loads from its
  jar. The three process commands skip it when their arguments have the usual form.

## Later: a rehearsal under load

The choice above left a new process slow for its first 10 to 20 s under load. In a step from nothing to
the peak, the compilers used 10 of 25 cores, and the other threads ran profiling code meanwhile.

So the rehearsal now keeps both compilers and runs 15 s of a drill's load, and every process replays its
profiles (23f6c58). Methods then go from lightly instrumented code straight to the second compiler.

The first 12 s of the peak on 18 new processes and 25 CPUs, alternating, p99 in ms:

| | Authorize | Mint | Redeem |
|---|---|---|---|
| No profiles (992a071) | 1,786 and 713 | 3,310 and 2,556 | 514 and 287 |
| No profiles, less inlining (`MaxInlineLevel=6`, `FreqInlineSize=120`, `InlineSmallCode=1000`) | 319 | 1,573 | 213 |
| **Profiles from a rehearsal under load** | 139 and 109 | 537 and 253 | 150 and 139 |

The build takes 25 s longer, and the cache grows from 63 to 80 MB. A machine with under 16 CPUs rehearses
with less load. A method that the rehearsal did not make hot is profiled late, but not never.

We nearly dropped this. Our first trial was a restart under true overload, where it made no difference
that we could see, because there the CPUs and not the compilers' order were the limit.
