# Caching lines

## Problem

Every command needs to know that its line has a live login, and only the store knows. A cache makes
that a look-up in memory, at a price: a line closed through another server passes here for up to 5 s, marks
must void entries, and busy lines must be refreshed. Reads already share requests to the store, so
perhaps the cache had stopped paying for itself.

## Options

4968612 caches. d015564, its parent, differs only in reading the store for every command. Each had
three alternating runs on a 32-CPU VM.

`bench/authorize.py`, 256 held connections, the server on four CPUs, three rounds a run:

| | Thousands a second, each run's median | Server's CPU, µs a request | p99 ms |
|---|---|---|---|
| Cache | 237, 261, 223 | 15 to 18 | 2.4 to 5.2 |
| No cache | 96, 114, 99 | 27 to 38 | 6.3 to 8.2 |

The whole peak in one region, for 70 s of which 40 were warm-up, with `--wan-rtt 80ms`. "Withheld" is
how long the VM's CPUs waited for their host's, over the benchmark and the drill. Waits are p50, p99 and p99.9 in ms.

| | Seed | Withheld s | Authorize | Mint | Redeem | Load's lateness, p99 | CPU-s: servers, stores | PSS GB: servers, stores |
|---|---|---|---|---|---|---|---|---|
| Cache | 6025 | 21 | 0.9, 20, 33 | 5.4, 28, 44 | 5.2, 25, 48 | 16 | 545, 194 | 3.0, 4.3 |
| Cache | 17404 | 285 | 88, 1,073, 1,729 | 100, 1,073, 1,729 | 37, 230, 307 | 1,303 | 520, 186 | 3.4, 4.6 |
| Cache | 11927 | 552 | 2,605, 9,830, 12,911 | 2,359, 9,044, 10,093 | 171, 893, 1,196 | 9,568 | 511, 169 | 3.5, 4.3 |
| No cache | 17132 | 38 | 7.4, 94, 197 | 8.7, 90, 199 | 9.2, 52, 82 | 159 | 568, 196 | 3.1, 4.5 |
| No cache | 12159 | 159 | 34, 893, 1,204 | 31, 811, 1,044 | 19, 232, 317 | 860 | 558, 188 | 3.7, 4.8 |
| No cache | 12818 | 213 | 28, 573, 901 | 24, 553, 885 | 17, 133, 190 | 729 | 542, 181 | 3.9, 5.1 |

Seed 11927 **failed**: the load ran 10 s late, and 1,119 resends and probes got no yes or no. The
other five passed. The waits follow the withheld time more than the design, so only the two quiet
runs can be compared, and that is one run each.

## Choice

The cache. It answers 2.4 times as many commands on the same cores, and in the quiet pair the median wait
was 0.9 ms against 7.4. A cached line also keeps answering while its shard has no leader, for as long as the lease and the entry last.

## Wrong guess

That without a cache the store would drown. Its CPU did not measurably rise, and the servers' rose
by about 7%: a batch of reads is cheap, and passes through no log. So a fleet that defeats the
cache, by spreading each device over many servers, should lose time more than capacity.
