# The wrong answers of the storm of 300 servers

This traces [the run of seed 90131](the-heal-starves-the-witness.md#lower-shares) from its history and samples.

## A queue that let newcomers pass

The set-up had 121 sign-ins refused. We had blamed the load, which keeps up to 150 out at each of four servers. But each of those checked about 58 passwords a second, so the wait should have been 2.6 s, of the 5 s allowed.
Instead, at one server, a second's median wait swung between 0.4 and 3.0 s, while some waited 4.9 s.

`FairQueue` ranked each item by what its sender had had when the item came, and halved those counts every 2 s. So after each halving, newcomers passed all who waited, even those of the same sender.
One that was passed twice ran out of patience, and that refusal cut everybody's patience to 3 s. A crowd behind one jump host would have met the same, and mints and handshakes use the same queue.

The queue now ranks senders, and each sender's items keep their order. `ThrottleTest` has the case.

## The denied command and the failed resend

Both began 2.4 s after the heal, when all 300 servers got the marks of the cut at once, and the machine had under one idle CPU.
On both servers, requests that needed the main loop waited up to 1.8 s and ended together. One of the two answered cached commands at once meanwhile, so its process was not paused.
They were only the worst of a crowd: the median server's slowest answer in those seconds took 0.86 s.

| CPU ms a second of a sampled server | Before the heal | In that second |
|---|--:|--:|
| The main loop | 22 | 36 |
| The compiler | 7 | 13 |
| The collector | Under 1 | 7 |
| Dials and handshakes to other regions | Under 2 | 13 |

Each mark on a token copied two lists of 4,096 buckets three times, and a crowded server's young generation is 12 MB. It now copies one group of 64.
For 230 such marks, with `crowded.options` and no ahead-of-time cache, the garbage fell from 25.5 to 3.8 MB.

**We expected the time to fall with it, and it did not**: 35 to 40 ms before and 31 to 43 after, in three alternating runs on a busy machine. So this saves collections, and little of the loop's own work.
Each mark also streamed over 1,024 buckets to find the one that had changed. That is now a plain loop. With both changes, three more pairs gave 53 to 59 ms before and 42 to 46 after, and 5.5 MB.

**This eases the heal, and may not cure it.** The dials are as they were, and so is the time that 300 starts take.
