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

## Making it an instrument (0.3.0)

At a548f32 a peak drill on 32 virtual CPUs gave the load 10.9 cores, ran 1.8 s late at p99, reported 165 ms for the median
command, and went unjudged. The goals were 5 cores, a p99 lateness under 10 ms, and 1.5 times the peak on time.
**The load is now on time, and it is hardly cheaper.** All these machines shared their hosts, and a core did up to twice as much in a quiet minute
as in a busy one, so compare figures only within one table.

### The floor

Three quarters of the load's samples are in the kernel. Of 120,000 exchanges a second, 96,000 make a connection, and on
loopback the caller runs both ends of its handshake and the delivery of its request. A C client of thirty lines, against a server that only
answers, shows what that costs with no drill at all. These are microseconds of the client's CPU for one exchange.

| Client | µs | |
|---|---|---|
| `socket`, `bind`, `connect`, `epoll_ctl`, `send`, `recv`, `close`, as the drill did | 62 to 72 | 6.0 to 6.9 cores at the peak |
| The same, closing with a reset | 63 to 67, beside 68 | Not worth having alone |
| **One socket used again**: `connect` to `AF_UNSPEC`, then `bind` and `connect`, watched by edges | 45 to 48 | Chosen. In a quiet minute, 37 beside 53 |
| That, with Reno in place of BBR | 45 to 48 | Nothing |
| That, with the handshake's last ACK sent along with the request | 44 to 45 | It would also spare the server a wake-up that real devices cause |

So the connections alone take 3.6 to 4.5 cores, before any kept connection, mint, MD5 or history. Five cores for the whole load would need a TCP of our
own on a raw socket, which needs root and tests less of what devices do. It was not built. Steering loopback's receive work to other CPUs would only
move the cost out of the load's account.

### Each change by itself

These are runs of the peak for 70 s on 8 slow virtual CPUs, which the lab fills at either scale. The cost is the device threads' CPU for each
exchange, from 45 s to 55 s. Each row is one run.

| Change | Scale 0.08: cost | Lateness, p99 | Scale 0.15: lateness, p99 |
|---|---|---|---|
| Before | 86 µs | 3,834 ms | 16,581 ms |
| Use sockets again (40fa655) | 71 µs | 1,663 ms | 10,879 ms |
| 350 sessions a second for a thread, not 125; read answers after 4 timers, not 32 (b15c911) | | | 16,318 ms |
| Raise the load's priority (398c9a4) | | | 276 ms |
| 170 sessions for a thread (e9f0d90), with the two rows above | 78 µs | 25 ms | |
| ZGC in the load's processes (4175512) | 82 µs | 2.3 ms | |

- **The lateness was never mostly a matter of cost.** Linux shares CPUs out by session first. A load process with eight busy threads weighed as much as one idle
  follower, so on a full machine it starved. We had given each its own session for that very reason, and had not thought of raising the session's weight. It needs the right to
  raise a priority. Lowering the lab instead needs none, but would starve the lab beside any other work on the machine.
- **Fewer threads were a wrong guess.** We expected 40 µs for an exchange, and sleeping and waking to be the waste. Nine threads were 95% busy at the peak on a full machine, and 1.8 s late.
  They did cost less: 70 µs for an exchange, where eighteen threads on 32 CPUs take about 100.
- **G1 set the p99.** Open sessions survive many collections, and its pauses were 60 to 180 ms every 3 s at the peak. ZGC costs about the same CPU and 300 MB more for each process. It cannot use the
  ahead-of-time cache, so only the lab's load processes get it.
- **Being on time costs CPU.** A late thread works in batches, and one that is on time wakes for nearly every answer. That ate most of what the sockets had gained.
- **Skew.** With a steep skew, one thread had a sixth of all sessions or more. A device with over 20 sessions a second is now played by every thread (876f644), each with terminals and
  task ids of its own. At the peak's skew there is no such device. One that keeps a connection stays whole, since a kept connection is cheap and dividing it would test something else.

### Where it stands (514978f)

Each row is one run of 70 s on 32 virtual CPUs, with the load's cores taken from 50 s to 58 s. The servers of that commit refused many mints, so the load sent fewer exchanges than the workload offers.
**A full 1.5 times the peak has therefore not been shown**: all its mints were on time, and under half of its commands existed.

