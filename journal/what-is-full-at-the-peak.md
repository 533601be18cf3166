# What is full at the peak

## The problem

Release 0.4.0 refused good mints on a 32-CPU machine of which a third was idle. One region with the whole peak and a pulse to 1.4 times it told a fifth of its sessions to wait, and the heal flood refused 5,277 mints.
The suspects were one thread, the lab's division of the CPUs, and the throttle's estimate.

## What the threads did

We ran both drills again with 0.4.0, and read every thread's time on a CPU and its wait for one each second. **Both passed**, with no mint refused: the host was quicker that day. But the threads showed how little room there was.

| Share of each second: running, and waiting for a CPU | The pulse (seed 102) | The heal flood (seed 70813), busiest region |
|---|---|---|
| Each of a server's four TACACS+ threads | 0.63, 0.26 | 0.30, 0.58 |
| Its loop | 0.41, 0.39 | 0.25, 0.58 |
| The shard leader's loop | 0.63, 0.14 | 0.40, 0.23 |
| Idle CPUs, of 32 | 11 | 7 |

**In the pulse, the TACACS+ threads are nearly full.** The lab tells each server that it had four CPUs, so eight threads carried a region's 150,000 requests a second. They were runnable for nine tenths of the time, and a host that is half again as slow fills them.

**In the heal flood, no thread is full.** The servers' threads wait twice as long as they run while seven CPUs are idle, and the members' do not. Linux shares CPUs out by session, so a server's six runnable threads divide one share, and a load process has four.
[Extra weight for the servers](sharing-one-machine.md) was tried before, and removed because it made the drill easier. We did not bring it back, in the lab or in the server. What is left is to need less CPU and fewer wake-ups.
The flood took the regions' p99 for a redemption from 71, 46 and 33 ms to 132, 142 and 49. No thread's CPU time showed it by the second.

## More threads, placed threads, and more weight

We guessed that more threads would use the idle CPUs, and told a lab's servers that they had eight. **That was wrong, and was undone.** Each column is one run of one region's load rising to twice the peak, on another 32-CPU machine.

| | Four threads (0.4.0) | Eight threads |
|---|---|---|
| CPUs that the host withheld | 0 to 1.9 | 1.2 to 4.6 |
| One server's TACACS+ threads together: running, waiting | 2.2 to 2.5, 1.2 to 1.4 | 2.1 to 2.5, 3.1 to 4.7 |
| Idle CPUs | 7.6 to 9.3 | 8.4 to 9.0 |
| Mints were held up from | 1.6 times the peak | The start |

The second run had the worse host and other changes too, so it shows no gain and does not prove a loss. Our reading is that Linux evens out weight, and so packs a session's threads onto about as many CPUs however many there are.

We then changed one running drill with eight threads every 4.5 s, at 1.5 times the peak. Its load was still rising, so compare neighbouring rows.

| In this order | Permits a second at one server | Its TACACS+ threads: running, waiting | Idle CPUs | A login's mean wait, ms |
|---|---|---|---|---|
| As it is | 18,331 | 2.6, 3.5 | 9.0 | 50 |
| Each TACACS+ thread on four CPUs of its own | 27,184 | 3.3, 3.0 | 7.8 | 38 |
| Four times the weight | 31,776 | 3.5, 3.2 | 6.3 | 38 |
| The loop and the audit threads apart too | 34,658 | 3.6, 3.3 | 6.4 | 35 |
| As it is | 36,072 | 3.5, 3.5 | 6.8 | 70 |
| TACACS+ threads apart | 38,508 | 3.8, 3.1 | 5.6 | 52 |
| Four times the weight | 39,099 | 3.7, 3.1 | 5.0 | 89 |

Each found about one more CPU, and a backlog formed under all of them with five or more still idle. So neither was built. **For threads that wake a thousand times a second, this virtual machine is full at about four fifths.** We did not find whether Linux or the host loses the rest.

## The step from a fifth of the peak

One server on nine CPUs got 600 logins a second for 8 s, and then 3,000. The load counted its open connections every 10 ms. It also opens the sessions of a steady state in the first 3 s, so the step overshoots the peak.
The server is furthest behind 2.6 to 5.2 s after the step, with every TACACS+ thread running. So it lacks CPU, and is not blocked on a disk or a lock. The load has only 20,000 descriptors, and dies if it needs more.

| Guess | Result |
|---|---|
| Threads stall while Linux doubles the table of descriptors | The server now sizes the table at its start. No trace showed that stall, before or after, so this has no measured gain |
| The collector. On a host that withheld eight CPUs it paused the server 7 to 12 times a second, for a fifth of the time | Wrong on a quiet host, where pauses take 2%. With a young generation of at least 128 MB the server fell 7,921, 6,723 and 4,594 connections behind, against 11,438, 4,922 and 10,679 in alternating runs of ef5f4e3d. Not kept |
| The optimizing compiler starves at the lowest priority, just when its code is needed | With a nice value of 3 the server fell 13,461, 11,843 and 8,554 behind, against 15,797, 11,907 and 5,626 in alternating runs of 3a3bca16. Not kept |

**The step is not mended.** The load died in one of the six runs with the flags that ship, when the server was 15,797 behind. In the other eleven runs a redemption's p99 over the 15 s after the step was 0.6 to 1.7 s.
None of these builds had login names, which take three of a session's five commits away. What is left to try is a profile of those seconds, to tell slow code from too many sessions let in.

## The throttle

The throttle's estimate played no part in those two runs. In the model it had two faults, both at the end of a backlog.

- One mint that had waited its 1.5 s cut every other's wait to 50 ms. That threw out the whole queue, often as the backlog was ending. Now, for 3 s, only those whose own time is up are refused, as long as most get in.
- A falling backlog held back as much as a rising one. It now counts as what it will be 0.6 s later.

Each cell is the sum of 40 runs of `LoadModel` at a capacity of 1,000 a second, with a demand of 60 to 90% and a CPU of uneven speed. A dip takes the CPU to 30 to 60% for 1 to 6 s. A cold start begins there and recovers gradually.

| | Dips: mints refused, sessions lost, slowest command in ms | Cold starts: the same |
|---|---|---|
| 0.4.0 | 32,366, 18,033, 986 | 16,509, 8,487, 700 |
| The 3 s of grace | 29,374, 16,142, 986 | 14,146, 6,870, 700 |
| **That, and the falling backlog** | 24,311, 11,835, 986 | 9,820, 3,982, 698 |
| 0.4.0 with a backlog of 550 ms allowed in place of 400 | 16,400, 7,723, 1,179 | 13,764, 6,811, 693 |
| That, and the grace | 11,261, 4,914, 1,179 | 11,731, 4,747, 693 |

The longer backlog gains most in a dip, and was not taken. It buys mints with the waits of open shells, and at 60,000 connections a second the kernel's queue holds only 1.1 s.

**The model had a fault of its own.** Its CPU saved up idle time for as long as some request came in every millisecond. At 2,000 sessions a second no backlog ever formed. The tests run at 250, and still pass without that saving.
