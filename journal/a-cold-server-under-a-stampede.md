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

## What is left

A server whose machine has no CPU to give still loses its lease and denies. Three hundred new servers
at the full peak on 104 cores do that ([separate machines](separate-machines.md)).

So did the fifteen-minute [independent check](checking-from-outside.md) at ca3ef17: 426 wrong denials in 64 million
answers. Every example was 3 to 11 s after that server's own restart, on a machine at 88 to 99% CPU, most with
four cores and a network tunnel to feed. Pausing the device threads does not stop the compilers, the API's threads or
another process from starving the loop. **This is not fixed.** Two things to try: refuse mints while the loop lags, so
that clients move on; and let a new server exercise its own request path before it opens its ports.

## Then: time-outs from a full accept queue

The next full `restart-storm` (23f6c58, seed 696892395) had no wrong denial, and failed on 128 time-outs
in the six seconds after a storm. The waits bunched just above 1, 2 and 3 s, which are TCP's retries of a
SYN, and the kernel's `ListenOverflows` had risen. Three threads had three queues of 4,096. Most requests
got in and waited a few hundred milliseconds, while the unlucky were turned away three times.

`net.core.somaxconn` caps a queue, and a server cannot raise it. Accepting early into a queue of our own
would need a descriptor for each. So each thread listens on several sockets, for 65,536 places in all (e66667c).
