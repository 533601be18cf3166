# Checking a drill

## Problem

A drill at peak gives about 30 million answers. Each must be judged from what clients saw, without the broker's own
logic, and the judgement has to fail both a cluster that permits too much and one that denies or drops everything.

## Options

**Search for a linearization** (as Porcupine or Knossos do). Not built. The promises are not linearizability: a mark may
take 2 s, or a whole cut, to bind, so the model would need time in it anyway, and the search is exponential in the
concurrency of a hot line.

**Trust the server's stated reason.** Devices get `revoked`, `barred`, `no_lease` and so on. Not used for any decision: a
server that denied everything as `no_lease` would pass. Reasons appear only in examples.

**Bounds on each request** (chosen). Every mark, login, lock and fault is two spans of time: when it may have been in
force, and when it surely was. A request's duty follows from comparing its own span with those. This is linear, and a
violation points at one request. It is weaker than a search where the order of two uncertain events matters. Two such
cases are added by hand: a mark that the region was seen to enforce must survive a restart in a cut, where P6 sets no
deadline (P9), and one enforced mark of an unknown change binds the rest of its batch (P8).

## Decisions within it

- **A fault excuses by what a request needs.** "Any fault excuses anything near it" would have made the fault drills
  prove nothing. Each request has a `Need`, and faults are turned into spans by asking a small model (`Damage`) who
  reaches whom. So a cut plus a dead directory member elsewhere excuses what neither does alone.
- **Silence is not a violation by itself, but cannot pass either.** An overloaded machine drops a few requests with no
  promise broken. Yet a cluster that answers 503 to everything breaks no safety promise at all. So unexplained silence is
  counted for each operation, fails the drill above 1%, and is a violation outright where service is promised (P7, P10).
- **ERROR to an authorization is a permit**, since devices run the command.
- **A bar spans the line's whole busy stretch.** The first idea was "until the revoked login's own stop". But a stop
  record does not say which login it ends, so a mark on a login that has already stopped still bars the line while any
  login that overlapped it is open.
- **Time to deny errs high.** The last permit alone gives a lower bound, which flatters a server that is probed rarely.
  The first denial alone blames a server for the gaps between probes. The figure is the denial if it follows within
  300 ms, and otherwise the permit.

## Can it fail?

Eight bugs were planted in the broker at 9740a7d, one at a time, and each ran `cut-and-storm.json` once on real processes
with a random seed and a 22 s ceiling. Each was caught under the promise that it breaks.

| Bug | Violations |
|---|---|
| A receipt answers any request | P1: 265 |
| A resend is refused as a second use | P2: 296 |
| A code's step may equal the last one | P3: 53 |
| A mark does not flush the line cache | P6: 87 |
| A shared line is never barred | P6: 5,758 |
| No ceiling | P7: 6,695 |
| A cut region calls itself stale | P7: 1,964 |
| Every authorization is denied | wrong_denial: 24,297 |

The control run beside them gave no wrong answer but failed P7 and P10 on mints that timed out. The machine's load
average was near 100, and the load generator ran its own timers 1 s late at p99. From a history the checker cannot tell a
starved client from a stalled server, and it was not taught to excuse one: it reports the lateness beside the result.
`restart-storm` at scale 0.05 with seed 7003 failed twice on unanswered mints too (11e231b, 9740a7d). It passed at
f7d7c21, after the load's API client stopped opening TLS connections faster than it got answers (34671c6).

The first real drill gave 3,864 violations, all from one disagreement about an IOS attribute, and three examples a check
showed nothing else. Violations are now grouped by symptom.

## Cost

Sessions are streamed. Only each login's few times are kept, by line; past two million sessions the devices are checked
a share at a time, at two more passes a share. Synthetic history, a million marks, on a shared 32-core machine:

| History | Heap limit | Time |
|---|---|---|
| 30 million exchanges, from a 523 MB file (8fa986f) | 1 GB | 21.0, 24.6, 21.0 s |
| The same, generated in memory | 1 GB | 11.0 s (one run) |
| 300 million, generated in memory | 1.5 GB | 124 s (one run) |

Half of the time from a file is decoding it three times. The judging is one thread; it was not worth making parallel.

## Making it as strict as the promises

At 2775af4 the checker passed the faults of shared lines, for three reasons. It excused a revoked shell's permit whenever
another login might be on the line, and stopped demanding a bar once the revoked login had expired. It let a bar explain
any later refusal, so a user who was locked out counted as rightly denied. And no session of the load outlived its login,
so the first two were never even reached.

| Option | Why, or why not |
|---|---|
| Copy the store's count of shells into the checker | It would share the store's mistakes, and needs the order in which records arrived |
| Judge by the device's truth alone: a good shell is always permitted | A shared line cannot give that, so every bar would be a violation |
| The device's truth for permits, and bounds for denials (chosen) | A revoked shell that is open has no excuse. A denial needs a bar that may stand, and a token minted before that mark's deadline |

Coarse records are allowed for without knowing the store's budget, from the moment that a principal's shell on a device
outlives its login. That is lax in small runs. What keeps it strict is the mint's time, since no mark explains the denial
of a token that was minted after its deadline.

A first version still passed a locked-out user: the line held a revoked shell, so the refusal was *owed*, and nobody asked
why the mint had sent the user there. A test written for the race showed it. Such a refusal now counts as a wrong denial.

The store of 2775af4 fails the new load and checker within 50 s (`calm.json` lengthened, `login_lifetime=10s`): 809
wrong permits in 5,080 cases of P6, and 10 locked-out logins.

The verdict used to pass a run with up to 1% of its commands unanswered. Now one is enough, which makes the load's own
stalls matter, so a late load has a verdict of its own. Excusing single requests that overlap a stall was rejected: the
burst after a stall overloads the servers too, and a pass would then prove little.
