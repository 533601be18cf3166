# Starting a command

## Problem

`latchkey token` took about 1.0 s, against a goal of 0.5 s. The class-loading log put 0.36 s before `main`, 0.24 s
in picocli, and 0.3 s in Jackson, Netty and the handshake.

## What was tried

Eleven runs of each in turn, on 7 cores shared with builds, at a load average near 80.

| Form | Best | Median | CPU |
|---|---|---|---|
| As it was | 0.92 s | 1.04 s | 1.04 s |
| No parser for plain `token DEVICE`, as picocli's classes stay out of the ahead-of-time cache | 0.77 s | 0.98 s | 0.86 s |
| Also a cache of its own: 4,500 classes to load, not 8,000 | 0.64 s | 0.70 s | 0.67 s |
| The same through the launcher | 0.61 s | 0.73 s | 0.72 s |
| Also TLS loaded on a second thread, while the sign-in is read | 0.50 s | 0.72 s | 0.71 s |

The last step needs a free core, which hid it in the median. A second series gave 0.54 s against 0.40 s at best, and
1.05 s against 0.79 s in the median, so it stayed. Later series, at load averages over 160, had medians of 0.85 s and
1.78 s, and a best run of 0.36 s.

We guessed that BouncyCastle's signed jars would cost the most. The log showed no such gap. The largest single one
is the JDK's table for P-256, about 55 ms.

What is left is spread thinly over Jackson and Netty. A second, plainer HTTP and JSON client for one command might
save more, but would write the fail-over rules twice. No run on an idle machine has been made.
