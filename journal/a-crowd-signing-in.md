# A crowd signing in

## The problem

A shift change brings 7,000 password checks in two minutes, and each costs about 40 ms of CPU. Devices should not notice. Servers hash on at
most a quarter of their CPUs, at a low priority, behind a queue of 64, and answer `overloaded` past that. Our one earlier run had a p99 of 53 ms to
authorize and no control, so it showed nothing either way.

## Runs

All are of 4c8a2ab's code, with fresh seeds, 58 sign-ins a second against none, in turn. Each lasts 160 s, on a 32-CPU VM that also runs the load.
None had a violation or a time-out.

| Where, sessions a second | Authorize p99 ms: without; with | Redeem p99 ms: without; with | Servers' CPU-s, median: without; with |
|---|---|---|---|
| A second VM, 3,000 | 10,551, 6,357, 4,588; 13,304, 5,603, 7,274 | 79, 58, 62; 103, 92, 94 | 1,521; 1,908 |
| A second VM, 1,500 | 3,916, 155, 9,634; 2,589, 179, 1,827 | 23, 21, 35; 28, 21, 24 | 1,165; 1,636 |
| The usual VM, 3,000 | 239, 176, 84; 489, 268, 133 | 45, 41, 33; 68, 58, 47 | 1,584; 1,991 |

On the second VM the waits to authorize are the load's own lateness, and say nothing of the servers. Its host withheld 8 to 467 CPU-s a run. That
fits the worst runs at half the load, but not those at the full load, which we did not explain. Redemptions show far less of that lateness, so we compare those.

## What they show

- At the full peak, redemptions were 1.3 to 1.6 times slower at p99 in all six pairs. At half, with CPUs to spare, no change shows.
  We infer that a low priority protects less than we thought on a full machine, where hashing still shares cores and caches. We did not profile it.
- One run failed (seed 958563661): 417 of 10,578 sign-ins got `overloaded`, the examples all at one server, and the p99 to sign in was 7.1 s. That is the
  queue's bound at work, but the drill allows no refusal without a fault. We did not run it again.

## Wrong guesses

- We expected a VM that runs nothing else to give the cleanest figures. It gave the worst.
- We first feared a slowdown in the latest commits. The same code ran four fault drills on the usual VM with the load 15 to 62 ms late. That VM
  then drifted too, to 541 ms and back to 88, so only neighbouring runs can be compared.

## The choice

The priority and the bound stay. A refused engineer tries again, while a device that meets silence may run the command. An ordinary priority, or
hashing on separate servers, was not tried. The sizing table now asks for the cores.

## 7,000 in one minute

The aim became a crowd in half the time with none shed, the same hash, and devices' p99 within 10%. A lab's server sees four CPUs, and so had one thread for hashing. We guessed that
threads were what it lacked, and that Linux's idle scheduling class would protect devices better than a low priority. daaf9c2 has switches for both, and for libsodium.

Each run gave one server four CPUs of a virtual machine, 60 sessions a second, and 53 sign-ins a second, which is the largest region's share of the crowd. The rest of the lab and the load
filled the other four CPUs. The figures are for the 45 s after a warm-up of 50 s, and each is one run. We used four such machines, which differed in speed.

| Hashing | Sign-ins that got `unavailable` | The server's CPU-s | Authorize p99 ms |
|---|---|---|---|
| No crowd | 0, 0, 0 | 145, 112, 109 | 31, 11, 14 |
| Java, one thread, as before | 2,270 | 207 | 32 |
| Java, four threads | 1,264, 1,209, 56 | 385, 380, 383 | 44, 28, 23 |
| Java, four threads, idle class | 1,114, 1,627 | 386, 376 | 22, 66 |
| libsodium, four threads, idle class | 0 | 238 | 22 |
| No crowd, at 6d1bead | 0, 0, 0 | 125, 119, 102 | 20, 23, 16 |
| **libsodium, two threads, low priority** (6d1bead), on the same three machines | 0, 0, 0 | 264, 236, 234 | 45, 100, 23 |

- **The guess about threads was wrong.** Four of them filled all four CPUs and still shed. Alone, Java's hash takes 30 ms and libsodium's 19, so we had nearly not tried it. In a server with
  several at once the gap was far wider, and we did not profile why.
- **The idle class showed no gain** that these runs could see. On a full machine it would also starve the sign-in of an admin who needs to revoke, so it was removed.
- **None is shed now**, and a sign-in costs the server about 27 ms in all.
- **Devices' p99 is not within 10%.** It was 1.5, 2.3 and 4.3 times that of the same machine with no crowd. The stores and the load had no CPU to spare, and the crowd adds to their work too, so these
  runs cannot say how much is due to hashing. That needs a machine for each process, which we did not run.
- Four of the ten runs with a crowd denied good commands, one of them at 6d1bead. In the two that we read, the first example came within 8 s of the start, while the cold stores had no CPU.

Two more runs of 6d1bead with the crowd ended later. Neither shed a sign-in or denied a command. Their authorize p99 was 15 and 22 ms, against 16 and 38 on the same
machines without it, and a second control on another machine gave 10 where the first gave 23. So the noise is as large as the effect.

A first attempt put a whole lab of 18 processes on eight CPUs. Its control was overloaded too, so it measured nothing.

libsodium takes one lane and a salt of 16 bytes, which is what Latchkey writes. Java's code stays for imported hashes of other shapes and for making hashes, and `SodiumTest` holds the two to the same results.
