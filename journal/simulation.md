# The simulation

## The problem

A drill gets through a few faults a minute and cannot be replayed. The promises are about
interleavings that it would meet once a month, and about a cut of six hours.

## How much Raft

**A log that simply commits when two members can talk** was the cheap option, and was not built. It
has no elections, so it could not drive the floor, and it never leaves a deposed leader that still
takes calls.

**SOFAJRaft itself** has its own threads and timers, so a seed would not replay.

**A small Raft of our own around the real `Floor`.** Chosen: about 750 lines. Its leaders linger for
up to 5 s without a majority, far longer than SOFAJRaft's, because `ReplicatedLog` promises no limit.
The price is that the adapter between the floor and SOFAJRaft is not simulated.

## How to check

Asking the product which marks kill a login would have made the checks agree with its bugs. They
work that out from the clients' history, in a sure form that obliges a denial and a possible form
that excuses one. A refusal with no excuse is a violation. That was meant to catch "deny everything".
It found both real bugs, and no promise's own invariant fired first for either.

A lease that is wrongly held may last one round trip, a few milliseconds, and no client would land
in it. So servers are also examined after each of their steps.

## Bugs that it found

The scenarios found none: 219 of 220 passed at their first run, and the other expected the wrong
member to record an override. Seeds are as of the commit before each fix.

**A bar from a lock that was over** (seed 37). A principal is locked and unlocked while a region is
cut off, signs in elsewhere afterwards, and logs in to a shared line in the cut region. At the heal
the shard passes through the lock between two pages of the feed. The sweep saw a locked login and
barred the line, and the bar outlived the unlock, by eight hours past the last command. Now a sign-in
from beyond the shard's index shows that the lock will be released, and no bar starts.

**Time that stopped** (seed 1709). Two members restart while the third is unheard, and one clock is
52 minutes behind. They took the earlier of the two clocks, since time that ran ahead cannot be
taken back, and the group's time stood still. In the directory, right codes were refused. In a
witness, the ceiling never came: a scenario showed that it broke P7. Now a clock behind the log's
own time is taken for the wrong one.

**What is left of that** (seed 798). A clock that is 19 s behind after a longer outage is not behind
the log. From two clocks nobody can tell that from the other being 19 s ahead. For a while that was a
stated assumption, and the random faults set such a clock right. [A third clock](two-clocks.md) replaced both.

## Where the checks were wrong

| Check | Mistake | Now |
|---|---|---|
| P2 | It wanted the same reason for each copy of a second use. That leaves no receipt, so `already_used` becomes `unknown_token` when the first use's receipt goes. The device gets FAIL both times | That one pair is allowed |
| P7 | It sampled every 40 ms, and missed a directory member that answered just after a pause, or into a buffer during a cut. Seeds 1237, 1432 and 1631 | It samples when a pause ends, and counts buffered answers |
| P8 | A first attempt in a cut was excused as a retry if any retry followed it, and one always does. The planted bug with no majority check survived 400 seeds | Only later attempts are excused; caught at seed 7 |

The last is the reason to plant bugs: that check had been "tested" 2,001 times in 200 seeds.

A separate model review: P8 is stricter, and P7 gives up only a member that was dead before a cut and restarts in it.
P2's pair was allowed at any time; it now is only once the first use is 60 s old. Setting clocks right was narrower, not as strict,
and has been undone.

## Cost

A seed takes 0.2 CPU-s: 10,000 took 2,070. The profile is flat: encoding about a fifth, snapshots an
eighth, and the rest spread over polls, rounds and heartbeats, which run whether or not a client asks
anything. Skipping idle time would have meant changing the logic under test, so the six-hour cut takes
about 20 s.

## A cut that was open in turns

Seeds 20,001 to 30,000 at 7525d96 had two failures. In 21751 a code sign-in succeeded while the
checker held its region to be cut off (P4). In 22778 a change in a cut was unknown instead of refused
(P8). We logged each path's state and each call from the server, at 57fb24d. Both requests went to
central, which held the directory's leader.

| Seed | ms | What happened |
|---|--:|---|
| 21751 | 16,584 | The majority check starts. Central to east is open, and nothing else |
| | 18,171 | East to central opens for 34 ms, and releases a buffered acknowledgement. The check passes at 18,356 |
| | 18,357 | The code is proposed, with central to east open again |
| | 19,906 | East to central opens. The step is committed at 20,322 |
| 22778 | 33,686 | The majority check starts. Central to west is open until 35,985 |
| | 36,419 | West to central opens. The check passes at 36,477, and the change is proposed, with no way out |

The broker was right both times. The step was spent on two members, and the change was in the leader's
log, where it could still commit. The checker called a region cut off when no path was open both ways
at any one instant, and a round trip needs no such instant.

**Asking for a cut in both directions** would have passed both seeds, and left every one-way cut
unchecked. Not built.

**Following the messages.** Chosen. Each message between regions carries the latest moment of each
region that its sender had heard of. A request was in a cut if nothing that its region sent after it
began had been answered when it ended. That gives up only the requests in which a round trip really
happened, and adds those where paths were open but too slow, or the far ends were down. Over seeds
1 to 400, P4 is now tested 6,158 times against 5,860, and P8 3,754 times against 3,634.
`CutsInTurnTest` scripts both runs, and fails under the old check. At first it replayed the code
the moment that the leader was cut off, and so raced an election. A later change to the logic drew one
of 3.1 s, longer than a server waits for a majority. It now waits for the new leader.

P4 had no planted bug, so nothing had shown that its check could fail. It now has two, both caught at
seed 2.

A separate model review found this check as strict as the old one, and the faults of
[two clocks](two-clocks.md) stricter than before.

## Later: short lifetimes on shared lines

We had kept short lifetimes off shared lines, because an expired shell there rides on other logins and the checks could not say what was
right. That is just where a [fault](matching-commands-to-logins.md#later-shells-that-outlive-their-logins) was. Every tenth seed now has both (4d7ef23).

The first checks for it excused too much. A separate model review found three excuses wider than the manual, one of which hid a real fault, and
59a15a6 narrowed them. A bug that lets a login expire under a bar without owing its stop then failed 43 of 60 seeds, against none.

| 10,000 fresh seeds | Failed |
|---|---|
| From 700,001, at cc309bc | 703930: a [silent member](floor.md#later-a-late-request-to-begin). 703800: a new shard remembered no expired shell until its first stop record, so servers now send it one as they start (e81b82d). 701520: the check was wrong, since the manual lets a stop with no clue pay for any expired shell (7378586; a separate model review agreed, and found the new excuse a little wide) |
| From 800,001, at e81b82d | None |
| From 2,697,801, at 4c8a2ab | None. All 30 planted bugs were caught there too |
