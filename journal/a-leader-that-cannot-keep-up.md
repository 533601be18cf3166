# A leader that cannot keep up

## The problem

In a run of ten times the peak on 57 servers and 12 shards (f26ef408), up to 5,026 good commands were denied as `no_store` over 20 s, on every server of one region.
Two of its leaders had loops that were full for those seconds. Each usually took 0.7 of a core, and its host then withheld 35 to 55%. Their followers had time to spare. That these two caused the denials is inferred from the times.

Reading the code showed three faults.

1. **Reads waited behind logins.** A read waits until the shard has the server's view, and at 20 marks a second it often lacks the newest. That change stood in one queue with up to 20,000 mints and redemptions. So did the barrier that a denial needs.
2. **The backlog was not seen.** The leader timed one round of its loop, which is short beside that queue, so servers held no mints back.
3. **The leader felt well.** Its health is judged by threads that need little CPU, and those ran in time.

## What changed

| Change | How |
|---|---|
| **Three queues** (55c098c8) | The shard's own work and barriers come first, then redemptions and records, then mints. A settlement stays behind the mints, since it may say that one has failed |
| **Short entries** | An entry holds as much of its callers' work as the leader has lately applied in 25 ms, or in half a sync if that is longer. The surplus waits outside the log, where it can be passed |
| **A true backlog** | The wait of that surplus counts, so the region holds mints back. A wait for the disk or for peers does not |
| **A hand-over** (dc768240) | Each member times how much CPU its loop gets while an entry waits for it. A leader that is full, and loses 35% for 1.5 s, hands over to a follower that loses at most 25% and half as much. One that has handed over is passed over for a minute |
| **A second thread for sockets** (cfcc4521) | It carries servers' connections from the thirteenth on. With 26 servers, reading, writing and TLS were about a third of the loop |
| **Large snapshots sooner** (3f7188b4) | With 450,000 devices, a member read its snapshot in 3.6 s and then replayed for 5 to 8 s. One of over 32 MB is now taken up to three times as often, at 1.2 CPU-seconds each. Not measured |

Passing a caller's command is safe, since the same order arises when the network delays it. Entries and snapshots are unchanged. The question about a follower's loop is new at level 7, and is put only to members that support that.

## What was measured

A drill had 400 sessions and 5 marks a second, with the lab on three full CPUs of a shared machine. For 25 s the leader's loop shared a fourth with twelve spinners, and got 4% of it. Each is one run.

| | Before (90536089) | After |
|---|--:|--:|
| Good commands denied | 200 | **0** |
| A command's p99 from its send, ms | 1,663 | 668 |
| Redemptions with no verdict | 302 | 0 |
| Sessions completed | 71% | 75% |
| Changes of leader meanwhile | 2 | 0 |

The first run's two elections may account for some of its denials. Neither run passed, since the load could not send all its mints. In the second the leader rightly stayed, as its followers were short of CPU too.

With a lighter load, the leader handed over 10.8 s after its loop was starved, and the longest login took 173 ms. We take it that the followers' share on that busy machine was too low until then.
**The hand-over has not been timed on a quiet machine.** In the one try, the host withheld 12 of 32 CPUs from everybody. Both builds then refused mints, and took up to 4 s over commands.

Later, a lab on three CPUs carried 210 logins a second, and its leader's loop was moved to a fourth with twenty spinners (c348f94c). Of three tries, two handed over, after 3.9 and 3.8 s, and one had not after 9.4 s.
No answer was wrong or late, and the longest took 1.1 s. A try at the peak was again spoilt by a host that withheld 10 CPUs.

The second thread was forced on for one server at the peak, with 0.1 CPUs withheld. The loop took 0.35 cores, the new thread 0.27 and the members 1.88, with waits of 3.6 and 4.3 ms.
Another machine had given 0.48, none and 1.55, with 3.6 and 4.0 ms. **So it buys a quarter of the loop for up to 0.3 cores**, which is why a small region does without.

## Denials when a leader dies on full CPUs

[An outside check](c-outside-check-of-0.7.0.md#good-requests-that-failed) saw 29 good commands denied near kills of a leader. Its record shows that 13 came 10 s after the kill, in another region. Just before them, every region's median command took 130 to 310 ms.
The other 16 came while a member was down. Three elections took 0.6 to 1.0 s each, and their winners then needed 1.3 s or more.

We repeated it with 18 processes and the load on four shared CPUs, and six kills in 100 s. Three runs denied 13, 1,758 and 1,776 good commands, as the machine got busier. The last two had elections with no kill, and we sampled their threads.

| A new leader's first two seconds | ms of CPU a second |
|---|--:|
| The whole process | 160 to 320 |
| Its loop, which was waiting for a CPU for over 60% of the time | 35 to 110 |
| Its compilers | 30 to 125 |
| Dialling, mostly the dead member, and handshakes | 15 to 70 |

**So the cause is a lack of CPU.** The leader has a fifth of one, and runs much of its code for the first time. We had first suspected the disk, because directory members logged slow writes at each kill. But those writes wait for the witness.

Members now lower their optimizing compiler, as servers do (c830eca8). The loop's part of the process rose only from 26 to 29%, and the third run had that change. **It does not end the denials**, and the known issue stays.
Dialling a dead member less often than every 50 ms would gain another tenth at most, and was not built.

### How little is too little

`faults/denial-new-leader-is-short-of-cpu.py` holds both followers to a share of a CPU, and kills the leader. Then 100 good shells send a command each, over 10 s. Nothing else runs in its lab, so the shares are lower than a busy shard needs.

| Each follower's share | 1 | 0.3 | 0.1 | 0.05 |
|---|--:|--:|--:|--:|
| Denied, of 100 | 0 | 0 | 13 | 76, 78 |

While the leader lived, none was denied at any share. In the one run at 0.05 whose logs we read, nobody was elected in those 10 s, and the server's lease ended after about 2.

We found no small cure. A server without a witness cannot know of a revocation, so it must deny. A longer lease would hide the election, but a server that is cut off would permit a revoked shell for as much longer.
What is left is to make an election and a first round cost less CPU, by running that code beforehand. We did not try it.
