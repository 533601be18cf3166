# One job sends half

## The problem

When one job causes an overload, only that job should be refused (P14). The queue serves the lightest sender first, so we expected that to hold. In `LoadModel` it did not.
While the rate settles it swings below what the other senders ask for, and once refusals have lasted 3 s everybody waits only 50 ms.

## The change

A sender with over a third of the last half second's demand is a **hog**. While there is one, the others start at once on credit, which comes out of what the hog would have got.
That ends if the backlog reaches 1 s, or if the others alone ask for more than some multiple of the estimated capacity.

Each cell sums six runs from idle, with one job sending half: the others' mints that were refused, and the slowest command in ms.

| Sessions; demand, in capacities | As it was | A multiple of 1 | **1.5** | 2 |
|---|---|---|---|---|
| Usual; 1.3 | 71, 465 | 0, 471 | 0, 471 | 0, 471 |
| Usual; 1.7 | 1,625, 427 | 2, 434 | 0, 434 | 0, 434 |
| Short; 1.3 | 149, 354 | 67, 355 | 1, 352 | 0, 355 |
| Short; 1.7 | 2,187, 470 | 2,518, 471 | 1,096, 471 | 797, 477 |
| Usual; 3, so that the others alone do not fit | 39,122, 363 | 38,078, 364 | 37,501, 373 | 14,457, 1,096 |
| Long; 5, the same | 92,842, 486 | 88,543, 492 | 57,372, 1,043 | 54,351, 1,107 |

We took 1.5. With 2, a general flood that happens to hold a hog takes usual sessions' commands past 1 s.
We did not hold the hog back *sooner*: a small site may have one job that sends nearly everything, and it would be refused with no need.

## On a running lab

**The change is not enough.** One drill of commit 60b49aa7 had the peak's three regions on 32 CPUs, `principal_skew` 1.85, and a step from 1% of the peak to 1.5 times it for 22 s (seed 902214). One job had 48% of the sessions.

No promise about commands was broken, and the slowest took 1.3 s. The job was refused 18,195 times, but the others were refused 2,883 times, and 1,284 mints timed out. The drill failed. We have no run without the change, and did not keep the history.

The table above has one server, whose code is warm, and no handshakes. The lab differs in all three ways. A server that does not get the job's mints sees no hog, yet holds mints back for its region's backlog.
Cold servers may not fit even the others' three quarters of the peak. And each waiting mint holds a connection, so clients open more, whose handshakes are held back too.

The model confirms the first of those. With two servers, six runs at 1.4 and at 1.7 capacities refuse the others 2,245 and 3,630 times without the change, and 460 and 954 times with it.
Remembering a hog for 30 s after it has moved on gave 51 and 703, and next to nothing with cold servers, so it was not kept. What is left is to have the witness tell every server that the region has a hog, as it does with the backlog.

A run of `bench/peak.py` at that rate showed nothing, because the load itself fell 7 s behind.

## A second design, which the lab turned down

Branch `admit-hogs-first` has it. Servers tell the witness who asks for most, and every renewal names the region's hogs. Hogs get a throttle of their own, and everybody else's overlooks the first part of the backlog.
`ControlLoopTest` passes whole with it, the known issue included.

Each row is one `latchkey drill bench/one-job.json --brief --seed 41907` on four CPUs of a busy machine, with both servers on one of them. They carried 110 to 180 sessions a second.
So scale 0.5 offers about 1.7 capacities, and at scale 1 the others alone do not fit. The refusals are counted by `java -cp 'target/latchkey.jar:target/lib/*' bench/BySender.java DIR/drill/*.history`.

| Scale | Design | Others' sessions told to wait | A command's p99 in ms: from its send, from when due | Verdict |
|---|---|--:|---|---|
| 0.5 | Borrowing, as shipped | 932 of 2,761 | 453, 1,360 | Passed |
| 0.5 | Overlook 600 ms, and less while others are refused | 319 of 2,870 | 1,057, 4,981 | **Failed**: 4 mints timed out |
| 0.5 | The same with 350 ms | 1,168 of 2,789 | 602, 2,359 | Passed |
| 1 | Borrowing | 3,345 of 5,738 | 422, 1,171 | Passed |
| 1 | Overlook 600 ms throughout | 2,476 of 5,602 | 1,139, 7,569 | Passed |
| 1 | 600 ms, and less while others are refused | 3,932 of 5,782 | 926, 5,014 | **Failed**: 106 mints unexplained |
| 1 | The same with 350 ms | 3,827 of 5,624 | 786, 3,719 | **Failed**: 25 mints unexplained |

