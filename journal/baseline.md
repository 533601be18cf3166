# The baseline

Tag `baseline` is commit 6d4e0a4, the first at which `peak.json` passes at full scale. One run, seed
280675646, on a 32-CPU machine with other work on it, 80 ms between regions and six servers. It checked
7.1 million answers and found no violation.

| | A second | p50 ms | p99 ms | p99.9 ms |
|---|---|---|---|---|
| Authorize | 64,277 | 36 | 303 | 455 |
| Mint | 2,848 | 44 | 309 | 457 |
| Redeem | 2,997 | 18 | 100 | 172 |

The load generator's own lateness had a p99 of 360 ms, and the waits include it. Servers used 991
CPU-s and 9.5 GB, stores 437 and 6.8 GB, and the directory 31 and 1.0 GB.

## It is not the slowest version

The baseline already has the foreign-function listener and the store's 2 ms spacing, so later gains
will look smaller than they would against the first working code. That is 24790b1, with a Netty
channel for each connection. We meant to tag it, but could not measure it: its load generator put
overdue arrivals at the back of its queue (fixed in a529707). At full scale it gave no wrong answer in
4.7 million, answered 38,750 authorizations a second, and failed on requests that were never sent. To
time it, start its lab and drive it from a later drill with `--cluster` and `--source-addresses`.

[Holding the peak](holding-the-peak.md) has the steps between the two.
