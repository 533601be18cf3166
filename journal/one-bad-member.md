# One bad member

## The problem

Raft replaces a leader that is silent. On separate machines, a store leader whose disk was capped at 20 operations a second
kept sending heartbeats, and its region denied 1,221 good commands with nothing in any log. A leader that servers could not
reach, but its peers could, denied everything until the link healed.

With [the lab's new faults](half-failures-without-root.md) at 7454a4e, a drill of seven such faults at a tenth of the peak had 24,256
wrong denials, and one region gave no answer for 20 s. With 711a70d it had none, and the longest gap was 647 ms.

## Why a slow disk stops a leader whose followers are fast

JRaft commits an entry on the two followers alone. But we apply it only once the leader's own [promise record](floor.md) covers it, so that a
later run cannot think itself caught up while it lacks something that this one revealed. Every lease waits for an applied entry.

The design suggested that a lease need not wait for the leader's disk. We did not build that. It would need a second kind of
barrier that proves a majority without applying anything, and logins would still stall. A lease has 1.35 s or more left when the
disk hangs, and the hand-over takes about 0.4 s, so it would have gained nothing while only one member is bad.

## Who decides that the leader is unwell

| Option | Outcome |
|---|---|
| The leader, by a fixed limit on itself | Rejected on paper. A lab's members share a disk and CPUs, so all would pass the limit together and the lead would go round |
| The followers, by how slowly the leader answers | Rejected on paper. One follower cannot tell the leader's trouble from its own link's, and none can see the leader's disk |
| The leader, by the lateness of its main loop | Rejected on paper as the measure of CPU. A leader has more work than its followers, so under load it always looks worse |
| **The leader, after asking both followers for the same measurements** | Chosen (711a70d) |

A lack of CPU is measured by a thread that does nothing but wake every 20 ms. It is late only if the whole process could not run. One
stall counts for at most a third of the window, so a single pause hands nothing over. A follower's report counts only if it was asked for
after the trouble began, since an older one would not show that the follower shares it.

In the drills at a tenth of the peak, on a host with a load average of 47 to 95 on 32 CPUs, every election followed a fault of the drill's.

## Handing over through JRaft

We read `NodeImpl.transferLeadershipTo` in 1.4.1, and it is not enough by itself.

| What JRaft does | What we do |
|---|---|
| It announces the end of a leadership on its applying thread, which is waiting for the hung disk | The replica is told directly, so that it fails its callers and they look for the new leader |
| It refuses a transfer until the term's first entry is applied, and goes back to leading if a transfer times out | The member also sends nothing more in that term. An ordinary election follows if the transfer does not |
| It saves a new term on the Raft loop, under its lock, so a hung member's loop stops at the next election | The watching runs on a thread of its own and takes no lock of JRaft's |

## Through a follower

Making the leader step down when servers cannot reach it was rejected on paper: the leader cannot know who has lost it, and different
servers may each have lost a different member. So the client chooses its route.

The danger is sending a slow leader everything twice, since the follower's connection has a shorter queue. A client therefore changes route only when the
leader has answered two questions in a row through a follower, and nothing at all directly. In the drill, the region's own servers changed
route about 0.57 s after the cut.

The first version used a follower only once the feature level was committed. A server that starts with no snapshot does not know the level, and
so could never begin. The relay and the question about health hold no state, so since 0616642 each goes by what the peer supports.

## What the simulation then found

Our scenarios passed on their four seeds, and we took that for enough. Forty seeds, and then random runs, showed four more things.

| Finding | Change |
|---|---|
| The two members that were left split their votes in about one directory election in seven (16 of 20 runs of ten elections), which costs another time-out. A real lab showed it too: 3.7 s to replace a starved directory leader | When two pre-votes cross, the lower id refuses (0616642). No split in 1,000 elections |
| The Raft model waited up to two time-outs to stand, and failed one transfer in four by a dice roll. That was harmless while it tested only safety | The model keeps JRaft's timing and its rule for a transfer (0616642) |
| A leader that is heard but hears nobody costs two time-outs in a row, up to 1.15 s of a command's 1.5 s | On stepping down it tells a follower to stand (e51e609). The successor led 67 to 127 ms later. In the directory the link has usually stopped sending by then, so it gains nothing there |
| A leader whose messages all lag keeps its followers, and denies commands for as long as that lasts | It times its questions, and hands over (effa435) |

For the last, we made each message, sync and applying step of a store leader lag by a random time up to a limit, for 10 s, with 25 seeds for each limit. The
cells count the seeds with a request that was refused or took over 2 s, and in brackets such requests that began more than 2 s after the fault.

| Limit, ms | 150 | 300 | 450 | 700 | 1,000 | 1,500 |
|---|---|---|---|---|---|---|
| Before | 0 | 4 (10) | 18 (319) | 7 (330) | 3 (0) | 5 (0) |
| Timing the links, and asking for fresh reports | 0 | 0 | 2 (4) | 4 (42) | 4 (126) | 1 (0) |
| Taking the slow reports themselves (effa435) | 0 | 0 | 0 | 3 (0) | 4 (3) | 0 |

What is left is a miss. It takes two answers to see slow links, and at those lags a command's 1.5 s are over by then. Acting on one answer would
let any pause of the Raft loop cause an election.

## At the peak

The workload has the rates of `bench/peak.json` for 230 s, with 80 ms between regions and seven faults, each on a leader: a slow store disk, a hung one,
two isolations from servers, a hung directory disk, 5% of a CPU, and an isolation from peers. The cluster and its load shared a VM with 32 CPUs. These are all the runs.

| Commit | Scale | Seed | CPU-seconds that the host withheld | Load's lateness at most | Violations | Longest redemption | Verdict |
|---|---|---|---|---|---|---|---|
| 2227939 | 1 | 194638960 | 57 | 18 s | 0 | 0.7 s | unjudged |
| 2227939 | 1 | 880893291 | 1,789 | 79 s | 0 | 1.1 s | unjudged |
| 2227939 | 1 | 477780324 | 1,251 | 86 s | 0 | 1.1 s | unjudged |
| 0548f3f | 1 | 1065632307 | 2,476 | 70 s | 8,219 of P12, 328 wrong denials, 319 of P6 | 35 s | unjudged |
| 0548f3f | 1 | 262825718 | 2,332 | 52 s | 844 of P12, 5 of P6 | 16 s | unjudged |
| 0548f3f | 1 | 969245874 | 2,630 | 68 s | 2,272 of P12, 168 wrong denials, 106 of P6 | 25 s | unjudged |
| 9feefe8 | 1 | 549868933 | under 161 | 9 s | 0 | 1.6 s | unjudged |
| 9feefe8 | 0.5 | 620990739 | under 40 | 0.3 s | 0 | 1.4 s | passed |
| 9feefe8 | 0.5 | 773400596 | under 59 | 0.2 s | 0 | 1.1 s | passed |

So no run at the whole peak could be judged. Even on a quiet host it needs about 29 of the 32 CPUs. The three runs at 0548f3f also counted violations of P5 and P11
and wrong permits. None of those was a yes from a server: they were commands that were owed a denial and got no verdict.

We guessed that the load was late because Linux shares CPUs by session, and all its processes had one. cfc2a27 gave each its own, and fe87f8c added threads. The next quiet run was
half as late and still too late, and one run cannot say which change did that.

No store held an election without a fault of its own. In three runs the directory held one more, while the witness in its leader's region was electing. The directory's
promise record is in that witness, so its leader's writes were overdue. It cost no answer, but it gains nothing either.

## The time to deny

The peak at scale 0.3 for 75 s, with one region cut off for 20 s and 80 ms between regions. The two commits ran in turn on a quiet host, and each cell is one run's maximum.

| | 2775af4 | 9feefe8 |
|---|---|---|
| From "saved", connected | 287, 298, 281 ms | 178, 219, 40 ms |
| From the heal | 316, 464, 198 ms | 481, 658, 477 ms |

The first row is better and the second is worse, and we traced neither. The load was also less late in the newer runs, which may account for the first.

At about 0ebd75e we measured again, on two machines with 8 CPUs, at scale 0.02 with 2 marks a second. Each ran both commits once. The maxima are alike, and a heal's varies more between runs than between commits.

| | 2775af4 | About 0ebd75e |
|---|---|---|
| From "saved", connected | 307, 289 ms | 294, 300 ms |
| From the heal | 355, 722 ms | 750, 599 ms |

## A request that is lost on its way to a healthy leader

Four of the first 752 seeds denied a good command after a leader had been unplugged or isolated for 0.2 to 4 s. The request went out in the last moments of the
outage and was lost. The leader then answered every question about who leads, so nothing moved the request, and it waited out its 1.5 s. We first suspected
the new deposing of lagging leaders, which had landed minutes before; a trace of the server's calls showed no election at all.

One TCP connection would have delivered the request or failed the call, so the simulated network is harsher than a real one here. We changed the product all
the same, since the rule is small. A leader reads in order and says how slow its commits are. If it answers a question that was asked 350 ms plus two such
commits after a request, that request is sent once more. A leader that is slow raises its own threshold, so an overload is not fed.

## Disks that hang in turn

A member that had handed over called itself unable for 5 s, and a leader needs two able followers. So when the next leader's disk hung, it kept the lead for 4 s,
although only one member was ever bad. The same 5 s kept that member from standing when only its log could win, and from handing over a second time.
We had used one timer for two jobs: a quiet log, and keeping an ill member out. The second now ends after one election time-out without an ailment. In a lab
the second hand-over took 0.4 s. The cost is that a leader which its own work starves could pass the lead round about once a second, and not once in five.

## Lagging links, again

The miss above came from asking the wrong member. A lagging leader needs two slow answers to see its trouble, and then its resignation lags too. We had rejected the
followers as judges because one cannot tell the leader's trouble from its own link's. Two can, if they answer each other quickly. Each now asks the leader every 100 ms,
and doubts it once no question of the last 500 ms has been answered. That is about the pause which causes an election anyway. When both doubt, the longer log stands.

A client had the same fault, which we had not seen. It went through a follower only from a leader that was wholly silent, and our scenario's server was idle enough for
that. A busy one always hears something. It now also changes route when four relayed questions in a row overtake one direct question.

The new scenario sends a mint and a command on an uncached line every 30 ms. Its lags go up to 300, 450, 700, 1,000, 1,500 and 3,000 ms, on the whole machine, on all its
links, on those to its peers, or on those to its servers.

| Version | Runs with a refusal, or a wait of over 2 s |
|---|---|
| Before, with the gentler scenario above | 26 of 700 |
| Followers doubt only a leader that they still hear | 1 of 2,400. One follower heard nothing, and so had no doubt, while the other heard late heartbeats, and so refused its pre-votes |
| One of the two must still hear it | 1 of 2,400. Lucky quick answers ended each doubt before the other began |
| A doubt lasts for two time-outs (88b924d) | 0 of 6,000 |

These are all simulated. Through the real Raft library we tested only a leader that is heard and leaves the followers' questions unanswered. Lags are random, so a run of luck
can still outlast a command's 1.5 s, at some rate below what we could measure.

## A region that reaches only a follower

The relay had a side effect. A region that reached one directory member could save changes through it, while its witness heard one answer, called the region `cut`, and
would have gone stale after four hours. We could have reworded P4 and P8, or refused those changes, but refusing a revocation that can be saved helps nobody.

So the witness now has the member ask a peer (727a708). That is a second member's answer, given after the round was sent, which is all that a lease rests on. Asking the leader to prove
its majority would have cost a log entry for each round, and would fail in every election. One scenario had used exactly this state to keep a region stale, and now also cuts
the way to that member.

## A transfer that fails

Once the model let one transfer in four fail, seed 700510578 denied a command from another region. The leader's disk hung, it resigned after 345 ms, and its
followers were left to an ordinary election, which had not ended a second later. The leader now also asks its successor to stand 100 ms after it resigns.
If the transfer has worked, that request is of an old term and is ignored.

## A leader that is slow, but never late

Seed 930781482 denied a command from another region. We had taken its leader for starved, but it lagged by up to about 300 ms. No answer took the 500 ms that made a follower
doubt, and the leader needed 1.3 s to time its own links. A denial takes two requests, so it was the first to run out of time.

A follower that reaches the other one quickly now counts only answers that came within 120 ms (a182442). One pause of the leader's must still last 400 ms or more. We sent
commands, denials and logins from another region for 2.4 s after the fault, with 200 seeds for each lag. The cells count the seeds with a request that got no decision.

| Lag of up to, ms | 150 | 250 | 350 | 500 |
|---|---|---|---|---|
| Before | 0 | 24 | 59 | 7 |
| After, with the [longer wait](leases.md#later-how-long-a-command-waits) | 0 | 0 | 0 | 0 |
| The longest wait after, ms | 1,392 | 1,542 | 1,592 | 1,198 |

So the longer wait was needed too, in about one seed of 100.

## A leader whose process has ended

On a full machine it took a second to replace a killed store leader, and its cold successor took another to get going. Most of the first was spent waiting out a silence whose cause the
followers knew, since their connections had closed. A failed question now counts as a late one (0ebd75e). In 200 simulated kills, the longest wait of a request fell from 966 to 606 ms.
A machine that loses power closes nothing, and is replaced as before.

Moving seed 528417341 lost a request between a follower and the leader. The server then went back to the direct way, and resent only what it had sent that way. It now resends both.
