# Running the tests in lanes

## The problem

CI took 2,305 s on 32 CPUs, and has to take under 1,200. Each class of cluster tests ran alone, because two at once on shared CPUs had
made answers late: 11 of 58,027 in the independent check. Most classes use three or four CPUs, so the machine mostly idled.

## What each job costs

These were measured one at a time on virtual machines of 8 CPUs, at commits between d929af4 and 423ddb0. The five classes that need
outside clients ran on 8 CPUs of a busy machine.

| Job | Seconds | CPUs busy | Result on 8 CPUs |
|---|--:|--:|---|
| The build, without the linter | 70 to 100 | 45% | |
| The linter, on 2 CPUs | 58 | 98% | |
| Unit and simulation tests | 221 | 59% | |
| `DrillIT` | 336 | 86% | **Two of four failed**: the load ran 0.96 s late, and 3 good commands were denied |
| The independent check under faults | about 270 | | **Failed**: 32 of 58,572 commands waited over 2 s |
| `UpgradeIT`, from both releases, once they are built | 331 | 68% | Passed |
| `MaintenanceIT` | 208 | 70% | Passed. On 4 CPUs, 31 logins waited over 2 s |
| Fifteen smaller classes | 25 to 89 each, 720 in all | 37 to 60% | Passed |

## The options

| Option | Why not, or why |
|---|---|
| Failsafe's `forkCount`, with each fork pinning itself | All lanes would be equally wide. Four lanes of 8 fail, as above, and two of 16 need about 1,300 s. Not built |
| Fixed lanes with fixed lists of classes | A new class must be listed or it is left out, and one slow class idles the rest. Not built |
| A pool of CPUs, where the biggest job that fits starts next (c18bc1b) | Chosen. The jobs that failed on 8 get 16 or 24. By the measured times, the schedule comes to 1,020 s after the build. That is computed, not run |

Later commits made restarts wait for more. `UpgradeIT`'s load then ended before its work did, and now runs 72 s longer. `MaintenanceIT` kept a
slower machine's 8 CPUs 86% busy, and 6 mints waited over 2 s, so it gets 16. The unit tests grew to 311 s.

Each job is a run of Maven with one goal, which costs 3 to 4 s. The linter compiles into a folder of its own, so it is a job like any
other. The earlier releases are built by whichever test first needs them, on that test's CPUs.

Run alone, Failsafe puts `target/classes` on the class path and not the jar. Labs would then start without the ahead-of-time cache,
so the POM names the jar.

## Small machines

The independent check used to shrink by itself below 12 CPUs, and nothing in a green run said so. We wanted to delete the light form.

Our guess was that the optimizing compilers of 18 JVMs took the missing CPU, so we turned them off. That leaves the load and the limits
alone, and makes the product's own code slower.

| On 8 CPUs | With the optimizing compiler | Without |
|---|---|---|
| `DrillIT`'s three drills on one lab | One failed | All passed, in one run of the final code |
| Its case with two load processes and 27 JVMs | Load 959 ms late | 919 ms late |
| The independent check's commands that waited over 2 s | 32 | 11, and 7 in a second run |

The guess was half right. The rest is the lab's own cost: nine store members used 3.3 CPUs at 40 logins a second. Most late answers were
denials at a server that was cut off, which come after a hold of 1.5 s and so have only 0.5 s to spare.

So the full check cannot pass there. It is now the same on every machine, CI always runs it, and a small machine reports it as skipped. The
light form stayed, under a name of its own, because a small machine would otherwise have no run under faults at all. It met every deadline
on 4 CPUs with faults beginning after 6 s, so the 12 s that c08466d had given it were not needed.

## Comparing releases

`ReleasesAgreeIT` sorted each snapshot's bytes, since a hash table's order is its own affair. We expected to need a canonical form. But
two state machines that apply the same log and swap snapshots at the same moments fill their tables in the same order, and 120 runs agreed
byte for byte. So the test compares exact bytes, and every command's answer too.

Members of one simulated group restore at different moments, and there the exact bytes differed in 21 of the first 103 seeds. The
simulation's `REPLICAS_AGREE` therefore still compares only which bytes a state holds.

Today's simulation sends only what today's servers send. To replay what 0.2.0 really logged, the test compiles that release's own simulation.

## The Raft model, reread

0616642 and e51e609 changed the model together with the product.

| Change | Verdict |
|---|---|
| A follower stands after one time-out and a look, not after one to two time-outs | Kept. It is what JRaft does with our timer |
| A leader that hears nobody stops sending, and urges a follower to stand | Kept. The product does so, and its replica still believes in itself for a while |
| A transfer of the lead never fails | Put back to one in four. The real one can time out |
| Everything from an isolation's last second arrives | Now only if the whole isolation was shorter than a second, since a link gives up a silent connection |

