# An idle server

The aim was 3 CPU ms a second, with 1 shard or 15. **It is missed.** What grew with the shards is gone from most servers, and the rest is unchanged.

## Where it goes

One of 14 crowded servers with one shard, at f7b7403d, on four EPYC CPUs of a busy machine. Cells are CPU ms a second, from the kernel's count for each thread.

| Thread | After 1 minute | After 3 | Wake-ups a second | For |
|---|--:|--:|--:|---|
| The loop | 5.6 | 4.1 | 12 | Four renewals, four ticks that measure pauses, two for its share of the CPU |
| Audit threads | 3.0 | 2.2 | 5.5 | Its three holders each 1.5 s, and tidying |
| The compiler | 2.3 | 0.7 | 1 | |
| Disconnects | 0.6 | 0.35 | 3 | One thread for each region |
| Files | 0.4 | 0.3 | 0.5 | Certificates that may have changed |
| Starvation | 0.3 | 0.25 | 4.3 | |
| The rest | 0.7 | 0.5 | 5 | |
| **All** | **12.9** | **8.4** | 32 | |

We expected the ticks to be the cost. They are most of the wake-ups, but a profile gave the loop's two about 0.1 ms. A tick costs 0.05 to 0.1 ms, and a message over TLS about 0.8, on cold caches and in code that is seldom compiled.
So **four renewals and the audit's questions take 5 ms between them**, and removing every tick would leave 7.

| Option | Would save | Why not |
|---|--:|---|
| Take only every second renewal while idle | 1.6 | The first lease of a cut would come with 200 ms to spare, not 450. A server with any traffic gains nothing |
| Hold no lease while idle | 3.3 | Status, readiness, a cut's reserve and the standby fetch all rest on the polls |
| Turn the small threads' ticks into deadlines | About 1 | Four mechanisms, and still no nearer than 7 |

## What grew with servers times shards

Each server asked each shard but the witness for overdue deposits every second. Every 5 s it asked each member two questions for its metrics, and had the directory commit an entry to see whether it could.
By count, 1,000 servers and 15 shards made 14,000 and 18,000 calls a second, and 200 commits across regions.

The witness now names two **watchers** for each shard in its renewals, by a hash of the live servers' names, so that one server's coming or going moves few duties. Only they ask. That is 28 and 37 calls a second, by the same count.
Every other server still asks each shard about every 45 s, which is 330 more, in case both watchers cannot write or cannot reach it. Up to four servers all watch everything, so a small cluster's metrics are as they were.

The alternative was for shards to report their oldest deposit to the witness, so that nobody asks while all is well. It does nothing for the metrics, which would then need a second mechanism.

With one shard, a server that watches nothing took 12.2 and 12.5 ms after a minute, against 12.9 and 13.0 before. That build had no start-up cache, so call it no change. [Fifteen shards](crowds-against-their-targets.md#an-idle-server-with-15-shards) were run later, and no test reads the metrics of a real region with over four servers.

## A test that could not fail

Two new scenarios in `DepositsTest` passed at once, and so did both of their planted bugs. The helper that adds servers to a simulated region had given all seven the same name, so the region had three, and all were watchers. With that mended, both bugs are caught.
