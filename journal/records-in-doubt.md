# Records that may be another shell's

## The problem

About 1 seed in 1,000 of the [simulation](checking-shells.md) failed at a548f32 with no move to blame. We printed each state of the failing line beside what its box had really done.
Nearly all were a record that could belong to two shells. The fixes are in 80a03a8, 58af5a0, 393b832, d81a4cb and 63194e6.

| Fault | Seeds at a548f32 | Fix |
|---|---|---|
| A guessed stop emptied a port, and a late redemption then revived its revoked shell | A script | A guess only ends rights |
| The late stop of a shell that had been dropped from its port ended the next one | 738299210, 500041084 | No guess on that port. The check had an excuse for it, which is gone |
| The same with a reused task id, in the very second of the next start | 738294121, 738300588, 500000667 | Beside a forgotten shell, such a stop matches only if its elapsed time agrees |
| An exec filled the place of an old login that had opened no shell, and had its rights | 738298631, 500020321, 500040781 | An exec raises its place's rights |
| A shell that a restart had ended took a newer shell's early stop | 500000251 | The stop also waits for a start from an earlier second |
| A closed shell took a newer one's start and stop, and its own pair then ended nothing | The independent check's sequences, seed 203 | Its early stop is awaited again |
| Two starts were swapped, and a late restart ended the newer shell | 610160680, on a later commit | The starts are sorted first |
| A token was barred by a login on its port from before its mint, because a newer one was there too | 630161504, on a later commit | Each login keeps the newest mint of its time |
| A server that had restarted from a snapshot of level 1 was refused without a trace, and a copy then logged in (P2) | 630182729, on a later commit | The shard decides nothing that it could not repeat |
| The device's clock was set, so that a stop did not fit its start | A script | It ends the rights, as a guess, unless it can be a late stop of a former shell |

A stop whose times do not fit could also take its shell off the count. We decided against it, because times are all that guards a reused task id from a very old copy.

## Wrong guesses

**Letting an exec fill the newest place** seemed neater than raising the oldest one's rights. The exhaustive check refuted it in seconds: starts fill the oldest, so a stop could remove
the place that another exec was due to fill, and the line never emptied.

**No guess for a user who has ever had a shell dropped on the device.** The coarse record knows no ports, so one lost stop kept all of that user's later stops from ending rights.
The independent check saw it. A dropped port now leaves an id among the recent records, which are bounded and already follow a hand-over.

**Ending the guess on a port** left a port counted when both of its shells' starts came after both stops. The guess had hidden that. It was the same fault as seed 203, and
`LineStateTest` now demands the plain name after a close too.

## Where the checks were wrong

| Seed | What the check had missed |
|---|---|
| 738292137, 500041295 | Its key for a line had no port if the box shared its lines at any later time, so one port's close counted for all |
| 738299831 | Of two refusals, the one that was answered last may have been decided first |

In 58af5a0 and d81a4cb we also widened the checks for six cases in which we thought that the store could not know better. Those were new excuses, and we took them back.
Five of 7,500 seeds then failed that had passed. Three of them could be fixed after all: a server had held a start from level 1 through the upgrade, and it began a line of any
credential. Such a start is now ignored on an empty line, as level 1 ignored it.

## A second round

With the strict checks, 4 of 15,000 fresh seeds failed at 6f87d1a. Each fix below has a scenario in `LinesTest` or `UpgradesTest`.

| Fault | Seeds, at the commit where each was found | Fix |
|---|---|---|
| With no times, the stop of a forgotten shell took off a newer one with its task, and **a good command was denied** | 920801749 | Beside a forgotten shell, a stop is ignored if its elapsed time began over 10 s before every login on the line |
| A shell started at level 1 and stopped after the upgrade. Its start then came again, and began a line of any credential | 500021199, 920821786 | Its stop waits for that start, and fits no later one |
| No guess was made beside any coarse shell of the user, so a stop with no start left the line its rights | 738291070, 660182343, 910782366 | A coarsened line leaves an id among the recent records, as a port does. On other lines an elapsed time counts if it points to within 3 s of a login |
| A shell that was dropped on one box of a network stopped guesses on all of its boxes | 920770988 | The id names the box too, unless the record has ever moved |
| A stop fitted both a replaced shell and the next one. It went to the first, whose own stop then fitted nothing | 850710904 | It waits for the second stop |
| A stop with no elapsed time overtook its start, and took off the former holder of its task id | 910790821 | It is kept as spent, and ends the rights of a start that fits it. That shell stays counted until the other stop comes |
| A shell whose stop was lost got the rights of the next one with its task, when that one stopped | 930821603 | A stop from a later second than the newer start lends no rights |

