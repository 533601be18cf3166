# Checks that can see a revoked shell run

## The problem

At 2775af4 a revoked shell could run again in at least six ways, and 10,000 seeds of the [simulation](simulation.md) were clean. Three bugs
planted in the store's lines passed 500 seeds each. The checks had been written from the manual, so each limit of the old design had become an
excuse, and the traffic kept away from the rest: records came in order, a login had one shell, and no device ever moved.

## Where the truth comes from

**Reading the shard's log**, as the old checks did to learn when each record arrived, ties them to the store's commands and to its way of matching.
`SharedLine` was 210 lines that retold that matching. Dropped.

**The simulated device knows when a shell is open, and what it was told.** Chosen. A wrong permit needs only the first: the shell is open, and a mark
that kills it is due. That check has no excuse. A denial needs only the second, since a record counts as arrived once it is acknowledged. Records go
through the real TACACS+ accounting code, so the same checks ran on the old design and on the new one, and were written before the new one existed.

| Old excuse | What became of it |
|---|---|
| `mayRide`: a revoked shell whose login had expired | Deleted. It was the fault |
| `mayGetAnothersStop`: a late stop closes a port's next shell | Deleted. What is left needs a former shell that the store has dropped |
| `mayHoldADeadLogin`: any dead token ever typed on the line explains a bar | Only until the line was surely empty, and never for a fresh name unless it raced a mark |
| `hasEnded`: a stop had been sent, or the port's next token typed | Only an answer that comes after the shell has really ended |

On the old design, with every invariant counted and none ending the run, seeds 1 to 200 gave:

| Broken in | Seeds |
|---|--:|
| A revoked shell gets a permit | 100 |
| A fresh login is refused beside a bar | 156 |
| Another shell's stop ends a good one | 103 |
| A resend gets another answer, after a rename | 35 |

Sixteen of the new scenarios failed there too, each in all four worlds.

## What the checks then found

The new design had been explored exhaustively, one line at a time. What remained was mostly between a line and its surroundings.

| Fault | How it showed | Fix |
|---|---|---|
| A request was known by its record's name | A resend after a rename got `already_used` | It is known by its source address |
| An expired shell on a port of its own was dropped, since the port's next login would prove it gone | After a change of platform the next login revived it. 2 of 300 seeds | It leaves a coarse trace, which only a shared line reads |
| A stop over 2 s late seemed, by its elapsed time, to be the port's next shell's | A good shell got `no_login`. 3 of 300, with a reused task id in the same second | A shell that is gone comes first |
| A coarsened shell's stop found only the newer login on its line | The same. 1 of 1,500 | No guess beside unknown shells |
| A server that was still at level 1 took `alice+1` for a user | Denials and a final `unknown_token`, after a start from an old snapshot | The shard decides nothing on such a name |
| A retry of a saved bulk change was told `conflict` while four others were under way | Copies that had waited in stalled servers. 1 of 500 | The server asks for the request id before it says so |
| A leader that was isolated one way, or whose links lagged, was not replaced in time | P12, in 5 of 500 and then 1 of 1,500 | See [one bad member](one-bad-member.md) |

Stalls of 40 to 80 s were added to look for a count of P2 violations that a drill had once made. They found none: a copy that waits past its token's or
its receipt's minute is refused, and no refusal became a login.

Some faults were left open: see [the simulation's page](../docs/internals/simulation.md#invariants). At 4d1c5bf, 2 of 1,000 fresh seeds failed.

One that could have broken P6 was fixed in bc63346. A record's id included its box's address only inside a network, so a stop that was resent after
the box had left the network counted twice. Always including the address would have failed in the same way for a renumbered device, and never including it
would confuse two boxes. So the shard now keeps one form of the id, and looks for both.

## Wrong guesses

When a shell that had expired under a small `remembered_shells` was permitted again, we took it for a stated limit of coarsening and widened the check.
The drill's checker did not, and it was a fault. The check is narrow again.

Some planted bugs survive the random runs, as [the simulation's page](../docs/internals/simulation.md#planted-bugs) lists. For one, a guess that empties a shared line, the
cause is known: nothing sends a stop record that belongs to no shell. With such records it was caught within 20 seeds, but that traffic is not yet in the runs.

Our own fix for a reused task id gave a stop from its start's second to any ended shell with that id, even one that a restart had ended long before. Seed 115 showed it.

Stalls also met two limits that the checks had not known: a sign-in's retry is remembered for 2 minutes, and a conflict leaves a change's request id unused.

## Cost

A seed took 0.2 CPU-s and now takes about 0.7, measured on a busy machine. A third of the runs last 150 s, against a fifth, and members now watch
their own health. The profile is flat, and the checks are under 3% of it.

## Ten thousand seeds

A thousand fresh seeds had permitted no revoked shell, and we had written that down as if it held in general. Of the 10,008 from 738291000, 22 failed at
bc63346, and four of those permitted one. Three followed a swap of two devices' addresses. The inventory cannot tell whether the boxes moved with
their records, so each record keeps its lines and also inherits the other's.

| Seeds | Cause | Fix |
|---|---|---|
| 738293199, 738296503 | A record's kept copy of a shell was marked as gone while the record stood for the other box. When the shell came back by a later hand-over, that copy won | A shell that both records know is gone only if both say so |
| 738297217 | A login that the record had kept on a port covered a coarsened shell on the same port of the other box | A coarse record bars the heir's kept lines, on own ports too |

The same seeds then gave 19 failures, all among the first 22. Two small tests that we wrote for these fixes passed without them as well, so we dropped
them, and `RandomRunsTest` replays the three seeds instead. A change to the random traffic will make those seeds test something else.

| Still failing | Seeds, less 738,000,000 |
|---|---|
| `P6_THE_REVOKED_ARE_DENIED` | 300561 |
| `P2_A_RESEND_GETS_THE_SAME_ANSWER`, with one refusal and then another | 299831 |
| `P12_ONE_BAD_MEMBER_COSTS_NO_ANSWER` | 292617 |
| `A_LINE_ENDS_WITH_ITS_SHELLS` | 291070, 292137 |
| `A_STOP_ENDS_NO_OTHER_SHELL` | 294121, 296766, 298631, 299210, 300588 |
| `THE_PLAIN_NAME_COMES_BACK` | 291988, 293510, 294105, 296444, 297673 |
| `EVERY_REFUSAL_HAS_A_CAUSE` | 291630, 300228 |
| `A_CALM_REGION_SERVES` | 291841, 299540 |

In 300561 the permit comes 6 ms after the server wakes from a 45 s stall, for a request that it took in with a mirror from before the token's mint.
Our guess is that it asked the shard about the wrong device: a read of a line carries no address, as an exec does, so the shard cannot notice.
