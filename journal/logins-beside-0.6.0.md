# Logins beside 0.6.0, a crowd signing in, and lost leaders

Several of the login's targets had never been run, or only beside a 0.6.0 that was overloaded. These runs have the layout and load of `bench/peak.py --mix ios --load=-E`, which both releases carry, on 32 virtual EPYC CPUs that ran nothing else.
Both labs were up, and the load took turns (aa8bf5a4, `scratch/rows.py`). No answer was wrong, missing or late.

## The peak

Each run had 8 s of warm-up and 5 s measured, after 19 s beforehand.

| | 0.7.0 | 0.6.0 | Ratio of medians | Target |
|---|---|---|--:|--:|
| CPUs withheld | 0.1, 0.3, 0.0 | 1.0, 0.0, 0.0 | | |
| A mint, p50 ms | 3.7, 3.5, 3.3 | 4.8, 3.7, 3.2 | 0.95 | 0.4 |
| Its p99 | 14, 11, 12 | 24, 19, 16 | 0.63 | 0.4 |
| A redemption, p50 | 4.1, 3.8, 3.6 | 4.9, 3.9, 3.4 | 0.97 | 0.4 |
| Its p99 | 19, 14, 14 | 27, 21, 19 | 0.67 | 0.4 |
| Members' cores, with compilers | 1.99, 1.78, 1.70 | 1.88, 1.86, 1.74 | 0.96 | 1.2 cores |
| Logins alone, thousands a second | 22.4, 23.4, 20.6 | 20.8, 16.2, 20.5 | 1.1 | 2 |

**All are missed, and the medians and the cores are no better than 0.6.0's.** Earlier entries made 0.6.0 look slower, because the carrier's policy filled its device threads.

- The [gap between entries](fewer-and-fuller-entries.md) gave back the 0.6 ms that this release had gained. Without it a median is 3.0 to 3.4 ms, where the target is 1.5. A sync and the wait for it take 1.3 to 1.6.
- The members took 1.55 cores when that gap was measured, under the carrier's policy and without compilers. We did not find why they took 1.7 and more here. 0.6.0 makes fewer entries than this release did before the gap, since its commits are slower.
- Logins alone are bound by [the leader's loop](fewer-and-fuller-entries.md#why-the-leaders-loop-idles), at 30 µs each.

## A lost leader, at the peak

The two faults took turns, with 0.1 CPUs withheld or less.

| ms | Election | First answer | Longest login | Target |
|---|---|---|---|---|
| Killed | 93, 70, 67 | 127, 140, 79 | 214, 183, 85 | 300: met |
| Silent | 562, 501, 524 | 627, 567, 579 | 684, 597, 694 | 700: met, barely |

## 7,020 people sign in

They were offered over 60 s of the peak, to its one server, by a client that keeps at most 64 open. It is one run, with nothing withheld.

| | Just before | With the crowd |
|---|--:|--:|
| A cached command, p99 ms | 3.5 | 13.8 |
| A redemption, p50 and p99 | 3.4, 17 | 5.0, 26 |

**All succeeded, but they took 98 s, and the p99 rose fourfold.** The target is a minute and a fifth. Three other runs without a crowd had 5.0 to 7.6 ms, so the rise may be only twofold. A sign-in took 0.92 s from its send, and 1.2 at p99.

A sign-in cost the server about 29 ms of CPU, so the whole crowd needs 3.4 cores beside the peak's 5.5, and the server had nine. It also hashes on at most four threads, which yield to all others. We did not separate those two limits. A second server would halve both.

## Vault

This was run only on a busy machine, on a build of about 24f2c57b. Both systems were up on the same three CPUs, and the load took turns from a fourth, with 512 clients (`scratch/vault.py`). No answer was wrong.

| Logins a second | First | Second | Third |
|---|--:|--:|--:|
| Latchkey | 3,354 | 6,327 | 8,205 |
| Vault 2.0.1 | 1,062 | 1,241 | 1,145 |

Latchkey was still compiling, so the last ratio, 7, says most. **Ten is missed**, but this is no quiet machine's figure.
Ten needs 260 µs of CPU for a login. When full, the server alone takes 180 and the members 125.

## Afterwards

[A later entry](logins-against-their-targets.md) has Vault on a quiet machine, and twice the peak on one.
Once, under a host that withheld over 5 CPUs, `peakload.c` itself ended with a corrupted heap. When one thread gave up, OpenSSL freed what the others still used. That is fixed in 0738bf53.
