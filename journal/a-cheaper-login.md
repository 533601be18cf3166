# A cheaper login

## The problem

At the whole peak, 0.4.0 took about 9 ms for a mint or a redemption at the median, and 26 at p99. The aims were a quarter of that, and 2.2 times as many logins through one server and shard.
Unless a line says otherwise, figures are from a virtual machine with 32 CPUs and one disk, laid out as `bench/peak.py` does it.

## What the profiles showed

These are of 3,000 logins a second and nothing else, on three CPUs of a busy machine.

| The server's loop | Share | The shard leader's loop | Share |
|---|---|---|---|
| Judging, making and encoding commands | 39% | The state machine, without the codec | 39% |
| Finishing mints: the record and the JSON | 7% | The codec, in eight places | 25% |
| Finishing redemptions: the record and the line cache | 16% | Of that, encoding and decoding a command a second time | 11% |
| The link, TLS and futures | The rest | The link, TLS and futures | The rest |

## Each change

| Change | Its gain |
|---|---|
| A command is made and encoded on the thread that read it, and a mint is finished there. All calls to a peer share one timer | At the peak the server's loop takes 0.32 cores, not 0.58, and the API's threads 0.47, not 0.36. At 14,000 logins a second it takes 0.59, not 0.79. These runs had the next row too, which was about 6% of that loop |
| Each record type gets a generated encoder, in place of reflection | See below. At the peak the leader's loop takes 0.39 cores, not 0.51, but 0.4.0 also had more commands to apply |
| Those two together, with login names | A redemption at the peak: p50 8.8 to 6.1 ms, p99 26 to 21. Logins alone: 17,500 to 20,000 a second |
| **Three entries in flight, 1 ms apart**, in place of two 4 ms apart | p50 6.1 to 4.5 ms, p99 21 to 17, in two windows of one run. Entries a second rose from 426 to 805, and cores stayed at 8.2 |
| One scratch buffer for each thread's encoding | The codec's buffers were about a quarter of a login's garbage. Not timed by itself |

We had believed that an entry costs 1.9 ms of CPU, and that more of them must be paid for. That cost did not show: what the members lose, the smaller bursts of replies seem to win back.

### The codec

This is one redemption command, with nine record types in it, on a busy machine. Each cell is one run.

| | First use, ms of CPU | The next 3,000 round trips, ms | Hot: encode, decode, ns |
|---|---|---|---|
| Reflection | 59 | 52 | 547, 356 |
| Generated | 22 | 22 | 409, 301 |
| Reflection, with the flags of a crowded server | 7 | 44 | 4,276, 2,000 |
| Generated, the same | 19 | 12 | 946, 491 |

We had expected three times when hot, and got 1.3. The gain is in a cold process, and in one with no optimizing compiler. A crowded server pays about 1 ms more for each type that it meets.

## Where a commit's time goes

A build with time stamps at each step gave these, at the peak, before the change of pace. They are in µs.

| Step | p50 | Mean | p99 |
|---|---|---|---|
| The leader's loop makes the entry | 78 | 151 | 2,030 |
| Through JRaft's queue to the thread that sends | 183 | 292 | 3,095 |
| To the follower | 167 | 212 | 828 |
| To its log's thread | 95 | 140 | 1,258 |
| **The sync** | 477 | 597 | 3,345 |
| Back to the leader | 184 | 255 | 2,057 |
| To JRaft's applying thread, and the wait for the leader's own sync | 86 | 271 | 4,044 |
| To the leader's loop | 63 | 109 | 1,000 |
| Applying | 241 | 410 | 3,384 |

Here a sync is three requests to the device in turn: the data, the inode and a flush.

**Consensus on the member's own loop** would remove the second, seventh and eighth rows, less the send itself and the wait for the sync. That is 0.3 to 0.5 ms of a commit, and a tenth of a redemption's wait at the peak. At 300 logins a second it is about 0.2 ms.
It would not reach the aim. It would also have to speak JRaft's messages during an upgrade, and a long task of the state machine would then start elections. We did not build it.

