# Round trips to the directory

## The problem

The aim was two round trips between regions for a mark or a code sign-in from the leader's region, and three from another. Each step below is one round trip.

| Step | Why it is there |
|---|---|
| The leader commits an empty entry | A change leaves its server only once a majority has been seen. So in a cut it is `refused`, and can never apply later (P8) |
| The leader commits the change | |
| A second member applies a mark | Any two members then reveal it to a witness, even with no leader (P6) |
| From another region, two trips to the leader | One for the check, and one for the change |

| | Before | Now | Aim |
|---|---|---|---|
| A code, from the leader's region | 2 | 2 | 2 |
| A code, from another | 4 | 3 | 3 |
| A mark, from the leader's region | 3 | 3 | 2: **missed** |
| A mark, from another | 5 | 3 | 3 |

The first column is counted from the code, and `RoundTripsTest` holds the second.

## What changed

**The check from afar takes one trip, not two.** An answer from a leader in another region already shows that the asker is not cut off. So a leader whose entries have
lately committed within 500 ms answers at once. This gains one trip for both kinds of request. The price is that a change which is sent in the first second after the leader
has lost its majority may end `unknown`, where it was `refused`. The checks before an edit or an enrolment need the newest index, and are as they were.

**The far server's own member is the second to apply.** It hears of the commit at the same moment as the server, so the leader need not wait to be told. This gains one trip for
a mark. If that member has not applied it within 100 ms, the server proposes again in the old way, which is safe because a change is known by its request id.

## The miss

A mark from the leader's region has three steps that cannot overlap. We did not build either way of dropping one, since each weakens a promise.

| Option | Why not |
|---|---|
| Trust a majority that was seen a moment ago | A change made just after a cut would enter the leader's log, and could apply at the heal. It would be `unknown`, and today it is `refused` |
| Call a mark saved at its commit | The followers then hold it without knowing that it is committed. If the leader dies, no round reveals it until the next election, which can outlast P6's 2 s |
