# Holding back new work

## The problem

At a548f32 nothing shed a mint in favour of a command. With both of a region's servers on one slow CPU, and 600 sessions a second offered where about 200 fit,
every mint was answered, while 17,582 commands timed out in 40 s. After a restart storm, servers denied thousands of good commands.
[The earlier attempt](a-cold-server-under-a-stampede.md) paused the device threads for the loop's sake, which only moved the queue into the kernel.

A session brings its commands over about nine seconds. So the load follows the number of open sessions, and the only thing that can be chosen is the mint.
[Overload](../docs/overload.md) describes the result. All figures here are single runs on shared virtual machines, whose speed varied twofold between runs.

## What to measure

| Signal | Verdict |
|---|---|
| The CPU's use | Not built. It says nothing of one busy thread, or of a quota |
| The store's round trip | Not built. An election or a slow link would look like an overload, and holding back mints helps neither |
| The shortest wait in an interval, as CoDel does | Built first, and wrong here. Held connections are served promptly while new ones queue, so the signal kept vanishing: 564 time-outs at about 25 times the capacity |
| **The longest wait of each turn, once that has been long for 150 ms** | Chosen. While all is well it costs a few system calls each 5 ms |

The backlog travels in the poll and its reply, which exist anyway. The plain maximum over servers would let one starved machine stop a region's logins (P12), so servers count by their share of
the commands. A throttle in the shard alone would be fairer, but each refusal would then cost a request on the two threads that are scarcest. The shard throttles only other regions' mints.

## How hard to push back

| Law | Commands denied or unanswered | Slowest, ms | What else |
|---|---|---|---|
| None (a548f32) | 17,582 | 5,045 | |
| Halve each 100 ms while over 100 ms late (6275fca) | 0 | 785 | It swung between 38 and 441 sessions a second, and answered about four fifths of the commands that the CPU could |
| A share of the recent rate, from all at 100 ms to none at 400 (54e4087) | 0 | 924 | At twice and five times the capacity for two minutes each, the slowest took 1,851 and 1,646 ms in two runs, and in a third 56 took over 2 s. But a 32-CPU machine that only just carries the peak had up to 40% of its sessions refused |
| **The same, with all at 250 ms and none at 550, and growth below 100** (7b56746) | 516 | 4,588 | All in the last ten of 240 s of overload. Until then the slowest took 1,790 ms. See the first wrong guess |

The third law froze the rate between 25 and 100 ms, and a busy machine lives there. The worst waits come just after a step, because a throttle that limits nothing lets in half a second
of the flood before the backlog shows. A standing limit on growth would stop that, and would also refuse bursts that could be worked off. We kept the bursts.

Waiting mints are ordered by what their principal has had lately. Round robin would forget too soon: with hundreds of senders and a short queue, each has one request waiting, and the light ones are not told from the heavy.

## Wrong guesses

- **No news is good news.** A backlog was forgotten after 500 ms without a note, so that an idle thread would not seem late. But a starved thread's turn can take longer than that, and then the signal
  vanishes just when it matters. In the run above, 3,000 mints were let in while commands waited for seconds, and this is the likely cause. A wait now bridges the gap that it spans. Two repeats at 7a5f10a had no command time out. A step to about twenty times the capacity for 45 s then denied nothing and took 1,181 ms at most (b7ed6e2), but mints needed 12 s to recover.
- **Shedding accounting records.** The design ranks them below redemptions, so a server that was a second behind answered them with ERROR (6275fca). But a device then asks its next server, up to three times, and
  the connection is most of a request's cost. A restart storm shed 80,000 to 94,000, and its commands still waited 5 s. Removed in 7b56746.
- **Denying at 2.8 s from arrival, however late the request was read.** After a pause that denied good commands whose devices would have waited. A request now always gets a second.
- **Fair handshakes were not enough.** A revocation waited 10 s behind a flood, all of it in the kernel's accept queue. Netty's epoll transport accepted one connection for each turn of a busy thread, whatever
  `maxMessagesPerRead` said. The API now accepts on a thread of its own, and builds nothing for a connection until its turn comes.
