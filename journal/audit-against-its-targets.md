# The audit log against its targets

## The table

| What | Target | Result | Commit | What stands in the way |
|---|---|---|---|---|
| A record's CPU, with its copies | 1.6 times the limit's | **Missed**: 2.2 and 2.3, where 0.6.0 took 3.0 | fda67bc1 | The target allows 46 µs. [Device threads take 41](audit-hops.md#the-peak-afterwards-and-what-stands-in-the-way), batches 10 to 12, and packing 12. Free packing would leave 1.8 |
| A record's p50 at the peak | 0.45 of 0.6.0's | **Missed**: 0.63 in the pair in which 0.6.0 came nearest to keeping up | 85cbf0c7 | A record waits for nearly two batches, and a batch for two syncs side by side. See below |
| Its p99 | The same | 0.39 in that pair. **Missed** against the 20 ms that 0.6.0 had on an easier load | 85cbf0c7 | It is twice a cached command's, which touches no disk |
| A word or pattern, in 200 million | 20 s | Met: 11.0 to 12.4 s for the whole command | c5dbe592 | |
| One user or device, in the same | 1 s | Met with 521 results: 0.87 to 0.96 s for the whole command. **Missed** with 5,872: 1.8 to 2.0 s, of which the API takes 0.8 | 6fe83306 | The command's start, and printing in a cold JVM. See below |
| The same at ten times the log | Hardly more | Met: [a member's part](audit-searching.md#at-full-size) goes from 0.31–0.34 s to 0.36–0.39, and from 0.03 to 0.03–0.04 | c5dbe592 | |
| Bytes for each copy | 20 | Met: 16.8 | 6fe83306 | |
| An export that catches up | Three times the peak | Met: [4.0 to 4.6 times to Kafka, and 4.8 to rsyslog](audit-columns.md#the-export) | c5dbe592 | |
| A long search streams, shows progress and stops. The console takes any period | | Shown [on a terminal](audit-proof.md#what-was-run), and by `ConsoleIT` | | |
| `audit verify` names tampering and raises no false alarm. `openssl` checks a checkpoint. Damage shows in `status` and an alert | | Shown by `VerificationTest`, `ExportIT` and [on labs](audit-proof.md#what-was-run), within [its limits](audit-proof.md#what-it-cannot-do) | | |
| `access --at`, and a login's roles and duration | | Shown by `AuditIT` | | |
| Every acknowledged record is found once after faults, checked from outside | | Shown: [261,400 of 261,400](audit-proof.md#what-was-run), by a model tester | c4fdebd4 | |

All times below are from 32 EPYC CPUs that ran nothing else, unless it says otherwise.

## A record's wait beside 0.6.0

`bench/peak.py --warmup 14 --seconds 12 --no-rest`, in three alternating pairs. Cells are ms.

| | 0.6.0 | 85cbf0c7 |
|---|---|---|
| Every answer right | In none: it refused mints | In all |
| CPUs withheld | 0.17, 0.06, 0.37 | 0.03, 2.29, 1.02 |
| A record's p50 | 1,782, 45.5, 9.4 | 3.2, 9.1, 5.9 |
| Its p99 | 2,767, 1,012, 144 | 43, 109, 56 |
| A cached command's p50 | 1,764, 25, 2.3 | 0.33, 0.91, 0.53 |
| Its p99 | 2,750, 999, 111 | 20, 49, 23 |

By the letter, five of the six ratios are under 0.45. But **0.6.0 cannot carry this peak**, so its waits are mostly queues, and that flatters us. The target came from 0.6.0's 4 and 20 ms on easier commands, and so meant 1.8 and 9. Our quietest run had 3.2 and 43. [The hops](audit-hops.md) show why: one sync is 0.45 ms here, and a batch 1.4 at best.

## A small search had got slower

One device's logins took 254 ms through the API, against 175 in 0.6.0. That is three round trips between regions and not two: one for stranded records and landmarks, one for the search, and one to see that the landmarks are still held.

0.6.0 has the same three steps. I infer that it skipped the third only because the far regions of that lab had written nothing, and so had no landmark. Now every run starts with a checkpoint.

| Option | Verdict |
|---|---|
| Members send what they hold with each answer | It changes a message, and later pages do not need it |
| Search while the first trip is under way | A stranded record could arrive between the look and the answer that none is left, and be missed |
| **Ask for the landmarks beside the search, and again after it only if one was missing or a member was silent** | Chosen. No message changes |

By `bench/calls.py --only audit --runs 9` on a small cluster, with 0.3 CPUs withheld, the median is now **173 ms against 0.6.0's 175**, and the worst 181 against 184. The command takes 912 ms against 1,144.

My first test of this took 4 s, because the simulated cluster has only one region that answers. That showed a fault in my first version, in which one silent region made all the others be asked twice.

## Where a whole search's time goes

`bench/audit.sh FOLDER lab`, with 200 million records on two members and 80 ms between regions. The host withheld 0.6 s in all. Cells are three runs, in seconds, and the first call also opens connections.

| | Found | Through the API | The whole command | The command before |
|---|--:|---|---|---|
| A user who is nowhere | 0 | 0.38, 0.17, 0.18 | 0.94, 0.76, 0.79 | 1.10, 1.02, 0.90 |
| An engineer of middle rank | 521 | 0.18, 0.19, 0.18 | 0.87, 0.96, 0.96 | 1.08, 1.01, 0.99 |
| A busy engineer | 5,872 | 1.17, 0.80, 0.80 | 2.01, 1.82, 1.83 | 2.3, 2.0, 1.9 |

The last column is from another such machine, so only about 0.08 s of each difference is surely the round trip.

The command adds 0.6 s to any call, as `whoami` does. It adds 0.4 s more for 5,872 records, which it parses and prints before its code has been compiled. So even with free printing, the busy engineer would take 1.4 s.

## Packing, on the peak's own records

I had suspected the masking of making packing dearer in the real peak than on `VariedRecords`. This is a profile of one file that `bench/peak.py` wrote, of 188,000 records, packed 41 times as a member does it. It ran on one CPU of a busy machine, and took 3.1 µs a record.

| Part | Share |
|---|--:|
| Asking the masking: the rules, for commands with a clue | 21% |
| – and looking for clues | 11% |
| Looking pieces up | 17% |
| Reading back | 12% |
| Decompressing the lines | 12% |
| Compressing | 10% |
| Cutting lines | 8% |

So the masking is a third, and not an eighth. I meant to remember its answers from one block to the next. But the file's 148,000 commands have 89,000 distinct ones, and stretches of a block's length have 99,000 between them, so that would save about a tenth of the third. It was not built.

Even without the masking, two members would save 2 to 3 µs of a record's 65, or under 2% of the region's cores. Nothing small is left. [Packing once](audit-columns.md#packing-in-a-peak-of-hours) would save about twice that, and needs a new exchange between three machines.

## The drill that failed on four CPUs

It is now `bench/audit-faults.json`: hung disks, destroyed machines, a kill and a region's loss of power. The last three rows ran side by side, with the same seed, while the host withheld 0.8 of the 32 CPUs.

| CPUs | Faults | Seconds with full CPUs | From a restart to an answer, s | Verdict | Records missing |
|---|---|--:|--:|---|---|
| 4 of a busy machine, at first | All | Most | 17.6 | **Failed** | 0 of 37,893 |
| 4 of a busy machine | None, for 30 s | 30 | | Passed | 0 of 12,631 |
| 4 | All | 97 of 100 | 16.8 | **Failed** | 0 of 37,327 |
| 12 | All | 0 | 5.8 | Passed | 0 of 39,283 |
| 16 | All | 0 | 4.8 | Passed | 0 of 39,690 |

**The cause is CPU, and not the audit log.** The load alone takes 3.6 of four CPUs, and the drill took 4.3 where it could have them. Both failures have the same end. After the loss of power six JVMs start on full CPUs, the store takes about 17 s to catch up, and its servers refuse or deny with `no_lease` for longer than the drill excuses. The second failure had four such denials of good commands, and about 300 logins' requests that got no yes or no. That is known issue 32.

The first also lost leases from its second to its eighth second, before any fault, and was late until the fourteenth. Neither later run on four CPUs showed that among the cases that I read. The host's theft was not noted for it, so I cannot say more than the promises do of P14 on full CPUs.

## A finding that was printed twice

`audit verify --lab` takes each folder that has a live file. A member that has sealed a run has a log of its own, above the folder of its copies, so those were read twice. Findings on records were already joined, but those on whole files were not. They are now, which also serves an auditor who names both folders.
