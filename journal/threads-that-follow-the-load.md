# Device threads that follow the load

## The problem

[The last decision](device-threads.md) gave a server three device threads for every four CPUs. That is too many for a light load and too few for a heavy one.

- At ten times the peak, each of 57 servers spread 21,000 requests a second over eight threads. A request took 56 µs there, against 42 at the peak. The threads woke 0.45 times for each, and waited for a CPU 2.2 times as long as they ran.
- A server that takes over a neighbour's devices could use only three quarters of its CPUs for them.

## The options

All runs are `bench/peak.py`'s load on a server with nine of 32 EPYC CPUs, which was started afresh for each row. **Each row is one run** of 5 to 8 s, and no answer in those seconds was wrong. The two tables are from two machines.
"Waiting" is the seconds that the device threads together wait for a CPU in each second. Waits are in ms.

**Spare threads** (99ff6597) came first. The usual threads kept the listening sockets, and called a sleeping one when a queue stood at one of them.

| At the peak | CPUs withheld | Device threads' cores | Waiting | Cached command, p50 and p99 |
|---|--:|--:|--:|---|
| Six threads (b4d56d84) | 0.1 | 4.93 | 0.41 | 0.42, 48 |
| Six and three spare | 0.2 | 4.97 | 1.19 | 0.39, 11 |
| Five and four spare | 0.1 | 4.82 | 0.84 | 0.50, 18 |

The 48 is from two bad seconds, and that run's others were like the second row's. Spare threads did nothing for a light load, and each collection's queue called them. They are gone.

**A crew** (334dbf64) has between two threads and one for each CPU on duty, and at most twelve. Those on duty share 24 listening sockets.

| | CPUs withheld | Device threads' cores | The server's | Waiting | Cached command, p50 and p99 |
|---|--:|--:|--:|--:|---|
| A quarter of the peak, six threads | 0 | 1.59 | 2.68 | 0.74 | 0.14, 3.4 |
| **A quarter of the peak, the crew**, which chose three | 0 | **1.32** | **2.28** | 0.27 | 0.13, 2.1 |
| The peak, the crew, which chose six | 0 | 4.67 | 6.62 | 0.44 | 0.31, 11.5 |
| The same, with an allocation profiler | 0 | 4.60 | 6.46 | 0.39 | 0.27, 8.7 |
| Each thread pinned | 0 | 4.51, 4.57 | 6.38, 6.48 | 0.38, 0.41 | 0.25, 8.6; 0.28, 10.4 |
| Pinned, with slices of 0.3 ms | 0 | 4.42 | 6.29 | 0.37 | 0.23, 7.3 |

At a quarter of the peak the crew saves a sixth of the device threads' CPU. The server's other threads save a little too, which we did not expect.

## How it works

`Crew` reads how long the threads have been awake, every 25 ms. That includes a wait for a CPU in the middle of a turn, so a starved server uses more threads.

| When | What happens |
|---|---|
| Those on duty are 93% busy | They double, up to three for every four CPUs |
| That has lasted 150 ms | All serve. The delay outlasts the queue after a collection, which would otherwise call them once a second |
| For a second, one fewer would have been at most 70% busy, or 90% above the usual number | One leaves |
| The server is nearly idle | Nothing. Fewer threads would save nothing, and a rush finds it ready |

**Held connections must move too.** They are a fifth of the requests, so leaving them where they were accepted would wake every thread. And devices that all connected to an idle server would stay on its first two threads under any later load.
So a held connection passes to its thread on duty after a reply, when nothing is owed on it.

## Not built

- **A socket filter that steers connections to the threads on duty** would leave a paused server only those threads' queues.
- **All threads watching all listening sockets, with `EPOLLEXCLUSIVE`**, wakes an idle thread whenever the first is busy. That should give shorter waits and more wake-ups. We did not measure it.
- **Pinning** is again about 3% better, which is within these runs' spread. Servers that share a machine would pin to the same CPUs, and a pinned thread cannot leave a CPU that something else has taken.