No run broke a promise about commands. The design does refuse the job first: for 9 s, in the best run. But no run spared the others, and each made commands slower, so it was not merged.

We had expected the overlooked backlog to drain once the hog was shut out. It stood, since the others alone nearly fill these servers, and refusing the hog costs CPU too.
Two things are untried. One is to refuse a hog at once, since each of its mints that waits 1.5 s holds a connection, and the model has no handshakes. The other is a run with room for the others, as the real peak has.

## A third design, which the lab could not judge

Branch `admit-hog-bit` has it. It keeps one throttle, and adds one bit to each poll and renewal.

Each cell sums eight runs of `LoadModel` with two servers: the others' mints that were refused. Each row adds to the one above.

| | Usual sessions, 1.4 capacities | 1.7 | Short, 1.7 | Slowest command in ms, where the others alone do not fit |
|---|--:|--:|--:|--:|
| As shipped | 629 | 1,515 | 4,519 | 408 |
| A hog is remembered for 10 s | 506 | 1,080 | 4,033 | 506 |
| Every server hears that the region has one | 203 | 1,251 | 4,033 | 506 |
| The others get in up to a backlog of 550 ms, whatever the estimate of the capacity | 0 | 0 | 365 | 802 |
| The backlog counts 1.6 times for the hog | 0 | 0 | 18 | 778 |
| A hog asks for 20 a second or more, and the others' privilege ends once the backlog has stood at 500 ms for 1.5 s | 0 | 0 | 0 | 583 |

Our first guess was that holding the hog back sooner would do alone. At 2.5 times, it gave 426, 970 and 7,747. Refusing it at once, with the memory, gave 356, 1,307 and 3,677.

The lab was the one above, with one run in each row. The new build lacked the bit, so a server knew only of a hog that had come to it.

| Scale | Build | Sessions carried a second | The job's told to wait | Others' told to wait | A command's p99 from its send, ms |
|---|---|--:|--:|--:|--:|
| 0.45 | As shipped | 153 | 1,313 | 459 of 2,516 | 561 |
| 0.45 | New | 108 | 2,069 | 691 of 2,563 | 395 |
| 0.36 | As shipped | 160 | 0 | 0 | 116 |
| 0.36 | New | 161 | 0 | 0 | 106 |

The new build shut the job out for five seconds before it refused anybody else, where the old one refused both in the same second. But it refused more of the others in all.
Its overload began five seconds sooner, so we think that the machine was slower then, and the others alone did not fit. Minutes later, nothing overloaded it.
**The machine's speed varies by more than the range in which this test says anything**, so the design was not merged. It needs alternating runs on a quiet machine.

## A hog gets nothing while others are refused

[A hog's own throttle](bugs/k137-a-throttle-that-estimates-nothing.md#the-fix) kept the least rate, 20 mints a second at each server. In `one-job.json` that was a quarter of all that got in, while the others were refused.

Commit 36235480 has four ways behind a switch. Cells are the others' mints refused in a run of `LoadModel`, as the mean of eight, with short sessions and 1.8 capacities offered.
The last column is one drill each at scale 0.7, four at once on a host that withheld 3.3 of 32 CPUs: the others' sessions that got no token, of about 3,900.

| The hog is refused at once | Steady CPU | Uneven CPU | The slowest command there, ms | The drill |
|---|--:|--:|--:|--:|
| Never, as it was | 672 | 1,093 | 894 | 1,785 |
| While others have just been refused | 38 | 539 | 894 | 1,053 |
| While others wait | 0 | 325 | 806 | 1,298 |
| While the server's own backlog is 250 ms | 0 | 765 | 835 | |
| That, and the others' leeway never shrinks | 0 | 122 | 1,089 | 891, and a command's p99 of 2.7 s against 1.4 |
| **While others have just been refused, or wait after the hog has been** (130330e2) | 34 | 481 | 894 | |

The third row is better in the model, but would refuse a busy job in every change of leader, which it can now wait out. The one that we took is never the first to refuse.

**All eight of those drills failed**, at scales 1 and 0.7, on mints that timed out or found no connection. Two cold servers on one CPU carried about 130 sessions a second, and the others alone ask for 255 and 180.
The compilers took a third of that CPU, and the device threads a fifth. No order of refusals can spare senders who do not fit by themselves.
