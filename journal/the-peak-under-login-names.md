# The peak under login names

Does the main job run on login names, what do they cost, and how many good shells do retired names end?
`peak.json --wan-rtt 80ms` ran at full scale on 32 CPUs, with 0.4.0 ("old") and cc4575d0 ("new") in turn. Waits are p50/p99 in ms, from when a request was due.

| Seed | Build | Withheld CPU-s | Verdict | Told to wait | Completed % | Authorize | Account | Mint | Redeem | CPU-s: servers, stores | PSS MB: the same | barred |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 645201 | old | 222 | FAILED (refused mints) | 7,710 | 98.3 | 12.0/395 | 28.0/346 | 17.0/1,384 | 34.0/387 | 1,071, 573 | 2,643, 5,074 | 742 |
| 645201 | new | 10 | passed | 0 | 100.0 | 1.44/20.5 | 9.15/38.4 | 9.98/31.6 | 10.8/37.1 | 1,162, 571 | 2,282, 5,254 | 60,401 |
| 645202 | old | 1,269 | FAILED (refused mints) | 81,422 | 70.2 | 43.5/541 | 108/520 | 90.6/1,516 | 102/582 | 822, 381 | 3,057, 4,451 | 112 |
| 645202 | new | 3 | passed | 0 | 100.0 | 1.62/24.4 | 9.41/46.3 | 9.47/32.8 | 10.9/44.3 | 1,107, 560 | 2,392, 5,535 | 61,650 |
| 645203 | old | 4 | passed | 0 | 100.0 | 1.41/19.6 | 8.77/38.4 | 10.2/32.4 | 10.9/35.8 | 1,191, 598 | 2,163, 4,786 | 478 |
| 645203 | new | 14 | passed | 0 | 100.0 | 1.69/24.4 | 10.2/46.3 | 10.2/33.5 | 11.8/44.8 | 1,128, 563 | 2,292, 5,371 | 52,647 |

No run broke a promise. The host starved the two runs of 0.4.0 that failed, so they are no evidence of a gain.
Against its one quiet run, names take 2 to 7% less CPU, and devices' p99 is up to a quarter longer. We had expected more from taking exec, start and stop out of the commit path. That has not been profiled.

## Good shells that a retired name ended

| Name | Ended, of good shells, for the three seeds | Share |
|---|---|---|
| IOS, plain | 20 of 117,749; 17 of 117,577; 15 of 117,395 | under 0.02% |
| IOS XR, sign-in | 0 of 30,308; 0 of 30,504; 2 of 30,521 | under 0.01% |
| EOS, sign-in | 1 of 40,534; 1 of 40,703; 1 of 40,560 | under 0.01% |
| NX-OS, offered | 2 of 84,540; 3 of 84,832; 14 of 84,568 | under 0.02% |
| Linux, standing | 1,443 of 9,829; 1,509 of 9,688; 1,436 of 10,002 | 14 to 16% |
| The standing name by choice, elsewhere | 1,160 of 8,022; 1,283 of 8,145; 1,217 of 8,307 | 14 to 16% |

So sign-in names cost almost nothing, and standing names cost a great deal when single tokens of busy jobs are revoked all the time.
The drill's count of `barred` went from 478 to between 53,000 and 62,000. Nearly half of the ended shells are of the 5% of sessions that the new load opens under the standing name on purpose, which the old load did not do.
The rest are on Linux, where the standing name is the offered one. The design calls for this, but it is its largest loss, and the place to look for a better rule.
