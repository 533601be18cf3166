# `lost-disks` and `drain`, ten times in a row

Each of these drills had failed a run of CI. A model fixer ran their cases of `DrillIT` and `DrainIT` on one build of a04ce9b5, with the 16 and 8 CPUs that CI gives them.
Other labs, builds and simulations used the same CPUs throughout. To save time, each run of `lost-disks` began 74 s after the one before, so they overlapped by about 30 s.

Each cell is a run's time and how busy its CPUs were. All passed but the one that says otherwise. No run was left out.

| Series | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| `lost-disks` | 100 s, 94% | 108 s, 96% | 112 s, 95% | 108 s, 90% | 105 s, 91% | 106 s, 88% | 109 s, 90% | 112 s, 92% | 119 s, 93% | 111 s, 92% |
| `drain` | 97 s, 87% | 100 s, 94% | 103 s, 92% | 97 s, 94% | 99 s, 93% | 97 s, 89% | 101 s, 86% | **Failed**, 99 s, 87% | 95 s, 89% | 98 s, 92% |
| `drain`, with the measure below | 95 s, 94% | 99 s, 92% | 97 s, 90% | 105 s, 91% | 97 s, 97% | 95 s, 88% | 94 s, 90% | 96 s, 93% | 94 s, 95% | 95 s, 91% |

## The failure was the test's

The drill passed, but `DrainIT` also wants no redemption to wait over 2 s, and one took 5,094 ms. Only the report was kept. Its chart put that wait in the eleventh second, and the drill had killed west's servers at 10.8 s.

A server that is killed with a RADIUS request in hand sends nothing, where TCP would send a reset. The device waits for its own 3 to 5 s, and the next server then answers. A drained region's server holds each login for a round trip to its host, so we estimate one such run in fifteen.

To confirm that, we ran the drill with nine logins in ten over RADIUS, and most of them in west. Seven redemptions timed out. Each had been sent to one of west's servers in the 100 ms before the kill began, and the longest wait was 5,151 ms.
No design answers from a dead process. So the test now leaves out the time after the kill, for a try that the kill overtook and that timed out. By that measure the same run's longest wait was 1,284 ms.
The limit, workload, seed and faults are unchanged. A second model reader checked `RedemptionWaits`, and found that it forgives nothing else. The test now also keeps its lab when it fails.

| Option | Why not |
|---|---|
| Stop the servers with SIGTERM, as the runbook does, and have them finish what they hold | It makes the fault milder, and a datagram can still arrive as the socket closes |
| Allow one time-out in a run | It would forgive one at a live server too |

**A wrong guess.** An [earlier failure](c-nine-failures-with-no-cause.md#a-tenth) of the same line, at 2,198 ms, is not this one: no redemption timed out then. That run had half its CPUs, and its cause is still only inferred.