## The whole suite on four CPUs

These ran on virtual machines with 4 cores, Maven offline and no outside clients. All three runs failed.

| Commit | How | Failed |
|---|---|---|
| b37bf76 | A copy with no history; 33 min | `AuditIT`, `PowerLossIT`, `ReleasesAgreeIT`, and `lint`, whose plugin we had not brought along |
| 058455e, with the first two repairs below | A clone; 47 min | `AuditIT`, `UpgradeIT`, and the light independent check |
| 0166927, with the repairs | Clones on five machines, which divided the jobs | The light independent check |

| Test | Cause | Repair |
|---|---|---|
| `PowerLossIT` | It waited for words that every server had already logged at its start, in 12 of 12 starts. So it asked within the server's lease | It waits for a newer complaint |
| `ReleasesAgreeIT` | With no history it skipped as a class, which counts as no test | Each test skips. We did not run that path again |
| `UpgradeIT` | The upgrade took 243 s, and its load ended after 239 s | The load runs for twice as many turns below 8 CPUs |
| `AuditIT` | A search named a healthy region as unanswered | The product: 947ea95 |
| The light check | In the second run, 6 of 16,419 rightful requests were undecided, within about 6 s. In the third, 4 of 14,398 answers took 2.01 to 2.13 s, one of them to a revoked shell, and P10 got no case | None. Its CPUs were 70% busy when it passed, and 76% and 84% when it failed. We infer that the 18 processes lacked CPU, and have not traced it |

## Getting back under 30 minutes

By 0.7.0 the jobs took 28 to 31 minutes on 32 CPUs, after a build of 1.5 to 2. A fresh clone is at the upper end, since it builds six earlier releases.

The order was suspected, because many rows of `NEEDS` were stale. It was not to blame: in the last run the jobs' CPUs times their seconds, over 32, came to 1,784 s of 1,799. So only holding fewer CPU-seconds could help, and the cluster tests, which hold three quarters of them, had to keep theirs.

These are minutes from a model of the scheduler, which gave four logged runs to within 20 s. It drew each job's time from one of those runs, give or take 6%, 300 times. The shortening of `unit` and the slowing of its guests are my estimates.

| | Releases built: median, worst | A fresh clone: median, worst |
|---|---|---|
| As it was | 29.7, 31.0 | 30.8, 32.1 |
| Only `NEEDS` brought up to date | 29.6, 30.9 | 30.9, 32.3 |
| That, and five JVMs for the module `tests` in place of three | 28.3, 29.5 | 29.7, 31.0 |
| That table, and the untimed jobs as guests in the lane of `unit` | 27.7, 28.8 | 27.7, 28.8 |
| **All three** (4baa0fca) | 26.4 to 26.8, 27.9 | 27.0 to 27.2, 28.2 |

The guests are `ReleasesAgreeIT`, `PlantedBugsIT` and `lint`. Two run at once, on four CPUs each, at nice 10. The other modules keep three JVMs, since their tests use real sockets.

| Not done | Why |
|---|---|
| `unit` on four CPUs | It saves about as much as the guests do, but its tests that wait would get half the CPUs |
| Untimed jobs at idle priority on all CPUs | It would save 3 or 4 minutes more. But they would share caches and the host with tests that time their answers |
| `OlderReleasesIT` as a guest | It runs labs with real leases |
| No rehearsal for earlier releases | It would save 300 s of one lane, but their labs would start more slowly than they have been tested to |
| Building those releases beside the main build | Several runs of Maven would fill one empty cache at once |

As a harder trial, `unit` and its guests ran in a fresh clone on four CPUs in all, which were full for 30 minutes. All 7,158 tests passed or were skipped, and `OlderReleasesIT` then passed on the releases that had been built so.

**The real run, of ee161d0a in a clean tree, passed in 28:03 after a build of 1:55.** That is 29:58 in all, so the 30 minutes are met with nothing to spare, and my aim of 26 was missed. The last clean run before had taken 30:56 without its build. The host withheld about 1% or less in the long jobs.

The model was a minute too hopeful. `unit` took 1,069 s and not 900, at 87% busy, and `ReleasesAgreeIT` outlasted it by 270 s. `UpgradeIT` now starts early, and took 378 s and not 260, in which it also had to wait for 0.6.0's build.
That lane is nearly full. What is left to gain is in the build, which keeps 15% of the CPUs busy, in the earlier releases' rehearsals, and in shorter cluster tests.

The suite's output now ends with up to 20 lines from each job that failed, since a reader may be shown only its end.
