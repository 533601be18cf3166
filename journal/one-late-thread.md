# One late thread holds back a region

## The problem

At f72c6623, `restart-storm.json` (seed 90412) refused 26,733 mints that no fault explained, and `retransmit-storm.json` (seed 70812) 6,871. Both ran at full scale on 32 CPUs, beside builds of idle priority.
In each, one server had three quarters of its region's devices or more, because devices with a fallback [cannot be sent on](spreading-devices.md).

[We had read this](a-neighbours-clients-are-no-flood.md) as four TACACS+ threads that were full. **That was wrong.** The kernel gives each thread a quarter of the connections, so the middles of the four quarters of a server's waits stand for its four threads.
These are commands' waits at `west-server-0` in ms, over 0.2 s each.

| Drill, seconds | Quickest quarter | Second | Third | Slowest |
|---|--:|--:|--:|--:|
| `restart-storm`, 159.4 | 6 | 18 | 36 | 127 |
| 160.0 | 0 | 13 | 42 | 768 |
| 161.4 | 6 | 20 | 37 | 528 |
| 164.4 | 5 | 48 | 315 | 449 |
| 167.6 | 3 | 19 | 47 | 573 |
| `retransmit-storm`, 82.8 | 5 | 34 | 76 | 366 |
| 88.0 | 42 | 202 | 356 | 522 |
| 90.4 | 8 | 31 | 67 | 673 |

One thread was half a second behind for many seconds, while two had no queue. A server's backlog is its slowest thread's, so the whole region refused most of its mints to relieve that one.
On a busy machine threads do not get equal CPU, and one that has fallen behind has only its own spare time to catch up in.

## Options

| Option | Verdict |
|---|---|
| Take the threads' mean as the backlog | No. A quarter of the commands would get ever later, and nothing would hold mints back |
| All threads poll all listening sockets | Not built. Each connection would wake several threads, or with `EPOLLEXCLUSIVE` share each socket's lock among CPUs, at every load |
| **A thread takes connections from one that is at least 25 ms later than itself** | Built (03fb7c0b), and taken back: see the end. While all keep up, it costs a few reads in each turn |

A thread counts as late by its backlog, or by how long it has not polled, which catches one that gets no CPU at all. An idle one looks the same, so a look that finds nothing is not repeated for 25 ms.
A connection that a device keeps open stays with its thread. It gains all the same, since that thread has fewer new ones to serve.

## Evidence

In `TacacsListenerTest` one of two threads is blocked, and all 38 later connections are answered.

The drills are all at full scale, with 80 ms between regions, one run each.

| Drill, seed | Commit | Result |
|---|---|---|
| `heal-flood`, 70813 | f72c6623 | Passed, with no session told to wait. The flood took the regions' p99 for a redemption from 150, 79 and 54 ms to 383, 184 and 104, which misses the target |
| `peak-in-one-region`, 90411 | f72c6623 | Passed, with no session told to wait |
| `restart-storm`, 90412 | f72c6623 | **Failed** on 26,733 refused mints. No answer to a command was wrong, the last server answered after 2.8 s, and 87% of the sessions completed |
| `retransmit-storm`, 70812 | f72c6623 | **Failed** on 6,871 refused mints, and [144 denied commands](elected-before-it-has-replayed.md) |
| The same | a4b5d0c9, with this change | **Failed** on 62,021 refused mints. No answer to a command was wrong |

**So no drill has yet shown fewer refusals.** In the last run other work held four of the CPUs throughout, and refusals began at 20 s, before any fault.
Its threads were more even. While one server had the region alone, the four quarters were typically 50, 120, 180 and 260 ms.

To see whether the change itself had cost that run its room, we ran the same load for 28 s, with a fifth of the devices and no fault. All four runs passed.

| Build, in this order | Four CPUs held by other work | Servers' CPU-seconds | A command's p99, ms |
|---|---|--:|--:|
| f72c6623 | Yes | 314 | 106 |
| With this change | Yes | 315 | 103 |
| a4b5d0c9 | For nearly all of it | 310 | 82 |
| With this change | No | 335 | 51 |

## Taken back

We then ran `retransmit-storm` (seed 70812) alone on the machine, with and without the change.

| Commit | Threads help | Mints refused with no fault to explain them | P12 violations | Servers' CPU-seconds | CPU-seconds that the host withheld |
|---|---|--:|--:|--:|--:|
| a97a533e | Yes | 108,392 | 22,683 | 1,332 | 314 |
| 6e2c4bb7 | No | 7,872 | 0 | 1,225 | 94 |

Both failed, and neither gave a command a wrong answer. A run between them was stopped, since its build had the change by mistake.
Each run with the change had less of the machine than each run without, so harm is not proven. But it refused nine and fourteen times as many, and showed no gain, so it is not in the release.
Our guess, which we did not test, is that a server which is really full ends up with four late threads in place of one.

## Built again, in 0.7.0

A storm on a host that withheld six CPUs showed it again. Commands waited 30 to 60 ms on average, the backlog stood at 200 to 600, and west refused two thirds of its mints.
That run had no help and refused 207,000, with 749 CPU-seconds withheld. So the 108,392 above, with 314 withheld, may well have been the host's doing.

**`Crew`'s mean does hide such a thread.** We held one of six to a twentieth of a CPU. The others were 35% busy, three more stayed off duty, and commands waited 6 s.
Calling more threads would not cure that, since the late one keeps its share of the listening sockets.

So a thread again takes new connections from a later one (e1cbd54a). It now waits until that one is 100 ms later than itself, where it was 25, and looks only in turns that sample a request's wait.
Commit 10de0ba2 has a switch for it. Both tables are from one 32-CPU machine.

| `bench/peak.py`'s load at half the peak, with one thread starved for 8 s | Without | With |
|---|--:|--:|
| CPUs withheld | 1.6 | 2.3 |
| A cached command's p99, ms | 5,922 | 597 |
| Commands over 2 s | 5,070 | 340 |
| Requests that went wrong: refused mints, in every example | 10,505 | 6,729 |

**It is no cure.** A connection that a device holds stays with the starved thread, and its wait still holds back mints.

Whole storms differ too much to compare, so one had the help switched on and off every 6 s (seed 224677780, 44 CPU-seconds withheld). These are its spans from 24 s to the server's kill, less the first 1.5 s of each, at west's servers and one of central's.

| | With | Without |
|---|---|---|
| Commands in a thousand that took over 300 ms | 0, 0, 0, 0, 0 | 25, 0, 1, 14, 52 |
| Their mean wait, ms | 23, 23, 36, 28, 20 | 58, 22, 26, 42, 63 |

It did nothing for the survivor after the kill, whose threads were all late.
