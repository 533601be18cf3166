# Counting only the time that a server runs

## The problem

A server that ran for 3 ms in each 400 denied good commands, and so did a woken one on lines that it had not cached. Every time limit counted the stops.
[Earlier tries](a-server-with-a-sliver-of-a-cpu.md) aimed to make such a server keep up, but there is always a pace at which it cannot. A dead server gives no wrong answer, since its devices ask the next one.
So a server should not deny a command only because it had no time to ask.

## What changed

| Change | What it mends |
|---|---|
| `Pauses` adds up every stop of 50 ms or more. It ticks each 25 ms while a decision is awaited | Stops of 400 ms went unseen |
| A command that seems good is timed by the running clock, and is asked again for as long as stops use up its tries | One further try, which was built before, only put the denial off |
| An uncached line seems good if no lock or mark in the view may hit it | The denials that [the last rule](denying-in-time-after-a-pause.md) accepted as its price. `Touches` cannot say "no mark" after an image, but `Marks.newestOnLogins` can |
| Whether it seems good is asked at each deadline, and not at the start | A server that woke at 2.3 s and heard of a mark stayed silent until 4.1 s. It now denies at 2.8 s |
| While stops keep coming, other commands are denied earlier by one and a half stops | A denial that fell due inside a stop left after it |

## What was measured

One run each, on four CPUs of a shared machine. Other builds shared them in the runs before. Before is ab7a5eb9. The changes were measured only together, and `ConnectionTest` and `PausedServerTest` hold them on simulated clocks.

| Script in `faults/` | Before | After |
|---|---|---|
| `denial-server-that-runs-in-bursts.py`: good commands denied | 36 of 400 in its fourth round, where it stops | None of 5,200 in 13 rounds. 1,373 were permitted, and the rest got no answer in 5 s |
| `denial-woken-server-denies-what-queued.py --uncached`: of 900 in each of four pauses | 0, 11, 27 and 34 denied | None. In an earlier run beside a test suite, under half were permitted in time, and its denials were not counted |
| `revocation-server-in-bursts-denies-too-late.py`: late denials of 60, with stops of 400, 1,000 and 1,600 ms | 0, 57 and 60 | 1, 58 and 0. Beside a test suite, 0, 9 and 37 |

**So the last script still fails.** That was not traced. A whole round was late, so we suspect cold code or a collection that needs several bursts.

## Not built

| Option | Why |
|---|---|
| Judge the lease at a command's arrival | It would turn some silence into permits, and ends no further denial |
| Give every command the running clock | A shell that is known to be revoked would meet silence |

## The price, and what is left

A shell that was revoked without this server's knowledge seems good. So does an uncached one that has expired, or whose mark the horizon has dropped. These now meet silence for as long as the server hardly runs, where some used to get a blind denial.
A good command on an uncached line is still denied in time if its principal or device has a mark that may be its own. In bursts that denial now comes sooner.
Nothing foretells the first two stops, so a denial can be late then.