We first let the spent stop take the second shell off too. `LineStateTest` refuted that at once, since it lets two open shells share a task id. RFC 8907 forbids that, but a bar
should not rest on it, so the spent stop ends only rights. The test now also has a device that reuses free task ids and gives no elapsed time. It found four more orders that left a line
counted, which are fixed. With three shells that device takes 2.3 million states and 40 s, so `./latchkey test` runs it with two.

The spent stop then denied a good shell in seed 930800200, because it came from the very second of the newer start, and so was the former shell's. The exhaustive check has no
such ties. A stop is now spent only on a start from an earlier second. The stop that waits had a like fault in seed 940820856, where the second stop was a third shell's.
It now settles nothing while another shell with that task is gone and has had no stop. So two of our own fixes denied a good shell, and only 10,000 seeds showed it.

An id for each coarsened line undid much of the coarsening: 3,000 lines of one user left 24 KB where the test of the budget allows 6.5. So a user's first
32 lines on a device are noted by name, and after that one id puts all of them in doubt.

## A third round

At b37bf76, 8 of 24,500 fresh seeds failed, two of them for P12. We looked again at five cases that we had called undecidable, and narrowed the
[excuses for moves](repairing-the-hand-over.md#narrower-excuses). Each fix has a scenario in `LinesTest`, `MovesTest` or `UpgradesTest`. A seed replays only near the commit where it was found, so most were checked by that scenario and not by a replay.

| Fault | Seeds | Fix |
|---|---|---|
| A start from level 1 came again after the upgrade, and **barred a good shell** | 417313823, 417318812, 775000285 | A server notes the record's id at level 1, as below |
| A stop did the same, and **ended a good shell** | 417302020 | The same |
| A redemption from level 1 came again after a rename, and got `already_used` | Moving 528402799 | The request is named by the first record that had its address. The excuse is gone |
| A shell had started though its exec was denied. The next login's exec filled its place, and lent it rights | The drill, on a job's logout | An exec fills no place that has started |
| With no times, a start looked like a copy. A late stop's elapsed time then pointed to that shell, and **ended it** | Moving 741203193 | Such a line guesses the oldest shell, which is always safe |
| With no times, a dropped shell's late stop **ended the next one** with its task | 773002684 | The shard notes the tasks of shells that it drops |
| A dropped shell's late start took the next one's place, and its stop **ended that shell** | 775000950 | No shell is dropped while its start may come |
| A closed shell was lost when its box came to share its lines, and its late stop **ended a newer one** | Moving 518300895 | It joins the shared line. In the other direction its port is unknown, and that is not fixed |
| A stop from its shell's first second was taken for a coarse shell's | 940770555, 774001299 | The notes show when no former shell had that task. On a shared line they do so only until the shard forgets its first ids |
| A stop went to a closed shell, on a device with no starts | 417317291 | The device's clock or the elapsed time can rule the closed shell out |
| A command waited 400 ms for news of the upgrade, and then 1.75 s for its shard | 974100363 | One deadline covers both. The device port's own limit of 1.8 s had hidden this from real devices |

### Ids across the upgrade

Level 1 keeps nothing of a start, and its formats are fixed. So a copy after the upgrade looked just like the late first start of a second shell, which must hold its line.

| Option | Against it |
|---|---|
| Ignore a start on an empty line for some minutes | It forgets that second shell |
| Servers remember ids, and send them at the upgrade | A crash loses them, and they come in a burst |
| Members remember tasks outside their snapshots | A restart loses them, and a task is not an id |
| **A note in level 1's own memory of stop records** | One more command for each start and stop, until the level is committed. That cost was not measured |

The note is a stop record on nobody's line, whose digest holds the id. It is replicated, and after the upgrade it follows a hand-over as any id does.

### A learned clock

We had written that with no starts, nothing bounds how late a device's records are. That was wrong. A stop whose elapsed time points to the oldest login on its line cannot be late,
so it shows how the box's clock stands. A later stop that agrees with that clock was made just now, and is no closed shell's. It serves only to end rights, and only if its elapsed
time also points to a login. To mislead it, a clock must be set by just as much as a record is late.

## What cannot be decided

In each case below, the shard gets the same requests at the same times in both histories, and they need different answers. It gives the answer that the second needs.
The checks demand the other in the first history, and we left them so. None permits a revoked shell or denies a good one.

**A reused task id with no times** (moving 528403903, 974102567). Task 4 has come and gone. A logs in, and a start of task 4 comes. B logs in, and the start and stop of task 7 come.

1. Task 4 is A's and task 7 is B's. A is left, and its rights end with its own login.
2. The first start is a copy, task 7 is A's and was late, and B's start was lost. B is left, and needs its later rights.

The first is far likelier, but to choose it would now and then deny a good shell.

**A stop beside a closed shell, where no starts are sent** (774001698). A opens at 13 s, and an admin closes its line at 27 s. B opens at 45 s. At 50 s a stop comes with 5 s elapsed.
The device sends no times, or no earlier stop has shown its clock.

1. It is B's, and A's was lost. The line should deny.
2. It is A's, 32 s late. B is good, and must be permitted.

**A closed shell with no start** (940821113, 774500400, 1090). A line counts a shell whose start has not come, or looked like a copy, and an admin closes it. Within 2 minutes B logs in, a start and its stop come, and B is revoked.

1. They are B's. The plain name should come back.
2. They are the closed shell's, late, and B's start was lost. B is open, so the bar must stand.

The device's clock would often tell, but a clock may be set, and a guess never lifts a bar.

**One stop for two shells with one task** (185704607). A is replaced on its port, or dropped from it. B starts with A's task, and a stop with no elapsed time comes from that very second. No other stop ever comes.

1. It is B's, and A's was lost. The line should deny.
2. It is A's, which ended in that second. B is good.

In that seed the device had restarted in between, which would tell if the note of A had kept its start time. Notes are bare ids, so that part could be decided and is not.

## What is left

At 0166927, the 10,000 fresh seeds from 504300000 were clean. Of the 10,000 from 376800000 that all move devices, 4 failed. None permitted a revoked shell.
The first result has some luck in it, since the cases above had failed 3 of the 16,000 mixed seeds that we ran just before. The first two faults below have been fixed since, and the others are open.

- In moving seed 376805204 a shard that was behind got the new level and a job's logout in one page, and took the logout for a revocation. That **barred a good shell**.
- In seed 2192 a server that was still at level 1 sent a stop with no id, and another sent a copy with one. The second **ended a good shell**. The fix covers only that order of the two copies.
- In moving seed 376807068 a server that had restarted from a snapshot of level 1 acknowledged a device's restart and dropped it, which cost a numbered name.
- In moving seed 376804024 the shard counted an exec that the server then denied, because the device had just been renamed. That cost a numbered name too.
- In moving seed 376804245 a shell ended in its first second, and its stop overtook its start beside ended shells with its task. The line kept its rights.

## Planted bugs

Five had never been caught by the random runs. Scenarios catch them, two of them new, so the script now runs a class of scenarios for such bugs. We did not add stray stops to the
random traffic: a stray stop may rightly end a good shell's rights, so it would have needed an excuse.

## One more sweep

At d481b69, 1 of 10,002 fresh seeds failed, and 3 of 6,000 that all move devices. None was traced to its end then. [A later entry](evidence-that-was-thrown-away.md) does that, and fixes these and the open faults above.

- In seed 264231042 and moving seed 264255234, a line permitted a command after its shells had ended or expired.
- In moving seed 264255824, a fresh login under the mint's name was barred.
- Moving seed 264215118 broke the check of P2. A server stalled 33 ms after a redemption was sent to it, and answered "accepted" 109 s later. A copy at another server had been refused as unknown 5 s before that.
  The likely cause is that the first was decided before the stall, and that its receipt had expired when the copy came. The check orders copies by their answers, so it may be wrong here. We left it as it is.
