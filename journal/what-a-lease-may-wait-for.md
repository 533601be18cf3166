# What a lease may wait for

[A lease does not wait for the view](a-lease-does-not-wait-for-the-view.md) left two waits behind: a server's thread of low priority, and the witness's own loop.

## A thread of low priority

In an upgrade on a full machine, two servers lost their leases and denied 8 good commands. The suspect was the thread that builds views, which had a tenth of an ordinary share. A lease still waits for it at level 6, and for any change that has no losses.

`faults/denial-busy-machine-starves-a-servers-view.py` puts four busy programs on each of four CPUs, in the server's session. It then adds a platform with 5,000 devices, three times.

| The thread | Good commands denied | The slowest answer, s |
|---|---|---|
| Lowered (4906e8b1) | 5 of 153 | 4.96 |
| At the loop's priority | 0 of 283, 274, 222 and 319 | 3.67, 1.72, 2.66, 0.81 |

The first two of those four runs shared their CPUs with a compiler too, and the last two had no start-up cache. In the last, the slow answer was the server's very first command. We did not note which it was in the others, and **two are over the 2 s that a command may take**.

| Option | Judgement |
|---|---|
| Raise the thread when a lease begins to wait | A process with no rights cannot raise a thread again |
| A second, ordinary thread for such changes | It would wait for the page that the low one is in the middle of. And a change with losses is waited for too, once it is due |
| **Do not lower it** | Chosen. A build then competes with requests as one thread among them |

We also suspected that the lowered compiler held up the JVM's safepoints. It did not, in those runs: none of the longest safepoints had taken over 3 ms to reach.
The upgrade's own denials were not replayed, so that they had this cause remains an inference.

### That was not the whole cause: the compiler's priority

The script then **failed in the full suite**, with 2 of 138 good commands denied and an answer after 3.7 s. Eight copies side by side failed six times, nearly always with "The server is busy" after a stall of 2 to 5 s.
It went back into the suite unchanged, and was [later replaced](a-test-that-relied-on-the-scheduler.md).

To find the thread, a copy of the script reset some of the server's nice values from outside, every 0.3 s. Eight labs ran at once at eef36366, on four CPUs each. We did not record what the host withheld.

| What was reset | The slowest answer of each run, s | Runs that failed |
|---|---|---|
| Nothing | 2.2, 1.4, 2.6, 2.0, 3.0, 1.7 | 1 of 6 |
| Every thread but the compilers, to 0 | 2.2, 1.2, 4.5, 2.2, a time-out, 2.3 | 2 of 6 |
| **The compilers, to 0** | 0.10, 0.21, 0.14, 0.20, 0.15, 0.17 | None |
| All, to 0 | 0.13, 0.35, 0.19, 0.44, 0.15, 0.32 | None |
| C2 alone, to 10 | 0.11, 0.36, 0.24, 0.21 | None |
| C2 alone, to 5 | 0.09, 0.08, 0.19, 0.16 | None |

So the cause is `Priority.lowerOptimizingCompiler`, which puts C2 at nice 19. Our guess had been a lowered Java thread that is late for a safepoint, but no safepoint took over 0.6 s. Presumably C2 holds a lock of the JVM's that a request needs, and we have not seen which.

### Every thread that we lower

Linux gives a thread that has run for a tick its next turn after that tick times the others' weight over its own. Beside five busy threads that is 1.4 s at nice 19, 0.2 s at 10 and 0.06 s at 5. Whatever the thread holds is held for so long, and any Java thread can hold up a safepoint.
So we listed the nice value of every thread in a live lab, and read what each lowered one shares. The list had two surprises.

| Thread | Was | Who can wait for it | Is |
|---|--:|---|--:|
| The optimizing compiler | 19 | Any thread, by the JVM's locks | 5 |
| A crowded server's compiler | 10 | The same | 5 |
| **Audit scans and packing** | 19, since a lowered thread started them and the steps added up | Safepoints | 10 |
| **The audit log's writers** | 10, in 19 threads of that lab. Nobody meant it: the lowered tidier gave them their first task, and a thread inherits its starter's value | Every accounting record | 0 |
| Policy warm-up | 10 | Nobody: it compiles outside the lock that commands take | 10 |
| Snapshots, exports, searches, listings, password hashes | 10 | Only their own requests, and safepoints | 10 |
| A crowded server's handshakes | 10 | A lease, after a lost connection. The server's commands then wait too, and leave it the CPU | 10 |

