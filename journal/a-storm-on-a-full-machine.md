# A restart storm on a full machine

## The problem

At 7a5f10a the full-scale restart storm left commands unanswered, and its last server answered after 16 s. We sampled every thread's CPU time and its wait for a CPU twice a second,
through a shorter workload with the same load, the same million marks and two storms in 85 s.

A new server's main thread got a fifth of a CPU, and waited for the rest. The optimizing compiler took two to four times as much as it did, and so did handshakes with clients that the
server could not yet serve. The machine showed four or five idle CPUs meanwhile. We blamed the load's high priority, but the same happened without it: this kernel queues
a woken thread on a busy virtual CPU rather than wake a halted one. So idle CPUs were no headroom, and only less work could help.

## What a start costs

One start on two CPUs took 7.3 to 9.7 CPU-seconds, of which the optimizing compiler had 2.1 to 2.8 and the quick one 1.5 to 2.1. Two runs each, on a machine whose speed varied by half.

| Each row adds to the one above | Seconds to the first answer | Optimizing compiler, CPU-s | Kept |
|---|---|---|---|
| 85620f7 | 5.1, 3.9 | 2.8, 2.1 | |
| Optimize a rehearsed method after 32,768 calls, not 2,048 | 3.8, 3.4 | 1.5, 1.3 | At 16,384 |
| Map the cache at its own address | 4.1, 3.3 | 1.4, 1.2 | No |
| A first heap of 256 MB | 3.6, 3.8 | 1.3, 1.3 | No |
| Huge pages | 3.7, 4.7 | 1.3, 1.7 | No |

Less inlining in the quick compiler gave 2.4, 2.5, 2.9 and 3.5 s against 3.3 to 4.7. It is not in the product, since we did not measure what that code then costs under a stampede.
Without its warm-up a start took 2.05 s and 3.8 CPU-seconds, so even that would miss the aim of 1.5 s. The next thing to try is a cache recorded from one real server: today's comes from a whole lab in one JVM,
never reads a snapshot, and leaves about 550 classes for method handles to be made at each start.

We feared that a compiler at the lowest priority would never finish on a saturated server. Under a closed loop on four CPUs, a new server answered 155, 199, 277, 261 and 234 thousand a second
in its first five windows of 2 s. At the ordinary priority it answered 131, 185, 208, 223 and 209. The windows had short gaps between them, so a load with none may still hold it back.

## What steady traffic costs

Cores over 12 s, beginning about 25 s into the peak in three regions, and the optimizing compiler's CPU-seconds until then. One run each.

| Each row adds to the one above | Servers | Their device threads | Stores | Compiler: servers, stores, load |
|---|---|---|---|---|
| Servers optimize later, as above | 11.1 | 5.5 | 4.3 | 147, 89, 37 |
| So does every process. Two device threads and one API thread, not eight and four | 10.9 | 4.8 | 4.9 | 137, 70, 36 |
| Less inlining, huge pages, and three device threads | 10.1 | 5.4 | 4.9 | 55, 38, 17 |

Fewer threads gained nothing that we could trust, so they stayed as they were. Less inlining took 130 CPU-seconds out of the first half minute (2523a77). We feared for the warm server,
but at the peak it took 8.48 cores with the flags and 8.72 without, and its device threads 4.49 and 4.48.

## The storm

| Build | Verdict | Last answer after | Sessions completed | Slowest command |
|---|---|---|---|---|
| b37bf76 | Failed: 23,168 mints were refused in the cut region | 18.2 s | 60% | 6.3 s |
| [Native TLS](native-tls.md), the optimizing compiler at the lowest priority, snapshots read beside the rest, the API opened last (ab3bd6e), and [a new throttle](holding-back-new-work.md) | Failed: 13,772 | 8.4 s | 65% | 4.5 s |
| Also less inlining (2523a77), a throttle that bears a longer backlog, and a cheaper load | Passed | 4.6 s | 80% | 2.2 s |

The slowest command counts from when it was due, and so includes its tries at closed ports. These are single runs in which several things changed at once, and the third had less other work beside it.

The pass did not carry over to the full workload. At 0166927 [three fresh seeds](../docs/overload.md#what-was-measured) had no wrong or missing answer to a command, and every server answered within 7.5 s. But all three failed
on refused mints. The load took 9.3 cores in them against 8.3 in the run that passed, so the machine was slower. Commands queued for 100 to 400 ms even between the faults, and the throttle did what it is for. The drill excuses
a refusal only when 96% of the CPUs are busy, and on this kernel six or more stay idle while threads wait. Judging by the wait for a CPU would describe that better. We did not change it, since it would have been a new excuse, made to pass our own run.

An earlier trial had lowered every thread but the loop, and failed. The difference is that the quick compiler keeps its share here. With the rehearsal's profiles its code
carries no counters, and it is good enough for a path that is mostly kernel.

## Why 95% of the sessions cannot complete

The drill calls a session complete only if every one of its commands was judged, and a closed port judges nothing. In the full workload, the cut loses the sessions that cross
it, which is about 2.5%. Each storm also hits the sessions that are open in its region, about 7,500, and those that begin while the ports are closed, 1,350 a second. So even with ports closed for only 2 s, at most 93%
could complete. We kept the definition, and report the miss.

## Half failures on the same kind of machine

`half-failures.json` at full scale failed three times of three at 3400692, on good mints that were refused as `overloaded` beside one bad member. Two of those runs had over 160 CPU-seconds withheld by the host, and 33,140 and 44,947 such cases.
The quiet one had 167, all from another region. In alternating runs a548f32 refused none, but its load ran too late to be judged. So the throttle may cost P12 what it gains for P14, and that is open.

Seed 340500193 also had 12 wrong permits, whose examples we did not keep. That commit lacked the fix for a logged-out job's shell that borrowed a later login's rights, which this workload had shown before. At 6339eaf the same seed passed,
with no mint refused and the slowest login at 1.7 s. A seed does not fix a drill's timing, so that proves neither the cause nor the cure.
