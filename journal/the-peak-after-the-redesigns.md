# The peak after the redesigns

## The method

It is that of [the last such table](the-peak-after-the-first-steps.md): `bench/peak.py --warmup 14 --seconds 12 --no-rest`, on 32 EPYC CPUs that ran nothing else.
Release 0.6.0 (af8287cc) and commit b9e29fa4 ran in turn, three times each, and the limit after each of the latter. Every answer was checked. Waits are in ms from when a request was due.

| | 0.6.0 | b9e29fa4 | The limit |
|---|---|---|---|
| CPUs that the host withheld | 2.3, 0.0, 0.0 | 0.1, 0.0, 0.5 | 0.0, 0.0, 0.0 |
| Every answer right and within 2 s, the warm-up's included | **No, no, no** | Yes, yes, yes | Yes, yes, yes |
| Logins a second | 1,893, 2,992, 2,887 | 3,009, 2,994, 3,013 | 2,978, 2,995, 3,013 |
| Cores | 8.3, 9.6, 10.4 | 9.1, 8.7, 9.1 | 3.1, 3.1, 3.2 |
| µs of CPU for a request | 160, 92, 93 | 79, 76, 79 | 27, 27, 28 |
| Cached command, p50 | 2.3, 0.75, 136 | 0.45, 0.30, 0.47 | 0.12, 0.12, 0.14 |
| p99 | 2,633, 75, 1,756 | 45, 14, 18 | 2.6, 0.6, 2.3 |
| Redemption, p50 | 14, 7.7, 554 | 4.8, 3.8, 5.6 | 0.6, [by count](where-a-logins-time-goes.md#the-limit) |
| p99 | 108, 122, 2,054 | 74, 25, 40 | |
| Mint, p50 | 15, 5.9, 533 | 3.3, 3.1, 4.2 | |
| p99 | 2,413, 27, 1,956 | 20, 17, 18 | |
| Record, p50 | 13, 5.3, 154 | 5.3, 3.7, 6.1 | |
| p99 | 2,670, 100, 1,770 | 105, 30, 55 | |
| A command's p99 in the step up to the peak | 4,558, 1,314, 1,926 | 905, 292, 1,232 | 25, 26, 38 |
| GB | 4.3, 3.7, 4.4 | 3.2, 3.1, 3.2 | |

## What it says

- **Only 0.6.0's second run is a fair comparison**, since it was overloaded in the other two. Against that run, a request takes 0.83 to 0.87 of the CPU, a mint's p50 is 0.5 to 0.7, a redemption's is 0.5 to 0.7, and a record's is 0.7 to 1.1.
- **The redesigns saved no CPU at the peak.** It takes 2.8 to 2.9 times the limit's cores, and the aim is 1.7. The first steps took 2.6 on another day, but [in turn](#beside-the-first-steps) the two are level.
- No target of the device path, the login path or the audit log's writing is met at this load.
- These runs leave out the packing of audit files, which waits while a folder takes over 10,000 records a second. At the peak's rate it is a further 0.4 to 0.6 cores, sooner or later.
- This is the load that the changes were profiled on.

[The device threads](device-threads.md#where-the-peaks-time-went) has the split by thread. Their time in the kernel alone is the limit's whole cost, and logins and the audit log take as much again.

## Beside the first steps

The same method, on another such machine, with 4906e8b1 and eef36366 in turn.

| | 4906e8b1 | eef36366 |
|---|---|---|
| CPUs that the host withheld | 0.7, 0.1, 0.8 | 2.5, 0.0, 0.0 |
| Every answer right and within 2 s, the warm-up's included | **No, no, no** | **No**, yes, yes |
| The slowest command of the warm-up | 2,244, 2,785, 2,023 | 2,961, 494, 1,065 |
| µs of CPU for a request | 75, 78, 78 | 76, 79, 76 |
| Cached command, p99 | 31, 49, 33 | 678, 23, 12 |
| Mint, p50 | 5.8, 5.3, 6.1 | 6.0, 3.3, 3.0 |
| Redemption, p50 | 7.5, 6.5, 7.2 | 10.5, 4.7, 3.6 |
| Record, p50 | 6.4, 5.4, 6.3 | 11.2, 4.8, 3.4 |

The CPU is the same, and the waits are shorter where the host withheld nothing. **A loss of 2.5 CPUs was enough to fail a run**, so one server has little slack at this load.
Each run that failed had a command over 2 s in its warm-up. We kept no counts, so we do not know whether any also had a wrong answer.