With the compiler at 5 the script passed three times of three, and its slowest answers took 0.19, 0.10 and 0.28 s. [An earlier run at nice 3](what-is-full-at-the-peak.md) had shown no cost to a cold server at the peak, and we did not repeat it.

## The witness's loop

It decoded and applied each change, between its rounds, its renewals and its shard's logins.

| Option | Judgement |
|---|---|
| A loop of its own for leases | Logins still stand still, and the leader still seems hung to its followers |
| Apply committed entries on another thread | Later entries must wait their turn, and those are logins and notices. A round that reveals the change cannot confirm before it is applied, so leases gain nothing |
| **Build the views before the commit** (`Prebuilder`) | Chosen, and the only one built. Logins and notices pass the change, and the loop later adopts finished views |

It is a cache. The mirror still moves by its log alone, and takes a prebuilt view only if that came from the very same view object and the same bytes. `PrebuilderTest` catches a planted bug in each of those two rules. `SlowViewsTest` stops the thread during an import, and asks for leases, a login and a revocation meanwhile.

**What is still on the loop:** images, pages that servers or the directory hand over, whatever lies beyond 2,048 unadopted deltas, and all of a follower's work.
**What it costs:** followers now begin a build when the leader has ended its own, so servers get a large change one build later.
**Its gain was not measured alone.** With 100 servers the leader's loop used 11 to 13 CPU-seconds in 35 s with it or without, since logins are most of its work. No run of either build changed its leader. The case that needs it is a change that moves tens of thousands of devices, and we ran none.

## One brake on bulk marks, not two

`MarkPace` spaced large batches at 25,000 marks a second, and no run had ever shown it to do anything. `MarkWindow` follows the servers, and bounds the same thing. The pace is deleted.
The window let a crowd lack only 300,000 marks among all its servers, since each lease waited for each mark. From level 7 a crowd may lack 15,000, as any region may, and takes them in one patch.

72 writers then saved a million marks in 86 s on four CPUs, and all 2,377 good commands passed (`faults/denial-marks-in-bulk-cost-the-leases.py`). Earlier runs took 53 and 61 s, on other days and with start-up caches, so that compares nothing. The wider window's gain for a crowd is not measured.

## An import with 100 servers

`bench/bulk.py --seconds 35` on 32 EPYC CPUs, with the import of 45,000 devices at 10 s and the flood from 22 s. The builds ran in turn. The later one has all of the above, and patches.

| | e5bb1575 | 7b88b3ac |
|---|---|---|
| CPU-seconds that the host withheld, in about 115 s | 415, 151, 1 | 201, 191, 1 |
| Servers that lost a lease | 69, ?, 2 | 1, 2, ? |
| Good commands denied | 138, ?, 0 | 0, 0, ? |
| Other failures | Many, ?, one mint | One probe of a revoked shell timed out, one resend got `no_store`, ? |
| A command's p99 and maximum, ms | 1,991 and 8,789, ?, 257 and 2,334 | 434 and 3,585, 289 and 3,128, ? |
| The servers' builders, CPU-seconds | 34, ?, 55 | Under 22, under 22, ? |
| Changes of leader | 0, ?, 0 | 0, 0, ? |

Our own time limit ended the two runs marked `?` before their reports. **All four others failed**, and no pair met the same host, so the table shows little beyond the builders' CPU. The flood reached about 13,000 marks.

