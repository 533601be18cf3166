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

## Later: leases on a full machine

On 8 CPUs that were full, servers logged that their witness answered but gave no lease, and denied good commands. A lease has 1.45 s for all
that lies between a round's send and the server. We traced each step, and found five things on that path which did not belong there.

| What a lease waited for | Why that was needless | Change |
|---|---|---|
| The commit of the round's confirmation | Only the ceiling reads it | It waits only once the last confirmation is half a ceiling old (dafa096) |
| A barrier in every poll | P9 needs it once in a server's run. A majority's answer is a fact, whoever leads the shard | It stays for a server's first reply, and for leases in a cut, which a deposed leader must not give (dafa096, 0ebd75e) |
| The region's own directory member | A download took each page from it for as long as it had anything new, so its lag came off the lease. Its writes wait for the same witness | What it lacks after 100 ms is also fetched from the member that named it. Followers keep their bulk connections ready too (dafa096) |
| A reply whose news reached the witness's index | Under a stream of large changes no reply does, though the server soon has what an earlier one named | The server keeps such replies, and takes their leases as it catches up (dafa096) |
| A second poll after each election | A poll that went on to the new leader still counted from its first send. One came back after 2.2 s with a lease of 1.5 s | Each attempt counts from its own send (0ebd75e) |

`LeasesTest` has scenarios for these. Marks must still be committed in the witness before a server gets them, because P9 rests on that.

| Drill on 8 CPUs | Before (b37bf76) | After |
|---|---|---|
| `half-failures`, scale 0.1, seed 551002 | Passed, though servers logged 14 lapses | With the first two changes and the fourth, 13 wrong denials at a cold start. With the third too, it passed, and no lease lapsed under load |
| `member-faults`, scale 0.1, seed 551003 | Not run | 33 wrong denials after a store leader was killed. It passed with 0ebd75e's changes, beside a new throttle and a cheaper load |
| Two labs at once on `lost-disks`, which is twice what the CPUs can do | 1,363 and 1,599 wrong denials | 125 to 1,871 in eight drills. The machine matters more than the code, since a loop may be stuck for 3 s |

We guessed that the kernel could put the loops first. Turns of 0.1 ms for a process's own threads gave 694 and 990 wrong denials, where the same machine had 206 and 125 without.
A low priority for the compilers gave 722 and 924 against 1,871 and 826 on another, and both together 1,308 and 572 on the first. We kept neither.
A member still reads a server's poll in order with its other requests. A connection of its own would cost each server three more handshakes, and we did not try it.

## Later: how long a command waits

A command was denied after 1.5 s, or after 1.95 s if the server's loop was stalled. The first gave up a quarter of a second too soon in an election. The second left no time for
the way there and back: a check from another region saw two answers at 2.02 and 2.09 s. That fits 1.95 s and one or two round trips, though we could not trace them.

One limit of 1.75 s would bring every denial in an outage close to 2 s, for nothing. So the last 250 ms are given only while the leader, or a majority, of the group has lately answered.
Logins get 1.75 s, and the last resort is at 1.8 s.
