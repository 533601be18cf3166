# Two clocks that disagree

## The problem

A group's time is the median of three clocks. Two members that start without the third have two
clocks and the last time in their log. They took the earlier clock unless the log had passed it, so
a clock that was behind by less than the outage was believed.

The simulation had been taught to avoid that case. With the avoidance removed, and a fault that aims
at it, 13 of seeds 1 to 1,000 failed on the logic of 1e7adbe. In 8 an expired sign-in, token or login
got a yes. In 5 a good token or login was refused early, as happens when the third member returns
and the time leaps forward.

No rule on the two clocks can be right. After 40 s down, "A is 30 s behind" looks exactly like 10 s
down and "B is 30 s ahead".

## Options

| Option | Result |
|---|---|
| The earlier clock | The fault above. Kept as a planted bug, caught at seed 81 |
| The later clock | A clock days ahead goes into the log, which never runs backward. Everything expires, and once the clock is mended nothing does for days. Kept as a planted bug, caught at seed 3 |
| Judge expiry by the later clock, and log the earlier | Not built. Expiry is decided in the log, so each entry would need both times, which is a new format. A clock that is ahead would still expire everything, and a one-time code needs the time itself, not a bound on it |
| Wait for the third member when the two disagree | Never a wrong answer, but one wrong clock then stops a group that has a majority |
| Ask another group, and wait only if none answers | Chosen |

The mistake was to look for the third clock inside the group. Every member already has links to
another group, and any member already answers a request for its time, so no message or format changed.

The referee gives its group's time, not its wall clock: it may share a host with the member whose
clock is wrong, and that clock would vote twice. Its answer only picks one of the two clocks, and only
one within 1 s of it, so that errors of measurement do not add up from group to group.

Seeds 1 to 2,000 are clean with this rule, under the same checks and with no excuse added.

On real processes, with libfaketime on one member: a witness that was down for 30 s came back as a
pair, led by a member whose clock was 20 s behind, and gave a token its true expiry. With no referee
and a clock an hour ahead it refused, and it served again after the heal. That run showed that
`latchkey status` cannot sign in while the region refuses, so the members also log why they wait.

## What is left

A directory member finds its floor through its witness, so it has a referee whenever it can start
without the third. A witness has none if its region is cut off and the local directory member has
restarted too. With one member down and one clock wrong as well, that region refuses until any of the
four is put right, and its members say what they wait for. It used to serve in that state when the wrong
clock happened to be ahead.
