# Metrics from the Prometheus client

**Problem.** Our own class wrote counters and gauges as text. It had no histograms, so nothing showed how long a login waited or a
member's sync took, and dropped packets were only logged. The client library replaced it (9feefe8), under the same names.
Values now read `1.0` where they read `1`, which Prometheus does not notice and a test that compares lines does.

## The cached command

By its source, the library's `observe` makes a lambda and an `AtomicBoolean` for each call, unless the compiler removes them. So a command that is
answered at once is not timed, and its counter is still the authorizer's own, read at each scrape. The code on that path did not change.

| One cached command, 64 connections | Before (e351e4f) | After |
|---|---|---|
| Bytes allocated on the device threads, five runs | 1,743 to 1,835 | 1,638 to 1,832 |
| CPU µs, last three runs | 38 to 51 | 42 to 51 |

Both ran on four badly overloaded CPUs, at 1,000 to 4,000 commands a second and before the compiler had finished. The figures show no difference,
but could not show a small one.

Declaring the counters and a histogram costs a starting server 7 to 8 ms of CPU with the AOT cache, and 110 to 125 ms without it. The first scrape costs
about 45 ms. Whole starts on those overloaded CPUs took 2.7 and 3.0 s of CPU after, and 1.9 to 2.5 s before. That is too few runs to judge by, and the later cache had been recorded
on fewer CPUs.

## Members' times

| Option | Why not, or why |
|---|---|
| An HTTP port on each member | Twelve more ports to open, certify and scrape |
| Members send a histogram of every commit | A right password with a wrong code makes a directory entry, and a wrong password makes none. On a quiet cluster the count would confirm a guess to anyone who reads `/metrics`. The witness commits for each directory sync, so the stores' counts would too |
| **Members add their slowest commit and sync of the last 5 s to the status that servers already ask for** | Chosen. The count follows the clock alone, nothing resets when a member restarts, and a sync that hangs shows before it ends. The price is that the histogram describes the tail, and has no median of all commits |

Sign-ins are not timed, for the same reason.

## Time until a disk is full

A gauge compares the room now with the room an hour ago. A short window would mislead, since room falls while a file is written and comes back when it is compressed.
