# Matching a command to a login

## The problem

A TACACS+ command request names a user, a port and a remote address, and no login. To revoke one
token's login we must work out which commands are its own, on devices where the port is always `0`
and everyone comes through one jump host.

## Options

| Option | Why not |
|---|---|
| Ask only whether the user is revoked | Cannot revoke one token or sign-in, and a fresh sign-in revives the stolen shell |
| Permit if any login on the line is good | The next good login revives the revoked shell beside it |
| Put a login id in the user name | Changes what devices log and what people type |
| **Lines, with a bar where logins cannot be told apart** | Chosen, as designed |

## Decisions inside that

**Counting stops.** A stop record does not say which login it ends, so a line counts them, and closes
when they cover every login. Stops are told apart by their own fields, since a device that fails over
resends one under a new session id. When a login expires it takes one stop with it, if there is one.
That errs toward a longer bar, never a shorter one.

**Late stops.** Jobs reuse `tty2` within milliseconds, and the old shell's stop can arrive after the
new login. Closing the line then denies a good shell. On a port of its own, the start record's task id
is tied to the login, and a stop for another task is ignored. On any line, a stop whose
`elapsed_time` is longer than the line has existed is ignored too.

**A late copy of an older token.** The design says that it does not replace the newer login, and is
silent on the rest. Dropping the older login would make its token unrevocable if its shell was the
real one. We keep both on the line, and a mark on either denies it.

**No bars on Junos or RADIUS.** The design bars every line without a unique port. These devices never
ask per command, so a bar would stop no shell and would only lock the user out, for eight hours if
the stop record lacks its address, as Junos's may. We left the bar out, and the address too.

**Flushing the cache without an index.** A mark must void the cached lines of its user, device or
pair. Rather than index the cache three ways, `Touches` keeps 65,536 slots with the newest mark index
that hashed there. An entry is good if it was read at or after its three slots. That is constant
memory, three loads on the hot path, no work at all for a flood of marks, and it settles the race
between a flush and a reply in flight for free. The store uses the same table to know when to look at
a line's logins again.

**A yes needs no consensus.** We first meant to put every line read through the log. But a login that
a mark can hit was opened before the shard applied that mark, so any member that has the sender's
marks knows of it, even a deposed leader. Only a no goes through the log, where it also prolongs the
bar.

**Misses do not share a read.** Sharing needs the rule that only a read sent after the command may
deny it, and can starve under a stream of marks. A line has few commands in flight, so each miss
sends its own read, and that answer is final.

## Known weakness

One lost stop record on a shared line that is never idle leaves it one short for good, so the next bar
there lasts a login lifetime unless an operator closes the line.

## Later: shells that outlive their logins

The first run in which logins expired under load (30 minutes with a 5-minute lifetime, c94c30b, seed 1011256414) had
13,284 permits for expired logins and 2 wrong denials. A stop was counted against a line's oldest login, and the line lived
until its newest expired, so a long shell took over the expiry of a short one that had come and gone. And an expired login
was forgotten, so its shell's stop was counted against a newer one. "Counting stops" above weighed bars and never lifetimes.

We made a short workload in which this is common: the peak's shape at 1,000 sessions a second for 130 s, half of them from a
jump host, with `login_lifetime=15s` and seed 771. Each run had 2 million answers that had to be permits, and 630,000 denials.

| Design | Commit | Wrong permits | Wrong denials |
|---|---|---|---|
| Count against the oldest | b856153 | 2,749 | 6,179 |
| Match by task id, then by elapsed time, then the oldest | 18d58f0 | 0 | 130 |
| Also remember the task ids of shells that outlive their logins | d603b76 | 0 | 0 |

**209 of the first row's permits broke P6.** An expired shell's stop had covered a revoked login, and lifted its bar. We had
filed the fault under lifetimes, and believed that revocation was untouched. The last row had 12 CPUs and the others 10, so
its records were less late.

The 130 were stops of expired shells that came between a new login and its start record, when the login had no task id yet.

| Other options | Why not |
|---|---|
| Elapsed time alone, which was our plan | The drill's devices do not send it, and nothing obliges a real one to. We would have had to change the test to pass it |
| With no clue, end the newest login | Never permits too long, but on a line that is never idle the oldest login stays, expires, and takes a good shell with it |
| Ignore a stop that names no known task | One lost start record would then keep a line open, or barred, for hours |
| Hold such a stop for a few seconds, in case a start follows | Needs timers in the log, and delays every bar's end |
| Keep expired logins for another lifetime | Doubles the memory of devices that send no stops. A hash of line and task, for the last 100,000, is enough |

The price is a log entry for each start record on a shared or RADIUS line, and version 2 of the store's snapshot. Old entries
replay as they did, because new servers send a new command for a stop, and expired shells are remembered only from the first
command that no old log can hold.

The drill was clean from there on, and the design was still wrong in six ways. Two separate model reviews found five by reading, and
the independent check the last, which our first fix had caused.

| Fault | Fix |
|---|---|
| A late record gives a stop to the newer of two logins. The older expires and closes the line, so a mark on the newer, whose shell is open, raises no bar | The older holds the line up to a minute longer, for bars only (86e9191) |
| A live shell's timed stop pays for an expired one's, and the bar then stands after every shell has gone | Elapsed time is tried first (86e9191) |
| With no clue, an expired shell's stop lifts a revoked login's bar | Expired shells without a task id are counted too (450c3bb) |
| After one late stop, each later stop finds its own login taken and takes the next, the nearest. The error never ends | Take a later login only if no login at all, stopped or not, is nearer (f0812d2) |
| The timed stop of a shell that has just expired takes a revoked login that opened up to 10 s after it | Under a bar, a guess also makes the bar wait for the expired shells (f0812d2) |
| A timed stop skips every login that is shorter than its shell, the expired one that holds the line too, so the bar stays | Only live logins are skipped (4c8a2ab) |

We first wrote the third into the manual as a limit, since the design's own rule allows it. Then the simulation, newly given short
lifetimes on shared lines, broke P6 that way in 20 of 2,000 seeds, and we fixed it. The lesson: a guess may decide a lifetime,
but a bar must rest on a count that no guess can change.

The 30-minute run then passed (450c3bb, seed 153915581), with 87,769 denials of expired logins and no violation in 132 million answers.

What is left is in [the manual](../docs/logins.md#logging-out). A shell that is past its lifetime works while another on its line is
live, and a mark saved after that expiry does not bar it.