| Run | Sessions completed | Exchanges a second | Cores | Lateness, p99 | Time that the host took away |
|---|---|---|---|---|---|
| The peak at a548f32 | | 120,000 | 11.9 | 1,827 ms | 1% |
| The peak | 60% | 75,000 | 9.4 | 6.5 ms | 12% |
| The peak, with `device_skew` 3 | 93% | 110,000 | 11.5 | 12.4 ms | 1% |
| 1.5 times the peak | 42% | 79,000 | 11.1 | 3.7 ms | 5% |

Under that skew, the six device threads of a process were between 58.5% and 60.5% busy. On 8 CPUs, the three drills of `DrillIT` that start their own lab ran 3.8 to 4.3 ms late at p99.

### What a denial shows (d929af4)

The P9 check took any FAIL for the mark being enforced, so denials under overload made 123,000 later permits look like lifted marks. Merely ignoring those denials would have
weakened the checker: they had been excused by the mark, and only the false P9 failed the run. So a denial that says the server could not judge, or that comes from a region which was cut off before
the mark, is now a `wrong_denial`, and is no sighting. We list the reasons that show nothing, and not those that do, so a reason that we do not know still accuses.

We then planted a bug: a restarted server permits revoked and barred lines. `cut-and-storm.json` found 5,845 violations of P9, and **none by the path that we had changed**. That path needs a mark
saved within 2 s before the cut, on a login that is still probed after the restart, and the load seldom made one. It now always tries to (71ff769). The same plant then gave 6,470, of which 109 were by that path.

### Knowing overload (21ab1a7)

A refused mint is right under overload and wrong without it, so the checker must know which it is.

| Option | Why not |
|---|---|
| The server says so | It would excuse every refusal |
| The workload says so | A workload cannot know what a machine can do, and servers that are pinned by hand would always fail |
| The CPUs are 75% busy | On 32 CPUs that is the ordinary peak, where a refusal must still fail the run |
| **The CPUs that the region may use have less than √n / 4 spare** | Chosen. It is the usual rule for when queues form, and fits one pinned CPU and a whole machine |

A client waits once for `Retry-After`, and then gives its session up. With more patience, a refusal would hardly show in the share that completes, and the backlog would keep the
servers overloaded for that long after the load fell.

`bench/overload.json` at scale 0.6, on a slow machine with an early version of the servers' side of P14, gave a million cases of P14, and 56 late permits at five times the rate. None of its
238,582 refused mints counted against it. In the peak runs above the CPUs were 12 to 15% idle, and the refusals failed the run.

### Commits that change what the checker counts

| Commit | Stricter | More lenient |
|---|---|---|
| d929af4 | A denial that the mark cannot explain is wrong. A server that cannot judge gives P9 no case | Such a denial no longer makes a later permit break P9 or P8, nor counts in the time to deny |
| 980d453 | A revoked Linux shell bars its name from every address | So a denial there is explained, and a live login there covers an expired one |
| 21ab1a7 | P14: a good command that is late, or that a restarted server leaves unanswered once its port is open | A refused mint or sign-in is excused under overload and in the warm-up, for P7, P10 and P12 too |
| b37a196 | A logout must kill tokens and expire logins | A logged-out login is an expired one. The verdict on a line with signs follows its platform, in both directions |
| 59534b3, 514978f | More of that grammar. Logged-out shells do not count as `revoked_and_expired_cases` | More of that grammar |

The grammar was compared with the broker's on 62 awkward lines, for both roles and five platforms. They differ on two: `| e x` on Linux, and `| i a >x` on IOS and IOS XR. The broker denies
both, so a workload with those lines would fail.

## Waking only on ticks (0.3.0)

The load still took 9 to 11 cores at the peak, and the goal was 5. **It is now a fifth cheaper, and the goal is not met on a full machine.**
An exchange costs 42 µs on a quiet host, which would be 5 cores. A full-scale restart storm filled 32 virtual CPUs, and there the load still took 9.4 cores, with a p99 lateness of 4.1 ms.
A storm before these changes gave 10.1 cores and 10.4 ms. A later one, against servers that start more cheaply, gave 8.3 cores and 2.6 ms.
Of the samples in the 9.4-core run, 60% were in the kernel, and 11% on the HTTPS threads. One and a half times the peak has not been run again.

The same build cost from 47 to 105 µs for an exchange, by the minute and the machine, so alternate runs showed nothing. Two builds therefore ran at the same time, as the two parts of one load of 600 sessions a second,
against one warm lab on 8 virtual CPUs. Each row below is one such run, measured for 20 s. It counts every thread of a process but the JIT compilers.

