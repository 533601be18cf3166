# The baseline

Tag `baseline` is commit 24790b1. It has the whole main job, the floor and snapshots, a Netty channel
for each device connection, and an entry for almost every store command.

It gave no wrong answer at peak, and did not hold the peak. Both runs were on one 32-CPU machine with
80 ms between regions and six servers.

| `peak.json` | Violations | Answers checked | Authorizations a second | CPU-s: server, store, directory | PSS MB |
|---|---|---|---|---|---|
| Scale 1, seed 14877 | 0 | 4.7 million | 38,750 of about 64,000 due | 1,349, 558, 32 | 15,363, 4,897, 1,034 |
| Scale 0.5, seed 17281 | 0 | 2.2 million | 16,838 | 912, 410, 26 | 9,871, 3,482, 944 |

Both drills failed on requests that were never sent, and their waits, of tens of seconds, are not the
broker's. That commit's load generator put overdue arrivals at the back of its queue (fixed in
a529707). We never found the largest scale that the baseline holds. To time it fairly, start its lab
and drive it from a later drill with `--cluster` and `--source-addresses`.

The first commit that holds the full peak is 6d4e0a4; see [holding the peak](holding-the-peak.md).
