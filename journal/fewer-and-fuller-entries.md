# Fewer and fuller entries, and what else a session costs its members

## The problem

Ten times the peak must fit on 100 cores, and members took 30 of them. One shard took 2.1 to 2.4 cores at the peak, where the aim is 1.2. Logins alone were no quicker than 0.6.0's, and [nobody knew](flat-lines-and-a-mints-own-link.md#beside-060) why the leader's loop then idled.

Runs have the load and layout of `bench/peak.py --load=-E`, on 32 virtual EPYC CPUs that ran nothing else. The designs **took turns of half a second within one run** (35fc3a3c, `scratch/turns.py`), for about 6 s each. Cores leave out the compilers. The host withheld 0.1 CPUs or less, and no answer was wrong.

## Where the time went

A profile of b4d56d84, on a busy machine at 2,000 sessions a second:

| | The leader's loop | A follower's |
|---|--:|--:|
| The privilege, at the mint and again at the redemption | 14% | 20% |
| Marks at the mint | 3% | 3% |
| The summary of the new line, which only the reply needs | 4% | 6% |
| Looking the sender's address up | 2% | 4% |
| Starts and stops | 12% | 16% |
| The rest of applying | 24% | 44% |
| Decoding, the network and sleeping | 41% | 7% |

Raft and the three logs took two thirds as much as the three loops.

## What each change gains

| | A mint: p50, p99 ms | A redemption | Members' cores | The leader's loop | Two followers' loops | Raft and logs |
|---|--:|--:|--:|--:|--:|--:|
| Before | 3.0, 18 | 3.6, 26 | 1.92 | 0.55 | 0.39 | 0.64 |
| A redemption reuses its mint's privilege | 3.0, 20 | 3.6, 31 | 1.87 | 0.53 | 0.35 | 0.64 |
| And followers work out no replies | 3.2, 18 | 4.0, 37 | 1.84 | 0.52 | 0.32 | 0.63 |
| And no look-up of a device's own address | 3.0, 19 | 3.9, 36 | 1.92 | 0.54 | 0.33 | 0.65 |
| All three, in a second run | 3.0, 44 | 3.4, 70 | 1.94 | 0.52 | 0.31 | 0.63 |
| And followers rest for 60 ms, not 20 | 2.8, 22 | 3.2, 28 | 2.00 | 0.53 | 0.28 | 0.65 |
| **All three, and 2 ms between entries** | 3.6, 17 | 4.0, 26 | **1.55** | 0.48 | 0.32 | 0.42 |
| 3 ms | 4.5, 14 | 5.0, 17 | 1.50 | 0.47 | 0.31 | 0.36 |
| 4 ms | 5.2, 16 | 5.8, 20 | 1.38 | 0.44 | 0.30 | 0.30 |

A snapshot adds about 0.1 to the members' cores of whichever row it falls in, so trust the last three columns. By those, the first two changes save 0.1 cores and the gap saves 0.25.

- **The privilege** (5057135b). `MintedPrivileges` keeps it for a few seconds, if no grant with conditions covers the pair. It counts only under the very same estate, so a member that has forgotten it works out the same number, and nothing new is stored or sent.
- **The address** showed no gain. It stayed, as three lines that were landed before the run.
- **The gap** (0f1deec4) is a real trade: 0.6 ms of wait for an eighth to a fifth of the cores. No row meets either aim, and nobody notices the 0.6 ms, so the cores won. What landed is a mean gap, with bursts of 32 entries, so a quiet shard waits no longer than before.
- **Members take their snapshots at different moments**, after 1, 1.13 and 1.26 times as much log. Its gain was not measured.

## Not built, and why

| Idea | Why not |
|---|---|
| The server sends its judgement, with the view's chain | What is left to save is one search of marks and grants: 14% of a follower's loop and 10% of the leader's, or 0.09 cores. The server would pay a third of that. At 20 marks a second the two views often differ, and the log would need a new form |
| One message for the trailing follower's entries | JRaft would still make and answer one request for each. By the profile, 2% of the members' cores |
| A longer rest for followers | 0.03 cores, and servers fetch large changes from them |

## Why the leader's loop idles

Logins alone, offered at 40,000 or 45,000 a second with `--mix ios`:

| | Logins a second | The loop on a CPU | Waiting for one |
|---|--:|--:|--:|
| 0.6.0, with the load's 512 connections for mints | 20,400 | 0.73 | 0.00 |
| This build, with and without the three changes | 21,100 and 23,500 | 0.71 and 0.74 | 0.01 and 0.02 |
| 12 small entries in flight, not 3 | 22,300 | 0.76 | 0.01 |
| **2,048 connections** | 26,200 | 0.79 | 0.01 |
| Both | 24,300 | 0.86 | 0.01 |
| 2,048 connections, and the server's loop spared a fifth of its work | 25,300 | 0.83 | 0.01 |
| 2,048 connections, and the leader's sockets on a second thread (ddd2cac2) | 27,800 | 0.81 | 0.03 |

The server's loop was 0.44 to 0.60 busy, and its nine CPUs under two thirds. So no thread is full, and several things each take a little:

1. **The load is a closed loop.** Its 512 connections hold about 15 ms of the leader's work, so any longer stall anywhere empties the leader. That is 8 points.
2. **Three entries in flight** do not bridge a slow sync, on a disk that three members and the audit log share. That is up to 7 points.
3. **Pauses** stopped the leader for 2 to 3% of the time, and the server for 3 to 5%. We had guessed 15%.
4. About 5 points are not explained.

It matters little. The loop spends 30 µs on a login, and 0.6.0's 36. Even with no idle time that is 33,000 a second, where the aim is 41,000.

## The drill's load

It was to be made cheaper, since it costs as much as the servers. **A profile shows nothing large that can go.** This is one process on loopback, at about 6,400 exchanges a second:

| Share | Work |
|--:|---|
| 21% | `bind` and `connect`. On loopback the caller runs both ends of the handshake |
| 9%, 9% | `send`, and the reset |
| 8% | Reading, polling and sleeping |
| 15% | The HTTPS threads. Half of the mints were refused and sent again, so it is usually less |
| 5% | The compilers |
| 28% | The rest of the device threads' work, nearly all Java. Sealing packets has 3%, and reading JSON 2% |

Only the set of open exchanges went, which was 2% (16a07037, not timed). Mints on the device threads would save about 6%, but their handshakes would make those threads late.
A large run should use few large parts: each process compiles for about 20 CPU-seconds, and each thread keeps up to 24 revoked shells under probes until the end.

## A link that stayed on a relay

In one drill, a mint's own link stayed on a relay for 10 s after a heal. A client leaves a relay unless the direct answer is over 100 ms slower, but it had timed the relay only when it took it.
A thread that was short of CPU heard every answer late, and so held a fresh 300 ms against an old 2 ms. It now asks both ways at once (f69f71f9). `LeaderSearchTest` shows the fault in the old code. That this was the drill's cause is inferred, since its logs are gone.
