# Timing small changes on a noisy machine

## The problem

The peak through one server and one shard took 8.2 cores, and its profile was flat: no part that we could change was over 4%. Runs of one build differed by more than that. The TACACS+ threads took 4.2, 4.2, 4.5 and 5.0 cores in four runs within ten minutes.

## The method

Two labs ran at the same time, each on half of a 32-CPU virtual machine and at half of the peak: five CPUs for the server, three for its shard and seven for the load. Whatever the host does then hits both.
Two builds that did the same work agreed to within 2% in CPU time. Their tails did not. One half of the machine also ran builds at idle priority, and had the longer p90 in all but one pair, whichever variant was on it.

## What was kept

These three were made before we had the method, so each figure is of one run or one profile.

| Change | Evidence before | After |
|---|---|---|
| A TACACS+ thread keeps its own deadlines (6c5a913) | `completeOnTimeout` woke the JDK's timer thread to set each deadline and to cancel it. That thread and its wake-ups were 4% of a server's CPU in a drill | The thread does not run |
| Commands go between the replies to a group of records (4efdde3) | A group brought each thread about forty replies and closes, which is over a millisecond. A cached command's p90 was 1.9 ms | 1.4 ms, and 2.3 in a noisier run, so **the gain is not shown** |
| A record becomes JSON on the thread that made it (29d133a) | The log's one loop took 0.58 cores, and a quarter of that was reading text that another CPU had written. A record's median wait was 7.2 ms | 0.44 to 0.48 cores in five runs. The median was 4.4 ms, and then 6.9 and 10 in noisier runs |

The third mostly moves work. It matters because that loop is in series with every accounting reply, and it costs the server's main loop about 5% when logins are all that it does. Records of over 1 KiB are still left to the log's loop, so that one device's long commands hold up no other's.

## What gained nothing

| Tried | With | Beside it | Why we had expected a gain |
|---|---|---|---|
| `TCP_DEFER_ACCEPT` | TACACS+ threads 2.32 and 2.22 cores | 2.30 and 2.26 | The profile gave 9% to `Poller.watch`. That was a wrong frame for `close`: on loopback a request has come by the time of the accept, and `epoll_ctl` was 0.005% |
| Scheduler slices of 0.1 ms for every thread | Redemption p50 3.7 ms | 3.3 | A first pair had shown 2.8 against 4.2, but its other side was the next row |
| Each TACACS+ thread pinned to a CPU | 2.32 cores | 2.16, with short slices | The kernel prefers a busy virtual CPU to a halted one |
| Huge pages | 2.34 cores | 2.37, with the next row | Look-ups in hash tables lead the profile |
| A young generation of 768 MB | A cached command's p99 11 ms | 8.4, with the row above | Pauses come a third as often |

A trace of the scheduler explains the slices. A woken TACACS+ thread waited 0.03 ms at the median and 0.64 ms at p99, so a p99 of 6 ms is not made there.

We also measured the audit log's compression again, on 210,000 records of a drill in batches of 200. Level 1 takes 0.4 µs and 28.2 bytes a record, level 6 takes 2.3 µs and 23.3, and level 9 takes 2.3 µs and 21.9. Shallower searches at levels 5 to 8 save at most 0.9 µs.
Level 1 would save 0.1 cores, and with the index it would pass 7 GB an hour at a drill's 66,000 records a second. So level 9 stays.

## What the profile leaves

| At the peak | Cores |
|---|---|
| TACACS+ threads in the kernel: the reply and its delivery, the accept, the close, the reads and the sleeps | 3.0 |
| The same threads in Java | 1.2 |
| The server's loop, its API and its audit log | 1.4 |
| The members' loops | 0.8 |
| Raft, its log and the audit copies | 1.1 |

A C server that does nothing takes 3.3 on this kind of machine. Six cores would leave 2.7 for what now takes 4.9, and we know of no single step worth more than 0.3.

With logins alone, at 11,000 a second, the server's loop was 77% busy and the leader's 63%. So even a free server would stop near 17,000, and 25,000 needs both to be rebuilt. A seventh of the server's loop is waking the threads that send its answers, and a tenth is the codec.

## A killed leader

At the peak, two kills of the shard's leader held logins up for at most 617 and 613 ms, against an aim of 540. In three kills the new leader served 80 to 135 ms after the first refused connection. We take the rest to be the kernel freeing the dead process's memory before it closes its sockets, but did not time that.
The load then ran out of HTTPS connections and was itself 0.5 s late, so these runs cannot show that no cached command waited. A step from idle to one and a half times the peak ended with the load out of sockets.

## All of it together

65bd185 and 7e7fe5b then ran side by side, while the host withheld two CPUs. Each server took 3.7 cores and each shard 1.7, so **these changes gained no CPU that we can measure**. The newer build's waits were up to a quarter shorter, and it had the quieter half.

Two runs of the whole peak at 7e7fe5b came in the same bad quarter of an hour. With 3.1 CPUs withheld it took 8.4 cores, a redemption took 46 ms at the median, and the load reported some wrong or missing answers. We did not keep which. With 1.1 withheld it took 9.5 cores and 17 ms, and every answer was right.
