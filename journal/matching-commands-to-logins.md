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

Open. The first run in which logins expired under load (30 minutes with a 5-minute lifetime, c94c30b, seed 1011256414) had
13,284 permits for expired logins and 2 wrong denials. The five examples that the report kept were all on shared lines.

A stop record on a shared line is counted against the oldest login, and the line lives until its newest expires. So when a
short shell opens and closes beside a long one, the long one inherits the later expiry. We chose that to avoid denying a good
shell, and never weighed what it does to lifetimes. The denials look like the reverse: a login expires and is forgotten, and
its shell's stop record is then counted against a newer login, which closes the line. Both causes are read from one example
each and the code.

A stop record usually carries the shell's elapsed time, which would pick the right login. That changes how a logged command is
applied, so members on different releases would need to agree on when to start.
