# A test that relied on the scheduler

`faults/denial-busy-machine-starves-a-servers-view.py` passed here, and failed on another machine with a time-out of an HTTPS call. The log did not say which call.
The script fills a server's CPUs with 16 busy programs, adds a platform with 5,000 devices three times, and checks that no good command is denied.

## The cause

Our first guess was a slower machine. But the first change took 4 s here, and the script's client gave up only after 15.

Here Linux shares CPUs out by session, and a lab gives each process a session of its own. So the busy programs starved only the one server that shared theirs, as the script meant. In a container with a CPU controller, Linux shares by thread, and **all 16 JVMs starve**.
We mimicked that with a `setsid` on the path that only runs its arguments. That the other machine shares by thread is an inference.

| The old script, at 85cbf0c7 | The three changes, s | Result |
|---|---|---|
| By session, 4 CPUs | 4.1, 2.6, 1.9 | Passed |
| By thread, 4 CPUs | **15.05**, 6.4, 6.0 | Passed, with the time-out lifted |
| The same | 10.2, 6.1, 4.7 | Passed |
| By thread, 2 CPUs | 15.1, 8.4, 8.6 | Passed, with the time-out lifted |
| The same | 19.8, with an unknown outcome | **One command denied** |

The machine was busy with other work in all runs here, and we did not record what the host withheld.
The first change costs the whole lab 19 CPU-seconds, the second 9 and the third 6, so most of it is cold code. No thread had more than 0.6 s of it, and each waited about eight times as long as it ran. There is no one thing to speed up.

## The options

| Option | Judgement |
|---|---|
| Only wait longer for the change | Nothing promises 15 s, and the product's own client waits five minutes. But the last row shows that the test would still fail now and then |
| Raise the members' priority | It needs a right that containers lack |
| Lower the busy programs and the server | A thread at nice 19 would then be only ten steps behind, and that is the bug which the test is for |
| The server and four busy programs a CPU on half of the CPUs | Weaker: see below |
| All 16 on half of a lane of four | By thread on three CPUs it failed twice of twice, so two free CPUs are too little margin |
| **All 16 on two CPUs, in a lane of eight, and a longer wait** | Chosen. The members keep all CPUs |

A second model read the change. To compare strictness, we put the server's optimizing compiler back at nice 19 from outside.

| With that bug | The slowest command of each run, s | Runs that failed |
|---|---|---|
| The old script | 1.75, 3.79 | 0 of 2 |
| Four busy programs a CPU | 0.53 | 0 of 1 |
| The new script, on four CPUs | 1.87, 2.95 | 1 of 2 |
| The new script, on eight, by thread | 1.51, 1.43 | 0 of 2 |

So both show the stall, and **neither is sure to fail for it**. A bound on the slowest command would, but good runs on few CPUs come as near as 1.8 s. The view's thread at nice 10 did not show in the one run that we gave it, with four busy programs a CPU.

| The new script, with no planted bug | Passed | The slowest command of a run, s |
|---|---|---|
| 8 CPUs, by thread | 2 of 2 | 0.17 to 0.21 |
| 4 CPUs, by thread | 5 of 5 | 0.27 to 1.78 |
| 4 CPUs, by session | 5 of 5 | 0.13 to 0.54 |
| 3 CPUs, by session | 5 of 5 | 0.10 to 1.84 |
| 3 CPUs, by thread | **0 of 2** | 1.62 and 2.09, each denied |

## What it found in the product

The denials are real, and are known issue 64. A witness's leader [builds a change's views beside its loop](what-a-lease-may-wait-for.md#the-witnesss-loop), but its followers still do that on their loops, and both at the same moment.
At about a seventh of a CPU, the followers' loops stood for 1.8 and 2.5 s in one run. In three of the four runs with a change of leader, the leader had given up for lack of a majority, and in the other it handed over because both peers were slow. Leases lapse meanwhile. We did not profile those loops, so that they were building is an inference.

The cure is for a follower to hold back committed entries until their views are built. That makes applying asynchronous, for snapshots and for a new leader too, and we did not want that just before a release.
