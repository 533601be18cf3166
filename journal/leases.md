# Leases

## The problem

A server must stop trusting its marks within 2 s of one being saved, even if it was paused, and yet
ride out a store election without denying anybody.

## Options

**Two windows of 1 s**, as designed: the witness answers if its last round was sent under 1 s ago,
and the server trusts a reply for 1 s from its poll. Safe, but a lease has at most 1 s left at any
moment and usually 750 ms, so every election lapses it.

**One window from the round's send.** Chosen. The reply says how much of 1.7 s is left, measured
from the poll's arrival, and the server counts that from the poll's send, which was earlier. The
bound is tighter than the design's (1.7 s against 2 s), and a lease still has 1.35 to 1.6 s left at
80 ms between regions. Measuring from arrival also lets the witness hold a poll until it has news,
at no cost to the lease, so marks are pushed with no second mechanism.

## One missed round is not a cut

By the design any round without a majority renews leases. We found a counter-example on paper: a new
leader's first round times out because its connections are cold, though the region has a majority.
The lease that it grants runs past the deadline of a mark saved during the election. So it takes
three misses in a row. The third finishes 1.25 s after the last good round was sent, inside that
round's lease, so the start of a cut still stalls nobody. Followers also greet the directory every
2 s, to have their connections ready.

## Reads go through the log

The research found two Raft libraries returning stale "linearizable" reads. We use none of that code:
a barrier is a place in the next log entry. Under load an entry is always about to leave, so it is
free, and the log's interface shrinks to one operation, which the simulation can model honestly.

## Saved means applied by two

A follower learns of a commit only with the next append, so the leader appends an empty entry at once
and asks both peers to say when they have applied the change. With the majority check before it, a
revocation costs three round trips from the leader's region, and five from another.

## Later: two faults in what a server says of itself

The independent check found both.

- In a cut region, every server called itself `current` for half a second after an election in the witness, because the new
  leader had missed no round yet. It now also goes by the age of the last confirmation in its log (ca3ef17).
- A server that started past the ceiling knew that it was `stale`, but kept its device ports closed for up to 5 s more, as if
  another server might do better. None can, and devices that reach no server follow their own configuration. It now opens at once.

## Later: a slow poll aged a confirmation

A server counts a confirmation's age back from its poll's send, so that no delay can make it seem newer. In simulation seed 800 a poll took
2.75 s, the server replaced what it knew with a date that much earlier, and a cut region refused 2 s before its ceiling. Keeping the later
of the two dates would never let a wrong one be corrected, as after an override. So the old date stays only if the new reply is consistent with it,
and never once the witness itself counts the ceiling as passed (5525e0d, 8f50185).
