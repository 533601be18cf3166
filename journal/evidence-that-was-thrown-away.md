# Evidence that was thrown away

## The problem

After [three rounds](records-in-doubt.md), 8 known seeds still failed, and we had called four cases undecidable. At 3bca5c1 we ran 26,400 more mixed seeds, of which 7 failed, and 26,400
that all move devices, of which none did. For each failure we printed every state of the line beside what its box had really done. In most of them the records did tell the two histories apart, and the shard had not kept the part that told.

We also ran a denser world, which is not committed: 2 to 4 boxes, three in four of them odd, brief shells, many mishaps, and short lifetimes in half of the runs. At 3bca5c1 it failed 4 of 8,000 seeds. Its seeds are marked "dense" below.

## What was fixed

The fixes are in 1f763f8, 535351d and 2671977, but for the exec's deadline, which came later. Each has a scenario, and no check was changed.

| Fault | Seeds | Fix |
|---|---|---|
| Another connection's shell took a slow login's place and ended, so **that login's shell was denied** early | 110240234 | An exec gets the newest login's rights, as a start does |
| A login that opened no shell took the next one's exec, and each later exec sat one place early. Guessed stops then **denied a good shell** | Growing 430620673 | An exec fills the newest place |
| A guess picked the place with no exec, so the next exec counted twice | 110170172 | The place that a start takes gets an exec too |
| Three shells on a port had one task, and all their records crossed. **The last one's line emptied** | Dense 120871911 | A stop's elapsed time outranks the times of arrival |
| A stop lent its shell's rights to an older one that began within the rounding | Moving 264255234 | Not if it says that its shell began with the newer start |
| A stop from a shell's first second overtook its start, beside a shell that had ended long before | 264231042, and by its description moving 376804245 | It waits for that start, as it would have matched in order |
| The same beside a shell that was still counted, whose own stop then fitted nothing | 130880002 | The start takes that shell's time, so that stop ends it |
| A stop from a shell's first second was taken for a coarsened shell's, which had another task | 110200353 | The notes of tasks count on a coarsened line too |
| The same, though the dropped shell's stop had come | 110160634 | That stop is noted |
| A start that came to an empty line was later taken for a newer shell's | Dense 120820720 | The doubt ends at the next login |
| An exec that was counted twice got the rights of each later login | 110170793 | A start passes over a place from before its own time, by the device's clock |
| So did a shell whose start looked like a copy | 110101036 | It passes over one whose seeming copy came at once |
| A closed shell took a newer one's start, so a restart did not end that one | Moving 264255824 | A restart closes each line that has not grown since a login from before it |
| A server at level 1 with no lease dropped a restart | 110130532, moving 376807068 | It waits for a lease, which tells it the level |
| A server at level 1 sent a stop with no id, after a copy with one | 2192, in its other order | The shard refuses it, and the server sends it again with its id |
| A stop overtook its start at level 1, and the start came after the upgrade. It **barred a good shell** | Dense 120833172 | The stop's task is noted too |
| The shard counted an exec that the server then denied for a rename | Moving 376804024 | The rights are read before the count |
| An exec waited in a cut link, and was counted after its server had denied it. The line kept its rights | The independent check's gentle run | It carries its deadline. If a shard's clock is ahead, the server sends it again without one |
| An acceptance waited 109 s in a stalled server, and followed a later copy's refusal (P2) | Moving 264215118 | An acceptance that is 30 s old is withheld |

We had suspected the check in the last one, since the shard had decided the two in the right order. But a device sees only answers, so the check was right.

### A restart that ends shells with no start

A restart record may be late, so it had ended only shells whose starts were older by the device's clock. We had refused to use how far that clock is ahead, since a clock may be set. The order of
two of its times is enough, though. If a login at time T has a start from before the restart, the restart came after T, and ended every connection from before T.

That needs a start which is surely that login's. We first accepted any start that came just after the last free place was made. But an older shell's late start can come just then, if a newer one has
taken its place. So the line must have had nothing else on it. A box with only busy lines gives no such proof, and then nothing changes.

## A revoked shell that only the full exploration found

The [exploration of three edits](repairing-the-hand-over.md) had last been run whole at 63194e6. At 2671977, 106 of its 2.8 million stories **permitted a revoked shell**, and the one that we replayed did so at 3bca5c1 too.
The sample in the test suite had missed it, and so had every random run.