- **A backlog is a lever.** Once it held back a region's mints, one device with thousands of logins in flight could have pulled it. Each device's surplus now waits outside the measured queue. A flood of commands still can.

## Starting

The warm-up began after the lease, and played one session at a time, so it mostly waited for the store. It now starts at launch, and plays ten at once: 200 sessions take 0.7 to 1 s on an idle machine.
Reading the busy lines also lets it reach a real permit. We did not measure what that preload gains by itself.

A server with no snapshots was slow for two other reasons. With a short history it replayed one change for each poll, and so for each commit: 7 s for 120,000 marks. With a long one it fetched the image
one part at a time. It now takes an image whenever the history is over 512 KiB, five parts ahead. With a million marks on a full machine, its wait for a lease fell from 14 s to 7.

**A restart storm at the peak still fails on one 32-CPU machine.** The servers took 11 cores, the load 10 and the stores 4.5, so there was no room even between the storms. The last server answered after 12.5 s, and 79% of the sessions completed.
At half the scale, on a host that withheld much CPU, no good command was denied, but 23 were late or unanswered, the last server took 11.9 s, and 83% completed. Both runs were before 7b56746.
The warm-up is then bound by the compilers, which get a fraction of a core, and the first server to open gets the whole region's open shells. No refusal of new work helps with that.

Not built: moving devices on from a server that has more than its share. An ERROR to a login would do it safely, but a device that lists one server would lose that login.

## The reruns, and a slower rise

[Overload](../docs/overload.md#what-was-measured) lists six runs of 7a5f10a, which all failed. In the overload, completed sessions swung between 41 and 779 a second, where about 250 fit.
Once a backlog clears, the rate grows sixfold each second, but a session's commands come seconds later. So each recovery lets in the next flood.

We tried a ceiling of one and a half times the recent rate, which doubles every 2 s after the backlog was last over 550 ms. **It is not in the product**: its runs ended after the last changes had closed.

| Ceiling | `bench/overload.json` on 8 CPUs | With four pauses (seed 910107) |
|---|---|---|
| None (7a5f10a) | 74 late (seed 910105); 100 denied on a slow machine (910106) | 2 denied |
| After every long backlog (88d2992) | None broke P14 (910105, 910106, 910118), though 910106 still failed on mints that found no connection. It failed five tests: a single stall must be forgotten quickly | 12 late |
| Only after a second one within 30 s (6f37a99) | Passed (910105, 910128). The slowest took 1,715 and 1,790 ms | Passed, on another machine. 1,023 mints still timed out |

The rate still swings with the ceiling, and on one machine it cost a quarter of the completed sessions (53,958 without, 41,308 with). These are few runs, and P14 was only just missed without it.

In the restart storm every example of a late or unanswered command came in the first seconds after a server opened. In one run the warm-ups had played only 30 to 70 of their 200 sessions in 3.5 to 4.2 s.
A longer warm-up would turn those time-outs into closed ports, which serve devices no better, so we did not try it. The checker counts silence as a permit where a denial is owed, so these runs also break P6 and P9.
On 8 CPUs all such cases were time-outs. We did not keep the examples of the full-scale run, so there that is only likely.

At scale 0.06 (88d2992, seed 910119) no good command was denied or late, the last server answered after 10.4 s, and 90% of sessions completed. Five mints that found no connection broke P12.
a548f32 could not be judged on 8 CPUs, because its load ran seconds late. At scales 0.06 and 0.12 (seeds 910119 and 910108) it had 2,697 and 1,151 command time-outs, against 0 and 296.

A 60 s cut of the peak on 32 CPUs (88d2992 with a probe added, seed 910202) completed 99.95% of its measured sessions. But it held up as many as 2,000 mints a second in its first 25 s, and denied one good command, for a reason that we did not keep.
With the throttle off it passed, and completed 99.92%, but commands ran up to 9 s behind their schedule in the warm-up. We did not find which queue holds back mints all through the full-scale storm.
