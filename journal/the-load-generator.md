# The load generator

## The problem

At peak a drill makes about 120,000 exchanges a second, four in five on a new TCP connection, from
45,000 source addresses, on the machine that also runs the cluster. It must record every one, and
its own slowness must not pass for the cluster's.

## Choices

**Event loops over system calls.** Earlier measurements had a Netty channel cost about 25 µs more
for each connection than C. NIO cannot set `IP_BIND_ADDRESS_NO_PORT`, so each `bind` would search
for a port among a quarter of a million sockets in TIME_WAIT. Neither was built and timed here. The
loops call Linux through the foreign-function API, and write straight after `connect`, since on
loopback the handshake is over by then. A profile at peak, before a529707, put 82% of a load
process's samples in the kernel on the device threads, and 14% in their Java code. `connect` alone
was 26%: on loopback the caller also runs the server's side of TCP. So little is left to gain in Java.

**Devices are divided, not principals.** A line belongs to one device, so threads and processes share
no session, port or kept connection. Dividing by principal would give one thread the busiest job,
13% of the jobs' traffic, and would multiply the kept connections. Engineers are divided among
processes as well, because a code's step can be spent only once.

**One history entry for each session**, written when it ends. The checker can then judge a token's
whole life without a join. Times are stored as a due time and two differences.

**Probes, within a budget.** Ordinary commands reach one server, at random times, so they cannot give
a maximum time to deny. A login that a mark hits is held open and put to every server. A flood hits
thousands, so they share a fixed rate.

**Engineers sign in for ten seconds, busiest first.** Signing in all 7,000 would cost minutes of
Argon2. Under a Zipf law the first few hundred open most of the engineers' sessions.

## Wrong guesses

All of these runs shared 32 cores with other work, at load averages of 40 to 125, so their waits say
nothing about the cluster. None of them had a violation.

| Guess | What happened at peak | Change |
|---|---|---|
| A pool that opens an API connection whenever all are busy will settle | Cold servers were slow, the pool grew, and the process ran out of descriptors within seconds | At most 48 for each thread and server (9740a7d) |
| A bound is enough | One thread did every TLS handshake, time-outs closed connections, and it never recovered: 24 of 2,851 mints a second were answered | The number grows with answers and halves on a loss (34671c6) |
| A timer that is already due can be queued as due now | Each arrival schedules the next, so under a backlog each went to the back of the queue. Mints were 41 s late at the median, while lateness showed a p99 of 2.4 s | Timers keep their true order (a529707) |
| Eight threads carry the peak | They were about 70% busy each and always runnable, on a kernel that packs threads onto few CPUs | Eighteen threads, and due times on a 1 ms tick (a529707) |

The tick moves the due time itself. Waking every millisecond for exact due times would save as many
wake-ups, but would add up to 1 ms to every measured wait.

A Linux host that is given `do show clock` as `/usr/bin/do show clock` is rightly denied: that is
another program. The first drill with such a line reported 24 wrong denials, and the fault was the
simulated device's (da5c8f2).

A separate model review: 9740a7d, 34671c6, da5c8f2 and a529707 excuse no wrong answer, and `cut-and-storm.json` only
gained a cut. A request that never gets a connection still counts as unexplained. One thing is no longer tried: thousands of clients opening TLS to a cold server at once.

## The window held back sign-ins in a cut

A full-scale `restart-storm` (seed 20817038) had no violation and still failed: 14 of 1,031
revocations were never sent. A killed server halves the window to two connections, and in a cut each
refusal rightly takes 3 s, so the load throttled itself and gave up on its own queue. Sign-ins and
marks now always have 48. The drill sends more than before, and no check changed.

A separate model review: stricter, since it only raises the floor of the window.
