# Snapshots: a base, increments, and their union

## The problem

Three hundred servers may restart at once, each needing a million marks (16 MB). The witness gives the
guarantee either way, but it should not have to send 5 GB. A snapshot may have been deleted, damaged or
replaced by an older one, and a few new marks must not rewrite the million.

## What a snapshot holds

| Option | Verdict |
|---|---|
| The whole view each interval | 0.46 s of work and 16 MB for each server every 30 s, for a handful of marks. Rejected on those numbers |
| Sorted tables of keys for each index range, merged per key, with tombstones | Not built. It needs a second implementation of every rule (horizon, removal, staged chunks), and a merge that is wrong about absence revives a removed right |
| **The feed's own pages**: image parts in a base, encoded deltas in an increment | Chosen |

With pages, a restart is the same code as following the witness: offer each page to a `Mirror`, which
ignores what is old or beyond a gap. The result is always a view that the directory really had, so "the
newest snapshot that covers a key wins, absence included" needs no rule of its own.

Each page is sealed separately, so writing holds 256 KB at a time. Its context is the format version,
cluster, region, file name and the tag of the page before. A truncated increment still gives its prefix.

## When to write a base

The first sketch kept counters in the writer (saved through which index, bytes since the base). Every
failure needed a rule for mending them. `Plan` instead decides from the folder's listing alone, so a full
disk, a deleted file and a restart are all the same case: a gap, which gets a base.

A base is also due after 100 increments, or when replay would cost about as much as the base. Replaying
3,000 deltas of one mark took 0.6 s of CPU in a cold JVM, against 0.8 s for the base, which set the ratio.
The increment is written beside a new base too: without it, one damaged base would lose everything after it.

## Loading in a cold JVM

Process CPU for `Snapshots.restore`, a million marks, three runs, on a shared 32-core x86 machine with VAES:

| | CPU (s) |
|---|---|
| As first written | 0.84, 0.83, 0.71 |
| With `CompileThresholdScaling` on `GaloisCounterMode::implGCMCrypt` | 0.51, 0.56, 0.52 |
| **With it on `GHASH::update` and `CounterMode::crypt`** | 0.39, 0.42, 0.45 |

The guess was that decoding would dominate. It does not: marks are bulk copies of `long[]`. Two thirds of the time
was AES-GCM, because the JDK uses the processor's instructions only from callers that C2 has compiled, and 64
large pages never make a caller hot. The next guess, that smaller pages would warm it sooner, was wrong
too. Decrypting 16 MB alone:

| Page | AES-GCM | ChaCha20-Poly1305 |
|---|---|---|
| 256 KB | 0.57 | 0.45 |
| 16 KB | 1.08 | 0.71 |
| 2 KB | 1.38 | 1.05 |

A second cipher would save 0.1 s. Two JVM flags save 0.4 s and change no format, so servers start with those.

Devices cost more than marks: 45,000 of them added 1.1 s, most likely in reflective decoding and its compilation.