### Where the time went (b37bf76)

| Share of the samples | Work |
|---|---|
| 26% | `connect`, which on loopback runs both ends of the handshake |
| 12% | `send`, with the delivery, the server's ACK and its wake-up |
| 10% | The reset, which also frees the server's socket |
| 3% | `bind` and `recv`. The search for a port, inside `connect`, is 2%: a reset leaves nothing in TIME_WAIT |
| 14% | Sleeping and waking, 0.7 times for each connection |
| about 23% | The device threads' Java code. No method had over 3%, and the MD5 pads had 2% |
| 5%, 4%, 1.5% | Mints, the collector, and writing the history |

A short connection takes five system calls, and the whole load makes 7.7 for each. Entering and leaving them is 2%, so io_uring has little to save. The keeper takes 0.2 cores in a full restart storm, and was left alone.

### The floor

A C loop opened ten connections on each 1 ms tick to a server that only answers. The variants took turns every 30 ticks. These are microseconds of its CPU for one connection, on a busy host.

| Variant | µs | |
|---|---|---|
| The drill's calls | 52.4 | The peak's 96,000 connections a second are then 5.0 cores |
| No arrival stamps; no epoll; Reno; 64 source ports | 52.2; 51.9; 51.7; 52.0 | Nothing |
| Twenty on each 2 ms tick | 50.6 | Chosen |
| The server turns off `TCP_QUICKACK` on its listener | 49.0 | It saves a packet. A device that writes a header and a body apart would wait 40 ms, unless the server then asked for the ACK. Not built |
| A TCP of our own on a TUN device, with no retransmission | 35 to 37, beside 47 | The server's half stays in the caller. A quarter is not worth needing root and testing less |

An open-loop C client of whole sessions, with a new socket for each exchange, carried 12,000 exchanges a second on one such CPU, and fell behind at under 16,000. That is 63 µs or more.

### Each change by itself

| Change | µs for an exchange, without and with | Sleeps for an exchange |
|---|---|---|
| Sleep until the next tick, and time answers by `SO_TIMESTAMPNS` (fffccb2) | 74.2, 65.2 | 0.50, 0.23 |
| The same, beside an overloaded lab | 112.9, 111.6 | 0.35, 0.32 |
| Only the socket that awaits a prompt ends a sleep (fe1cdac) | 49.6, 48.6 | 0.20, 0.19 |
| A tick of 2 ms, not 1 (fe1cdac) | 47.7, 43.8 | 0.20, 0.10 |
| All three, and then with the parts swapped | 51.6, 43.0; 51.7, 40.6 | 0.54, 0.10 |

In those last runs the p99 lateness was 0.4 to 0.6 ms for both builds. The median command took 0.25 ms from when due for both, and from the send 0.12 ms before and 0.06 ms after:
the load's own waking is no longer in it. The first change woke for every answer while any login awaited a prompt, which beside a slow lab is most of the time.

A separate model review of fffccb2: as strict, since a stamp is never before the arrival.

### Priority (ec8a6f5)

Only the device threads had been raised, and only the lab's own load processes had their session raised. Mints are timed on the HTTPS threads, and a collector's thread can hold up all others.
One run of `DrillIT` on a full machine had its separately started parts 1.5 s late. We could not bring that much about again. With twelve spinning sessions beside the lab, the change took the
greatest lateness from 126 ms to 19 ms, and the mints' p99 from 49 ms to 24 ms. The compilers are not raised, since they would take whole CPUs from a lab that is warming up.

### What did not work

| Guess | Result |
|---|---|
| Half as many threads | 65.1 µs beside 67.2. On a slow machine they ran 20 to 45 ms late at p99, and with 360 sessions a second for a thread, 455 ms |
| G1 with a 16 MB young generation and huge pages | 7% cheaper than ZGC, but 6 to 13 ms late at p99, beside 4 to 7 |
| The serial collector with 8 MB | 3 to 7% cheaper, but 10 to 29 ms late at p99 |
| The load's weight makes Linux crowd the lab's threads together, and leave CPUs idle | With nice -15, nice -5, `SCHED_RR`, or two CPUs for the load, 1.5 to 1.7 of 8 CPUs were idle while 3.4 to 4.1 server threads waited. A trace showed threads queued on busy CPUs while others were halted |

What is left is small: mints on the device threads (perhaps 5%), the server's delayed ACK (4%), and one JIT warm-up in place of three (about 20 CPU seconds each).
