# A cold server under a stampede

## The problem

After a restart storm every device of a region fails over to the first server that reopens. On separate
machines, 115 of 6.1 million good commands were then denied for want of an answer about their line.

It did not happen in the default lab, where a server has three device threads and they are the limit.
With eight device threads on CPUs that other processes also wanted, it did: the whole peak in one
region, both servers restarted at once and pinned to the same eight CPUs, which is about what they need
when warm. That is a true overload, so long waits and time-outs are fair. Wrong denials are not.

A server has many threads that take requests and one loop that asks the store. In the profile, the
server's threads spent four times as long runnable as running, and the loop got a fifth of a core.

## Options

Single runs, each with a fresh seed.

| Design | Wrong denials | What else |
|---|---|---|
| One request to the store for each miss (57fb24d) | 1,485 | |
| Many lines to a request, at most two requests out, each 50 ms of arrivals | 49,283 and 51,558 | |
| Many lines to a request, no limit on requests (d6d80f0) | 0, but about 160 commands were denied that the checker excused by the restart | 1.7% of mints unanswered |
| The same, with every other thread's nice value raised by 5 to 15 | 0 | Some 2,700 time-outs in 12 s |
| The same, sparing the compilers | 0 | 25,000 answers a second for ten seconds, and over 1% unanswered |
| **The same without nice values; device threads pause while the loop lags 50 ms** (1b4a7ae) | 0, and 0 with eight CPUs for each server | 370 time-outs in 10 s, and none |

The second row's limit was meant to make batches grow under load. But a batch also had to share one
deadline, so it held only 50 ms of arrivals, and once a round trip took over 100 ms the queue could only
grow. A limit on requests in flight needs batches of unlimited age. Now a miss waits at most 2 ms for
company, and only while another request is out.

Nice values protect the loop, but they also lose the CPU to other processes on the machine, even when
nothing is wrong. Pausing costs nothing until the loop is late, and the compilers get the CPU too. The
requests wait in the kernel meanwhile, where no hold runs out. A pause ends after 250 ms regardless,
because a device may run a command on silence. Only password hashing and snapshots stay at a low priority.

A request now asks only which lines are live. A line that is not goes through the log by itself, as
before, at the price of one more round trip for each denial.

## Wrong guesses

- We thought batching would be enough. It removed the loop's work, but not its starvation.
- We thought TLS handshakes kept mints unanswered after a cold step, and nearly changed the TLS library.
  They were not among the top ten threads. The compilers used 10 of 25 cores; see
  [starting many JVMs](starting-many-jvms.md).

## That was not enough

The fifteen-minute [independent check](checking-from-outside.md) at ca3ef17 had 426 wrong denials in 64 million answers, each 3 to 11 s
after that server's own restart, on a machine at 88 to 99% CPU. We had called the fault fixed because our one reproduction was clean.
Pausing the device threads also does less than we thought: after each pause they take more than a quarter second's arrivals.

A better reproduction has four servers, each pinned to CPUs of its own, and devices that spread their requests, so that a restarted
server gets its whole share at once. Warm, that share takes about half of its CPUs. The compiler's log showed some 2,000 methods
compiled, and 700 classes initialised, in the two seconds after the ports opened, while the first compiler had a quarter of a
core. No one package was over a tenth of that. So the work had to be done before the ports open.

Single runs with two restarts each. "Two CPUs" had 900 sessions a second in all, and "one slow CPU" 480, with the JVM told that it had four.

| | Launch to open, s | Longest wait afterwards, ms | Wrong denials |
|---|---|---|---|
| Two CPUs, d603b76 | 2.1, 1.7 | 1,088, 906 | 0 |
| Two CPUs, **a warm-up** (96244d7) | 3.9, 4.1 | 85, 82 | 0 |
| One slow CPU, d603b76 | 3.6, 2.7 | 4,209, 4,514 | 3,958 |
| One slow CPU, **a warm-up** | 6.2, 7.3 | 308, 196 | 0 |

| Other options | Why not |
|---|---|
| `-XX:+AOTCompileEagerly` | Waits of 4.5 s and a failed drill, on CPUs that other work shared. The cache is of a whole cluster and its load, so it probably compiles all of that |
| Refuse mints while the loop lags | The API's threads had under a tenth of the CPU. Not built |
| Open the port in pulses, and let real traffic do it | Resets queued connections, and a port that comes and goes is hard to operate. Not built |
| Warm up against a store in memory | Would overlap with the wait for a lease, but a small machine is already full then. It needs a second store, and misses the TLS link. Not built |

The warm-up uses the real store, through requests that can change no login: an impossible user, and tokens never minted. So it
never reaches a permit, nor the API or RADIUS, and yet that was enough.

It costs 2 to 4 s of each start. That is free while another server runs. After all of a region's servers restart it is not: in
`restart-storm` the last answered after 6.7 s, against 3.1 before. We took that over wrong denials, since the stampede is worst just then.
A server with `crowded.options` has little load and no CPU to spare, and skips it.

Two things went wrong on the way. The server said `current` while its ports were closed, which would have let a rolling restart
move on too early; it now says `unsure`. And a new cluster is `stale` for its first moments, so its servers skipped the warm-up until 86e9191.

On separate machines, 54 of 57 restarts then denied nothing. The other three followed a region's power loss: the store took 7 s, so its
servers opened after 5 s to refuse, with no warm-up, and denied 1,810 commands in the 3 s around the store's return. Warming up
without a store during that wait should help, and is not built.

The warm-up does not slow a server afterwards. Four alternating runs of b856153 and 5525e0d on a quiet 32-CPU VM gave medians of 105 and 106
thousand authorizations a second with a connection each, and 281 and 289 on 256 held. An earlier three, with CPU withheld by the host, had shown the new
commit 5 to 12% slower. The peak took the servers and stores the same CPU time in both, though more start records now pass through the log.

A server that has more work than CPU when warm still answers late and denies. Three hundred new servers at the full peak on 104
cores did ([separate machines](separate-machines.md)), and that was not run again.

## Then: time-outs from a full accept queue

The next full `restart-storm` (23f6c58, seed 696892395) had no wrong denial, and failed on 128 time-outs
in the six seconds after a storm. The waits bunched just above 1, 2 and 3 s, which are TCP's retries of a
SYN, and the kernel's `ListenOverflows` had risen. Three threads had three queues of 4,096. Most requests
got in and waited a few hundred milliseconds, while the unlucky were turned away three times.

`net.core.somaxconn` caps a queue, and a server cannot raise it. Accepting early into a queue of our own
would need a descriptor for each. So each thread listens on several sockets, for 65,536 places in all (e66667c).
