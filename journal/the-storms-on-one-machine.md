# The storms on one machine

## The retransmit storm

Each run is `retransmit-storm.json --wan-rtt 80ms` with a fresh seed, alone on 32 EPYC CPUs. **All three failed.** None gave a wrong permit.

| Commit, seed | CPU-seconds withheld | Mints refused with no excuse | Good commands denied | Cores: servers, stores, load |
|---|--:|--:|--:|---|
| 99ff6597, 963893591 | 70 | 12,787 | 9 | 10.4, 5.2, 10.2 |
| 334dbf64, 904101845 | 31 | 7,715 | 2 | 10.3, 5.3, 9.8 |
| 42060239, 676929811 | **2,656** | 563,070 | 97 | 5.4, 2.5, 4.9 |

The first two runs' denials have [an entry of their own](a-woken-server-at-the-peak.md). In the third the host withheld two fifths of the machine, commands took up to 13 s, and a fifth of the sessions completed.
Its denials that we read came at 17 to 23 s, before any fault, as `overloaded`, `no_lease` and `no_store`. It does not show whether the woken server is mended.

`peak-in-one-region.json` **passed** at 42060239 (seed 43250653, 2 CPU-seconds withheld), with no mint refused and a command's p99 of 13 ms. `heal-flood.json` and `half-failures.json` were **not run**.

## Why mints are refused

We read each server's backlog, and its threads' time on a CPU and in the queue for one, every two seconds.

| A server of the busiest region | Device threads: running, waiting | Its loop: running, waiting | Backlog, ms |
|---|---|---|---|
| Before it or its neighbour fails | 1.0 to 1.1, 1.6 to 2.8 | 0.2, 0.5 | Up to 430, now and then |
| With its neighbour's devices | 1.6 to 1.9, 2.0 to 2.3 | 0.2, 0.6 | 100 to 330 when it answered; commands took up to 2.5 s |

**The survivor needs about 2.2 cores for its device threads, twice its usual, and gets 1.7.** It has four threads ready to run for all that time. The machine is over four fifths full before any fault, and Linux shares it out by session: each server has one share, and the load's processes have several each.
So the throttle is right to refuse. Commands are already late, and more sessions would make them later.

The same code on nine CPUs of its own carries twice the survivor's load with a p99 of 11 ms. A fourth thread did not help: [with three](device-threads.md#the-storm) it refused 6,672.
We expect that passing the drill takes less CPU over the whole machine, or servers with CPUs of their own. [Extra weight for the servers](sharing-one-machine.md) might do too, but was removed once because it only makes the drill easier.

## One job

`one-job.json --brief` at 7f951b49, on four CPUs of a busy machine. Its two servers share one of them. Both runs passed the checker.

| Scale, seed | CPU-seconds withheld from the whole machine | The job's sessions refused | The others' |
|---|--:|---|---|
| 0.5, 430396589 | 18 | 0 of 2,816 | 0 of 2,912 |
| 0.8, 790292445 | 27 | 2,998 of 4,496 | **1,417 of 4,522** |

At 0.5 the servers now carry everything, where [0.6.0's code](bugs/k138-the-storms-at-level-6.md#the-smaller-drills-on-the-releases-code) turned away 596 of the others. At 0.8 the others alone ask for about 200 sessions a second, which is more than the 190 that got in. The job still gets a quarter of those. **The goal is missed**, and known issue 20 stays.

## The storm again, and a throttle that was wrong

These are all the later runs at full scale, each alone on 32 CPUs with a fresh seed. **All failed.** None gave a wrong permit.

| Code | Seed | CPU-seconds withheld | Mints refused or timed out with no excuse | Good requests denied | Sessions completed |
|---|---|--:|--:|---|--:|
| 85cbf0c7 | 680556412 | 749 | 207,229 | None | 72.2% |
| With [help between threads](one-late-thread.md#built-again-in-070) | 242808812 | 33 | 1,950 | None | 99.9% |
| The same, on and off | 224677780 | 44 | 735 | 2 look-ups | 97.0% |
| With help | 650021089 | 74 | 5,725 | None | 95.8% |
| ee161d0a, which also has the fix below | 745608438 | 469 | 91,302 | 9 commands | 83.2% |

Every such denial came within 0.8 s of [a paused server's wake](a-woken-server-at-the-peak.md#what-later-runs-showed), in the examples that we read.

**We had said that the throttle was right to refuse. That was only half true.** In the second run the survivor refused nothing, with 54,000 requests a second and a backlog of 230 to 480 ms.
Every refusal was at its restarted neighbour, which answered commands in 3 ms, and turned away nine tenths of its 160 mints a second for half a minute.

A starting server refuses mints, which uses up its leeway and leaves it an estimate of a few a second. It then heard the region's backlog, which stayed over 250 ms, and so it never measured anything else. Its refusals only sent clients to the survivor.
For its first 15 s a server now overlooks a region's backlog that is under 700 ms (7f074caa). In `PressureTest` that takes the refusals from 7,173 of 8,000 to none.

**The fix is not enough when the survivor is really full.** In the fourth run its backlog reached 736 ms, and it refused mints from 90 to 106 s. The restarted server went on to the end. A server that has refused much gets its leeway back only at a shorter backlog than one that has not.
Overlooking the region's backlog for good would mend that, but it is also how a full shard holds mints back. We did not try it.

The survivor's device threads ran 1.7 to 2.1 s in each second, and waited 1.8 to 2.2 s, with 4 to 5 CPUs idle. The load took 10 cores, the servers 10 and the stores 5.4.
When the host withholds 2 to 6 CPUs more, mints are refused before any fault.
