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
