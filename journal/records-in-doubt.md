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

Moving seed 930826495 permitted a revoked shell, and the fault was the simulated admin's. A swap of addresses had been saved, and the admin had not heard so. They listed a record,
checked the box that it used to name, and closed a line with an open shell on the other. They now check both boxes until they have heard.

## What cannot be decided

In each case below, the shard gets the same requests at the same times in both histories, and they need different answers. It gives the answer that the second needs.
The checks demand the other in the first history, and we left them so. Together they still fail about 3 seeds in 10,000. None permits a revoked shell.

**A whole shell at level 1, whose start comes again** (660181254, 910822096, 930771520, 930800688). A login, a start and a stop are handled at level 1, which then keeps only a hash of the stop.
The level rises, and a start arrives on the empty line. Later the login is revoked, and the user logs in again.

1. The start is a copy. The plain name is free, and a new shell there is good.
2. The start is the first copy from a second shell of that login, which is open. A new login on the line would revive it.

The requests differ only in a task id that level 1 did not keep, and its bytes are fixed. Ignoring such starts would pass the check, at the price of the second history.
This is the one case that can bar a good shell, and an admin's close ends it.

**A stop beside a closed shell, where no starts are sent** (650181036, 910820338, 930781519, 940780504). A opens at 13 s, and an admin closes its line at 27 s. B opens at 45 s. At 50 s a stop comes with 5 s elapsed.

1. It is B's, and A's was lost. The line should deny.
2. It is A's, 32 s late. B is good, and must be permitted.

The device's time would tell if we knew its offset, but with no starts nothing bounds how late its records are.

**A reused task id with no times** (500000487, 930770304, 940820480). Task 4 has come and gone. A logs in, and a start of task 4 comes. B logs in, and the start and stop of task 7 come.

1. Task 4 is A's and task 7 is B's. A is left, and its rights end with its own login.
2. The first start is a copy, task 7 is A's and was late, and B's start was lost. B is left, and needs its later rights.

**A closed shell with no start** (738291988). A line counts a shell that had an exec and no start, and an admin closes it. Within 2 minutes B logs in, a start and its stop come, and B is revoked.

1. They are B's. The plain name should come back.
2. They are the closed shell's, late, and B's start was lost. B is open, so the bar must stand.

Earlier starts on that line give the offset of the device's clock, but a clock may be set, and a guess never lifts a bar.

**One stop for two shells with one task** (no seed so far). A is replaced on its port. B starts with A's task, and a stop with no elapsed time comes from that very second. No other stop ever comes.

1. It is B's, and A's was lost. The line should deny.
2. It is A's, which ended in that second. B is good.

An id for each coarsened line undid much of the coarsening: 3,000 lines of one user left 24 KB where the test of the budget allows 6.5. So a user's first
32 lines on a device are noted by name, and after that one id puts all of them in doubt.

## What is left

Four other seeds failed among the last 30,000, and are not fixed.

- In moving seed 930795716 a region that had not heard of a device's move acknowledged a stop and a start at the old shard. The new shard had gone on without it, so its line stayed counted, and a mark cost a numbered name.
- In seed 940770555 a shell ended in the second of its start, beside a coarse shell of its user, and its stop had no elapsed time. The stop might be the coarse shell's, so the line kept its rights.
- Seed 940821113 gave a needless numbered name on a device with no times and reused task ids, after several moves and closes. We have not traced it.

## Planted bugs

Five had never been caught by the random runs. Scenarios catch them, two of them new, so the script now runs a class of scenarios for such bugs. We did not add stray stops to the
random traffic: a stray stop may rightly end a good shell's rights, so it would have needed an excuse.