One or two servers of a hundred stand still for 2 to 3 s, even on a quiet host, while all of them together use 12 of 32 CPUs. So it is not the amount of work.
Our guess is `CrowdShare`: a server whose lease is overdue *lowers* its share to an eighteenth, to spare the witness, even when it is the one that is starved. We kept no logs of those servers.
[Without that yielding](a-storm-with-and-without-yielding.md#a-quarter-of-the-cpus-instead) the import passed.

## Rounds, split

`Rounds` had 597 lines, and its states were implied by counters. `RegionLease` now has the states and their table, `RoundAnswers` what the answers prove, and `ChangeFetcher` the fetching. `LeaseTimes` has the limits behind P6, and a test checks their sums.

| Was | Is |
|---|---|
| `Debts` | `OverdueChanges` |
| `LookAhead` | `NoticeFetcher` |
| `Lookout` | `StandbyFetcher` |
| `Wellness` | `LeaseHealth` |

`Foresight`, `Outlook` and `Finds` keep their names. A hundred random seeds passed afterwards.

The planted bug "a lease of three seconds" had never made one. It changed a constant that its users had inlined, and so broke only the test for a cut's long lease. It is now two bugs, and both are caught.

`LateRegionTest` had one case that passed or failed with its one seed's draws. Over 16 seeds, a doubt outlasted a request's wait twice before these changes, and once or twice after. It now tries eight worlds, and a second model read that change.

## The weak term in P6's sum

The sum after a heal leaves a witness 2 s to hear from the directory again. On a starved machine that took over 5 s, and revoked shells were permitted until 12 s. See [the outside check](c-outside-check-of-0.7.0.md).
A round counts as a miss if the leader's own peers echo in time. That proves that its loop runs, but says nothing of handshakes, here or at the far end.

That cut had lasted 64 s. A silent connection is kept for 60 s, and the lab's relay revives it at the heal, so **no shorter cut in a lab needs a handshake at all**. On a real network TCP backs off, and every cut of a few seconds does.

| Option | Judgement |
|---|---|
| Members dial ever more seldom while their attempts connect and get no answer | Behind a proxy that accepts and then drops, the heal would be noticed up to 8 s late |
| Keep a silent connection for longer | It would mend only the lab |
| **Dial a silent directory member on one lane, not three** | Built. It makes the fault rarer, and enforces nothing |
| **Open no tunnels in a cut** | Built. We had taken the 18 dials a second for the directory's lanes. A log's ports showed that they were tunnels, to six far members through three carriers each, at two handshakes apiece. In a cut of 66 s the leader closed 1,483 of them before, and the three members 20 to 123 after |
| Stop dialling the other regions' witnesses directly | They are how marks cross a partial cut |
| Give one last long lease from the first byte of a handshake | A link that passes only the start of each handshake, as with a wrong MTU, would stop a cut region for good |
| **Give short leases while a handshake is being answered, and date the heal from its first byte** | Built. Such a link then costs only the reserve for an election |

P6 now needs one byte from a directory member within 2 s of the heal, and any answer to a round within 8 s. Before, it needed that answer within 2 s.
A region that takes longer than 8 s to finish a handshake still serves, since nothing tells it from one whose link passes no more than that.

`HealsTest` has a heal with 6.5 s of handshakes and then a slow link, in which the old rules permit a revoked shell at 10 s. It catches a planted bug in each half of the rule.
**Its first version caught neither**: with nothing else to fetch, the mark itself arrived in time. The fault needs a slow catch-up as well, which the 20,000 marks of the outside check had supplied.

A second test kills the witness's leader 4 s after that heal. It failed at first, since each new leader began the count again. Followers now note the first sign too.

**We could not make a lab show the fault.** A script (acae1294) cut a region for 66 s, saved 20,000 marks and healed it on full CPUs, with two labs on four. The old build's last permit came 7.7 s after the heal, and the new one's after 5.2, 6.4 and 5.2 s.
In all of those the witness was so starved that its servers lost their leases. With six times the busy programs, both builds refused from the first second.
In one of the new build's runs a server also lost its witness for 5 s in the cut, before any busy program ran. Other labs on the machine logged stalls in those seconds. We had kept no logs, and two more runs did not repeat it.

The independent check's gentle run then passed at 5ad009e6, on four CPUs and with start-up caches. It had three cuts, and none of its 15,388 good requests failed without an excuse. So the outside check's unexplained denials were not repeated, and their logs are gone.

## Two random seeds

Another change shifted every seed, and two of them failed. Both were clean with these changes.

| Seed | What it said | Cause | Change |
|--:|---|---|---|
| 19 | A look-up was refused for a lock that had been lifted | A woken server repeats a line's last denial after 70 ms, lest a device run a command unanswered. It did that to Linux's look-ups too, which open nothing. We first blamed an unlock that the view lacked | Look-ups wait for the true answer |
| 54 | A server had a lease without a mark that was due | It enforced outlines of that mark and four more. The check counted notices, but not outlines | The check counts them |
