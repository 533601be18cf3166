# Counting shells on evidence

## The problem

Marks reached every server in time, and a revoked shell could still run. Six black-box reproductions showed it at 2775af4: its login
had expired before the mark; another shell's stop lifted its bar; the bar lapsed while it was silent; a paused server delivered
an old redemption; its device was renamed or moved; a network's record mixed two boxes' `tty2`. The simulation, once its excuses
were removed, saw a revoked shell permitted in 100 of 200 seeds of that commit.

[The earlier design](matching-commands-to-logins.md) had been patched six times, each time with a better guess. Its own last lesson was that
a bar must rest on a count that no guess can change, and it still ended bars by time, because the alternative was to lock a user out
for good. A lost stop and a silent shell look alike for ever. So safety, automatic reopening and one user name cannot all be had,
and we gave up the name (a8c9b8e).

## Decisions

**A line keeps every login until it is empty.** We first meant to drop a login when "its" stop came. But a connection can open a
second shell, and no record says whose it is, so only a count of zero proves anything. The price is that a mark on a token whose shell
has in fact ended bars a line that was never idle since.

**Places, not three counters.** The design says max(logins, execs, starts) less matched stops. Cumulative counters go wrong once a
login has carried two shells: logins 1, execs 2, one stop; a new login makes it 2, 2; the second stop empties the line under the new
login's feet. A list of places that a login adds and that an exec and a start each fill has no such surplus.

**Rights without a guess.** The old code tied a start record to the newest login, and sometimes denied a good shell. Now a start takes
the oldest free place and gives it the newest login's expiry, which is an upper bound. A guess is left only for lines with no start
record at all, where the choice is between that and letting an expired shell ride for a whole lifetime.

**Own ports: the proof is the mint.** We looked for it in the accounting first, but any start or exec can itself be late. A token
that was minted after the port's last redemption cannot be in a request from before it, and the shard already numbers its mints. So IOS
keeps working with the plain name and no accounting at all, and only overlapping tokens share a port.

**Marks are applied lazily.** To index lines by principal and device and bar them as each mark arrives would make a principal's mark
cost up to 45,000 lines inside one log entry (P10), and would not work after an image, which has no deltas. Each record holds the index up to
which it has been checked, and a sweep advances all of them. The horizon needed care: `Marks.against` refuses everything older than it,
which would have barred every forgotten shell, and its live neighbours, once a day with no mark at all.

**Coarse records need to know whose credential was marked.** Revoked tokens are 64-bit hashes, which cannot be searched by owner.

| Option | Why not |
|---|---|
| The `Touches` table | It is hashed, and differs between members after a restore. It may skip work, and never decide |
| A table in the shard, fed by deltas | An image has no deltas, and would have to bar every coarse line |
| Owner bits inside the hash | Free, but leaves 32 bits for the token, and level 1's hashes would need a second look-up |
| **One more fingerprint for each owner** | Chosen. At worst it doubles the 16 MB of a million token marks |

**A coarse record is 11 bytes, and not the design's one bit.** A bit cannot say since when marks count, nor which numbers are used
up, and on a device that sends no stops nearly every pair soon has a number. Each pair holds two references, to an interned name and
to a record that is shared once the sweep has passed. We measured 10.9 bytes. If every principal used every one of a tenth of the
carrier's devices, that is 400 MB over all three regions, where bits would be 5 MB. Bit sets grouped by number would get near that,
but need marks applied eagerly.

**Copies are remembered by count, not time.** The old 90 s was one of the six faults. A million ids cost 16 MB. They last about three minutes if
one shard carries the whole peak, and for ever on a quiet one. A model review pointed out that a paused server can hold
a start and a stop for longer than that, and that the pair would end a revoked shell whose own start was lost. So each device also keeps the time, by its
own clock, of its last start in the generation that was forgotten, and an earlier start counts as a copy. The exhaustive check below models this memory as perfect.

## What the exhaustive check found

`LineStateTest` explores every order of events for three shells. The scripted reproductions all passed before it first ran. It then
found no revoked shell permitted, but five ways to deny a good one or to keep a name:

| Counter-example | Fix |
|---|---|
| A coarsened shell's stop is guessed to be a new login's | No guess beside an untracked shell |
| On a port, a replaced shell with a lost start takes the next shell's start, and its stop is then guessed to be the next one's | No guess where any shell has a start |
| The same two shells' starts arrive swapped, and the old stop ends the new shell | A stop removes the doubtful place first |
| An early stop is passed over because a newer shell's start took its place | Decide at its arrival whether it was awaited |
| With a reused task id, a stop pairs with the wrong start and strands the other | Use when the stop says that its shell began |

Our fix for a late start of a coarsened shell gave every shell on such a line the newest login's expiry. A rehearsal of the long run
showed 1,183 permits for expired shells from that, and it now applies only if the shell was live or had no start.

With a resent exec, a coarsening and an admin's close as well, three shells give 7.9 million states for each way of naming tasks, and take minutes.
CI explores those events with two shells, and `-Dlatchkey.thorough=true` with three.

One order of events is left out of the model, because no design survives it: a connection that has no shell while its line empties,
and opens one beside a newer login. Only never reusing a name would tell it from that login's second shell.

## Cost

A session (mint, redeem, start, command, stop) on the state machine alone, on a busy machine, in microseconds:

| Shells already open on the line | 1 | 100 | 1,000 | 2,000 | 200,000 |
|---|---|---|---|---|---|
| Lists capped at 1,024 shells and 256 logins | 23 | 63 | | 229 | 179 |
| The caps fall to 64 once a line is coarse | 14 | 39 | 219 | 20 | 25 |

Lines are immutable lists, so that a snapshot shares them and the step function stays pure. Persistent trees would flatten the middle
of that table, for several times the memory of the usual line, which has one shell. No device allows a thousand shells at once.

## The long run

Commit 9feefe8, seed 17416684: the peak in one region for 30 minutes after a ramp of 150 s, a tenth of the shells with no stop record,
and `login_lifetime=5m`. The servers had 9 CPUs, the stores 4 and the load 15. **The verdict was UNJUDGED**, so it has to be run again.

| | |
|---|---|
| Logins, and those under a numbered name | 5,637,375 and 22,236 |
| Commands sent by revoked, expired shells | 1,324,780, of which none got a yes |
| Commands that were to be denied and got no answer | 60 of 9.4 million, 28 of them counted under P6 |
| Good commands denied, for want of a lease or a store | 3,500 of 125 million |
| The load's lateness, p99 and worst | 232 ms and 2.6 s |
| A member's snapshot from minute 12 | 81 to 91 MB |
| Its live heap at the end | 295 MiB: 190,587 lines and 236,607 shells |

Between the start and the last minute, the nodes logged no warning. Then a store member's loop stuck for 2.2 s, and 50 s later a
directory member's write to its log took 0.8 s, both servers lost their lease, and they turned connections away. We suspect
ourselves: at about that time we forced a collection to measure the live heap, and a test suite was starting labs on the same disk.
We did not confirm that, nor that every wrong case falls in that minute. Next time, measure the heap after the load has ended, and
give the run a machine of its own.

The p99 to authorize was 1.3 s, and the servers and stores used nearly all their CPUs. In 0.1.0 a run like it had 13 to 48 ms
in each minute, unpinned on 32 CPUs, with store members at 2.6 to 2.9 GB. The copies of the audit log are the likeliest cost.
