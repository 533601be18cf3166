# A drill's load and its cluster on one machine

## The problem

`half-failures.json` and `restart-storm.json` failed at full scale on 32 virtual CPUs, because servers refused good mints as `overloaded`. We had [blamed the throttle](a-storm-on-a-full-machine.md#half-failures-on-the-same-kind-of-machine),
and then a kernel that will not wake idle CPUs. But a run with no fault at all refused a third of its sessions too (seed 686414679). Its servers' TACACS+ threads ran for 5 CPU-seconds a second and waited for 15,
while five and a half CPUs were idle. The load's threads ran for 7.7 and waited for 1.3.

## The experiment

In one calm run of the peak we changed how the CPUs were shared every 12 s. Linux shares them out by session first, and each process of a lab has a session of its own. Since 398c9a4 each load process had the weight of thirty.

| For 12 s | Idle CPUs | TACACS+ threads: running, waiting | The load's threads: the same | Mints' p99 in a second, ms |
|---|---|---|---|---|
| As it was | 4.5 to 5.3 | 5.0, 15.3 | 7.7, 1.3 | 60 to 2,769 |
| The load on ten CPUs of its own | 2.3 | 6.3, 9.2 | 8.1, 6.9 | 39 to 113 |
| Servers on fourteen more, and members on the last eight | 3.4 | 6.1, 8.5 | 7.7, 4.5 | 25 to 66 |
| No pins. Servers as heavy as the load, and members a third of that | 4.2 | 6.0, 10.7 | 7.3, 3.9 | 23 to 41 |

So the idle CPUs were our own doing. The balancer evens out weight, and beside CPUs that each hold one very heavy thread, a CPU with four light ones looks empty.
An earlier trial had cleared the load's weight of this, but it ran on 8 CPUs that the lab filled at any weight.

The second finding is that a busy server's session weighs the same as an idle follower's, and its six runnable threads must divide that. The two servers of the largest region were therefore always the first to fall behind.

## Options

Each row is one full-scale run with a fresh seed, while builds ran beside it at idle priority. Weights are in members.

| Load, servers | Workload, seed | Verdict | Sessions told to wait | Completed | The load's lateness, p99 ms |
|---|---|---|---|---|---|
| 30, 1 | `half-failures`, 118336291 | Failed | 127,310 | 83.0% | 3 |
| 2.4, 1 | `half-failures`, 568200908 | Passed, with no mint refused | 0 | 99.7% | 33 |
| 4, 1 (c4843b9) | `restart-storm`, 494667725 | Failed | 42,813 | 84.8% | 16 |
| 4, 4 | `restart-storm`, 977588408 | Passed | 18,625 | 88.3% | 186 |

Pinning was not built. It needs to know each side's demand beforehand, and the load was seconds of CPU short on ten.

## Choice

Each session weighs about as many members as it keeps CPUs busy: four for a load process, and two and a half for a server. A lab with hundreds of servers raises none of them, since they would starve the stores.

This changes the drill's conditions and none of its rules. It has two costs. The load is later on a full machine, which the report shows, and a run is still unjudged at 500 ms. And a machine whose CPUs are all used counts as
[overloaded](the-load-generator.md#knowing-overload-21ab1a7), where a refused mint is right. The last row had that excuse for about half of its run. So read the number of sessions that were told to wait, and not the verdict alone.

A separate model review: no rule changed, but the drill is weaker evidence. The weights were changed after failing runs, each passing row is one run, and the overload excuse covered half of the last. The calm run shows that the old weights were wrong. These passes do not show that the product improved.

## Three fresh seeds of each

These ran in turn on a 32-CPU virtual machine with nothing else on it, at ad895cd and a8133cd. "Withheld" is how long its CPUs waited for their host's. No run had a wrong permit or denial, and none had the excuse of overload for more than 2 s.

| Workload, seed | Withheld s | Verdict | Sessions told to wait | Completed | The load's lateness, p99 ms |
|---|---|---|---|---|---|
| `half-failures`, 615888409 | 71 | Passed | 0 | 99.7% | 9 |
| `half-failures`, 372106730 | 102 | Passed | 0 | 99.7% | 15 |
| `half-failures`, 1067894343 | 203 | **Failed**: 418 mints from other regions were refused | 275 | 99.7% | 38 |
| `restart-storm`, 278342600 | 83 | Passed | 14,096 | 89.5% | 16 |
| `restart-storm`, 72897452 | 62 | Passed | 14,830 | 89.4% | 11 |
| `restart-storm`, 1020613431 | 228 | **Failed**: 1,516 cases of P7, all refused mints | 20,509 | 88.1% | 27 |

The first failure may come from bc1c2db, which holds another region's mint for 0.5 s where a local one gets 1.5 s. No local mint was refused in that run. We have not tested that.

Before these weights, 0166927 failed all three of its storms, with 77 to 86% complete and a last answer after 6.1 to 7.5 s. Servers also start faster now, so these runs cannot say what the weights gained by themselves.
