# Measuring 0.5.0

[Performance](../docs/performance.md) has the results. The profile was flat, and no change was kept.

| Tried | Result |
|---|---|
| Finishing a redemption on the device's thread (branch `logins-finish`) | 25.7, 29.0 and 26.5 thousand logins a second, against 23.1, 25.1 and 27.6. That is inside the range |
| Writing records in space that each thread keeps (branch `speed-record-space`) | 545 bytes of garbage a record, not 945. It took 874 to 1,430 ns, against 653 to 1,007 |
| Short scheduler slices for the login threads, switched each second (`x/slices.py` on `bench-release`) | Run, but we lost its output |

## Other runs of the peak

Waits follow what the host withholds. Commits ae284662 and a97a533e hold 03fb7c0b, which the release took back.

| Build | CPUs withheld | Redemption p50, ms | Cached p99, ms | Logins alone, thousands |
|---|---|---|---|---|
| f72c6623 | 2.3, 1.0, 0.1 | 8.6, 6.1, 4.1 | 10, 15, 7.3 | 23.1, 25.1, 27.6 |
| ae284662 | 0.8, 0.1, 1.3 | 5.6, 4.5, 6.9 | 9.1, 10, 16 | 22.5, 25.8, 24.5 |
| 0.4.0, in turn with that | 3.9, 3.2, 3.3 | 20, 17, 18 | 37, 25, 40 | 18.5, 19.6, 20.0 |

Two of those runs of 0.4.0 failed, with 61 and 4,509 commands over 2 s.

## Leads

- On a quiet host the load's own lateness has a p99 of 0.6 to 1.0 ms beside 0.4.0, and 1.2 to 7.8 beside newer builds. That is counted in their waits. Huge pages are an untested suspect.
- On one CPU we answer a third as many held requests as the limit, and on four CPUs two thirds. We guessed that the optimizing compiler starves. But rests in the warm-up gave 0.63 of tac_plus-ng's rate, against 0.69 without. It was not profiled.
- tac_plus-ng's process ended under 15,000 connections, so that row has no figure.
