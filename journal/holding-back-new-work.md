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

We tried a ceiling of one and a half times the recent rate, which doubles every 2 s after the backlog was last over 550 ms. It has since been [replaced](#an-estimate-of-the-capacity).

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

## An estimate of the capacity

We blamed the swings on the dead time, and built a model of the loop to try laws in: `LoadModel` puts two real throttles before one modelled CPU. **The guess was mostly wrong.** On a steady CPU the old law is stable
for the drill's sessions, and rings only for sessions of half a minute. Traces of real drills showed three other causes.

- **The capacity moves.** While full, the same two servers took between 2,300 and 9,200 connections a second, as the host's speed changed. The C2 compiler took 17 to 25% of the CPU for four minutes.
- **Refusing costs.** The API thread takes 7% of the CPU at half the capacity and 22% in the larger flood, since each client tries twice. Its profile is flat: TLS, HTTP and the kernel.
- **The law forgot.** Ten seconds after one overload, the next let in 950 sessions in its first second, where about 200 fit. Mints then stayed at the least rate for 22 s, and commands took up to 1.9 s.

Commands answered are far steadier than mints, because the mint is the only lever and must take up every disturbance. So the swing of the mint rate is a poor measure of a law.

The new law (8585012) is a Smith predictor. The load is a third of the present rate, plus two thirds of its mean over 14 s. The capacity is the mean load while a backlog stands. The rate is what would make the two equal, times a share that falls with the backlog.
One number, the time for which the capacity has been measured, sets how fast the estimate may rise and how long it is kept. That replaces the rule about relapses.

| In the model, where 250 sessions a second fit | Sixfold growth (7b56746) | Capacity (611a514) |
|---|---|---|
| Fivefold flood: sessions in a second | 204 to 344 | 201 to 377 |
| The same with long sessions | 113 to 527 | 203 to 376 |
| Threefold flood on a CPU of uneven speed | 64 to 433 | 139 to 362 |
| A tenfold flood 15 s after another: slowest command, for usual and short sessions | 617 and 2,052 ms | 329 and 502 ms |
| A first fivefold flood: the same | 299 and 955 ms | 499 and 1,267 ms |
| A cold start at 70% load: mints refused | 71 | 0 |
| Seconds of refusals after a fivefold flood | 3 | 2 |

A first flood is worse, because nothing is limited below 250 ms. That is the price of refusing nothing on a busy machine. A first twentyfold flood of short sessions makes commands 5 to 6 s late under both laws.

| Step | What it gained by itself |
|---|---|
| A tail of 14 s in place of 8 | Long sessions at five times the capacity swung from 198 to 351, against 185 to 461 (model) |
| Taking a new server to have open sessions already | 56 refusals in the cold start, against 333 (model) |
| A backlog 1.6 times as long while the demand fits (95cd857) | None, against 87 (model). Fading this out at twice the capacity, and not at one and a half times, made long sessions ring |
| Counting a backlog over 550 ms at 0.3 of its time | A stall of 4 s is forgotten in 2 s. Without it `OverloadTest` failed |
| Refusing at once on the reading thread, handshakes after mints, and a reply that is built once | Not measured alone |
| Taking no pause for room, and a ceiling near a known capacity (611a514) | With four pauses (seed 5401), 16 commands were late before, and none after. The host withheld more CPU in the first run. A server had raised its estimate from 155 to 943 during its own pause |

These did not work.

- **Two or three device threads on one CPU**, to give commands a larger share of it. The slowest command fell from about 1.9 s to 1.3 and 1.1 s, but the API thread starved: 35,207 and 73,509 mints got no answer (seed 5001).
- **Taking any backlog as a measure of the capacity.** A machine that lives at 50 ms then keeps its handshakes near the least rate. A restart storm with that law, on a machine that was full throughout, left 717 mints without a connection, and 13 commands broke P14 (seed 5001).

Not built: a signal of headroom from the threads' busy time. Under these laws the CPU is already 96% busy in a flood, and batches make a server cheaper as it fills, so a target of 90% would refuse work that fits.

In the last run with pauses, all 1,019 mints that timed out had been sent to the paused server during its pause. No law can answer those.

Seed 52011 at scale 0.6, with an early form of this law, denied three good commands with `no_store`. The example waited 1.86 s, just after a mint had taken 14 ms. We did not find the cause.

| Law | `bench/overload.json` on 8 CPUs | Slowest command, ms | Seconds until mints were normal |
|---|---|---|---|
| An early form, with a tail of 8 s, at scale 0.6 | Seeds 5209 and 52010 passed, and 52011 failed | 1,158, 1,764, 1,862 | 0 to 4 |
| 95cd857, at scales 0.6, 0.6 and 0.8 | Seeds 5409, 54011 and 54087 passed | 1,224, 1,298, 1,476 | 1 to 2 |
| 611a514, at scale 0.7 | Seeds 92309, 923010 and 923011 passed | 1,616, 1,463, 1,711 | 0 to 2 |

The law with relapses passed two runs of half the length at scale 1, with 1,928 and 1,722 ms, and needed 2 to 4 s. We did not run the laws side by side on one machine, so these runs show no gain in throughput.
A restart storm at scale 0.05 completed 89.9% of its sessions with that law (seed 5001), and 91.0% with the new one (5302, on a faster machine). Nearly all of the rest met closed ports or the cut, or were open when the servers were killed.