About 2 ms of a request is outside the commit. The server's API threads wait for a CPU as long as they run, and its loop four fifths as long, since they share nine CPUs with TACACS+ threads that use five.
The p99 is pauses: the collector stops the server for 1.4% of the time and the leader for 0.5%, for up to 9 ms each.

## The result

[Another entry](figures-before-the-fifth-release.md#the-peak-on-one-server-and-one-shard) has three alternating runs against 0.4.0, with the time stamps built in. They also hold the changes to the collector's flags and to the audit writer.
A redemption's median is two thirds of 0.4.0's, its p99 is no better, and logins alone are 1.26 times as many. **Every aim is missed.**

Past that rate the leader's loop is 0.76 busy, the server's 0.57, and the followers' 0.51. A follower only decodes and applies, at 22 µs a login, so even a leader that did nothing else would stop near 45,000 a second.
We did not find why the leader's loop rests for a quarter of the time. The load has only 1,024 HTTPS connections, which may be the reason.

At 17,000 logins a second the p99 rose from 38 to 68 ms, to 93 to 263. An earlier build had 40 ms at 14,000 a second against 0.4.0's 97, before the new pace, huge pages and the changes to the audit log. We did not try those one at a time.

## Not done, and why

| Idea | Why not |
|---|---|
| Log the bytes that the server sent, and apply the object that was already decoded | It was 11% of the leader's loop before the codec changed. The leader would then apply something other than what its followers decode |
| Finish a redemption on the device's thread | Its reply would queue twice behind that thread's accounting replies. And the line cache must take answers in the order in which they came |
| A cheaper state machine | `StepCost` gives 31 µs a login with no part over 10%. It is look-ups that miss the CPU's caches |
| Let members take their snapshots at different times | On separate machines that turns one slow moment into two |

## A second look at logins alone

**The p99 at 17,000 logins a second is no worse than 0.4.0's.** The figures above were from windows of 3 s. These are of 15 s after 12 s of warm-up, with a7b024c6 and ab7a5eb9 in turn on 32 CPUs that did nothing else.

| A redemption, ms | 0.4.0 | ab7a5eb9 |
|---|---|---|
| p50 | 222, 113, 19 | 13, 12, 11 |
| p99 | 636, 467, 74 | 140, 42, 67 |
| CPUs that the host withheld | 0.17, 0.92, 0.03 | 0.05, 0.09, 0.04 |

Most seconds have no wait over 60 ms, and about one in ten has one of 100 to 200. So a window of 3 s shows whether it met such a second. Several of those came with a marking of the heap, whose pauses take 10 to 28 ms each. We suspect the members' snapshots, and did not show it.

On a slower machine that ends near 17,000 a second, the server's loop was 0.7 busy and the leader's 0.58. So the leader's is not always the busiest thread.

| The server's loop, when full | Share |
|---|---|
| Finishing redemptions: the audit record, and a second hash of the token | 16% |
| The line cache. Half of it makes room, since this load never logs out | 15% |
| Taking turns and starting calls | 15% |
| TLS and the send | 8% |
| Waking the devices' threads | 6% |

We guessed that requests travel in one convoy, so that each loop rests while the other works. Each row is one window of 4 s, while the host withheld 0.9 to 4 CPUs. A gain under a tenth would not show.

| Tried | The most logins a second |
|---|---|
| Nothing, first and last | 17,238 and 16,205 |
| 3,200 HTTPS connections in place of 1,024, under a profiler | 15,635 |
| The link sends each 8 KB at once, and not at the end of the turn | 16,636 |
| That, and the leader appends each 64 commands at once, with up to eight entries in flight | 16,756 |

None was kept.

**Finishing a redemption on the device's thread gains 8%.** The line cache stays on the loop. These are three alternating runs of 8 s, on 32 quiet CPUs.

| | As it is | 74e615e4, on the branch `logins-finish` |
|---|---|---|
| The most logins a second | 23,800, 23,221, 23,131 | 25,129, 24,293, 25,439 |
| The server's loop, cores | 0.57, 0.57, 0.56 | 0.47, 0.46, 0.48 |

It is not merged. Its reply queues twice on a thread that is the first to fill under whole sessions, and no fault drill has run with it.
