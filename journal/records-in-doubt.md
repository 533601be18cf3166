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

## What is left

These still fail, each about once in 10,000 seeds. None permits a revoked shell.

| Seed, at the commit where it was found | What happens |
|---|---|
| 738291070, 660182343 | No guess is made beside a coarse shell of the same user, so a stop with no start leaves the line its rights |
| 650181036 | A closed shell that has had no stop takes the next one that has no start, with the same effect |
| 500000487 | With no times and a reused task id, a start is taken for a copy, and its shell gets a later login's rights |
| 500021199, 650181255, 660181254 | A start comes again across the upgrade from level 1, and counts as another shell. In the last, a mark on another of the user's credentials then bars a good shell |
| 738291988 | An exec that counted twice is a shell with no start, which takes a later start after a close |

If an admin closes a shell whose start was lost, and its user logs in on that line within 2 minutes of the first login, the closed shell takes the new start. The line then
counts one too many until it is closed again. Only the offset of the device's clock could tell the two apart, and a clock may be set.

## Planted bugs

Five had never been caught by the random runs. Scenarios catch them, two of them new, so the script now runs a class of scenarios for such bugs. We did not add stray stops to the
random traffic: a stray stop may rightly end a good shell's rights, so it would have needed an excuse.