A host takes a box out of a network, and moves on with it before its hand-over is done. The network regains the address, and another box restarts there. That record is held for the hand-over, but since
[a later fix](repairing-the-hand-over.md#narrower-excuses) it also acted at once on the lines at hand. Those included the first box's, which the host had yet to fetch. It now acts at once only on lines that have opened since
the address came back. The full exploration takes 6 minutes on 64 cores, and should follow any change to a hand-over or to held records.

## Wrong guesses

**Passing over a place denied good shells** in 2 of the first 8,000 dense seeds, where the old code had denied none. The shell that was passed over had lost its start, and its stop then fitted the newer shell with its task.
The old order had hidden that, since that stop took off the older place. Such a stop now takes off the oldest place if it comes first, and otherwise lends its rights. The mixed runs would have needed tens of thousands of seeds to show this.

**Passing over any place that had waited for 2 minutes**, for devices with no times, gains nothing. No stop there is surely its own shell's, so each lends its rights back.

**Letting an exec fill the newest place** had been [refuted before](records-in-doubt.md#wrong-guesses), because a stop could remove the place that another exec was due to fill. With the exec moving to the place that a start takes, the exhaustive check passes.

## Designs that would never get into doubt

| Design | Why not |
|---|---|
| A mint steps to another name while a line has a record in doubt | The doubt mostly arises after the mint, when a shell's start or stop comes. To prevent it, a mint would have to step whenever any shell's stop is outstanding, on ports of their own too. A device with no times that reuses task ids would use up a name at each login. A client that ignores the name gets in anyway, and a numbered name with no mark breaks `THE_PLAIN_NAME_COMES_BACK` |
| It steps only for the 10 minutes after a close | An admin closes a line to get its name back, and released scripts expect that at once |
| A close waits until no record of its shells can come | The same |
| A server that wakes from a stall refuses the execs that waited for it | It cannot tell which devices are still waiting, and a pause may not cost a right answer |
| Ports tell an exec's copies and a start's shell | Shared lines are those whose ports cannot be trusted. It would pass the simulation, whose ports are distinct, and help no device |
| Prefer the likelier history everywhere | It trades a line that keeps its rights for a denied good shell, or a numbered name for a revived one |

## What still cannot be decided

In these, two histories give the shard the same requests at the same times. It answers as the safer one needs, and the checks demand the other's answer. We changed no check, so such seeds still fail.
None permits a revoked shell or denies a good one.

| Case | Seeds | What it costs |
|---|---|---|
| [A stop beside a closed shell](records-in-doubt.md#what-cannot-be-decided), with no starts and no times | Dense 120841064, 120823418 and 150810725, growing 420610234 | The line keeps its rights until its login expires |
| One stop for two shells with one task, from the newer one's first second, with no elapsed time | Dense 120820674 | The same |
| An exec that was counted twice, on a device with no times or within 3 s of the next login. It looks like a second shell whose start is late | 130880740, 591308250 | The same |
| A closed shell with no start takes the next one's, and no restart follows | Dense 120870932, locking 627096150 | A numbered name, until an admin closes the line |

## The last sweeps

| Commit | Mixed seeds | Failed | Moving seeds | Failed |
|---|--:|--:|--:|--:|
| 3bca5c1 | 26,400 | 7 | 26,400 | 0 |
| Just before 1f763f8 | 12,000 | 2 | 12,000 | 0 |
| Just before 535351d | 12,000 | 0 | | |
| 8e29153 | 10,000 | 3 | 10,000 | 0 |
| 37da7b3 | 10,000 | 2 | 10,000 | 0 |

So the mixed runs fail about 1.6 times in 10,000, against 2.7 before. Counts this small do not show a gain. Nearly every failure had a cause of its own, so the tail is long.
At 8e29153 all 66 planted bugs were caught, and the exploration of three edits was clean.

The three at 8e29153 are fixed in 37da7b3.

- In 873101798 level 1 had untied a shell from its start. After the upgrade a second shell took its place, and **its stop emptied the line**. A login that is 2 s old at the upgrade now counts as having had its exec.
- In 873105474 level 1 counted a start, its server did not hear so, and the retry added a shell. A start with the task of a shell from level 1 now adds none.
- In 873106502 a timely stop went to a shell that had just been closed, but had logged in over a minute before the stop's shell began.

**One fault is open.** In 591304547 two logins opened 3 ms apart at level 1, which tied each start to the other login. After the upgrade one stopped and its login's rights ended, and **the other was denied**.
Giving every migrated shell the newest rights would fix it, but would lend rights to shells whose starts had come before that login. Level 1 does not keep which ties were in doubt.

## Closing what the admin saw

`logins close` listed the lines again, so it also ended a shell that had joined after the admin checked the box (fixed in c2a64b2). The API could already close a line as listed.

| Option | Against it |
|---|---|
| An option that names the listing | The default stays unsafe, or each close needs a pasted value |
| List, and then ask at the terminal | It does nothing for scripts |
| **Listings are kept beside the sign-in** | A script must list first, which is an upgrade step |

A close that is refused keeps nothing of what it found, so repeating it does not get it through.

A separate model review: the split of `LinesTest` kept every line of the old file. `CountedLinesTest` is stricter, since it keeps its last assertion and demands two refusals. The other changes to existing tests add cases or follow a signature, and no check of shells in the simulation was loosened.
