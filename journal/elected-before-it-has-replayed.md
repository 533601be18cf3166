# Elected before it has replayed its log

## The problem

`retransmit-storm.json` at full scale (seed 70812, commit f72c6623) denied 144 good commands that no fault excused. All came when a shard's leader was paused, ten seconds after another member had been restarted.

| Seconds into the drill | From the members' logs |
|---|---|
| 60.3 | `west-store-0-1` starts again. It has 30,417 entries to replay, and ten seconds' more to fetch |
| 69.7 | It has applied what it had before the kill |
| 70.3 | The leader is paused |
| 70.8 | `west-store-0-1` wins the election, as quickly as usual |
| 72.2 | It has applied the rest, and gives its first answer |

Copying a log is far quicker than applying it in a cold JVM, and Raft elects by the log alone. The third member could have answered at once.
A leader that is unwell already handed over, but only with *both* followers sound, and being behind did not count as unwell.

## Options

| Option | Verdict |
|---|---|
| A member that is behind stands later | Not built. If its log is the longer by one entry, only it can win, and the delay adds to the wait |
| The same, and it is sent no entries until it has caught up | Not built. The group would have no member to spare for longer |
| **It wins, copies its log to a follower that is not behind, and hands over** | Chosen. One rule covers both cases, and costs one more vote |

`ApplyLag` times one committed entry after another. A leader hands over if that wait is an election time-out or more, and a follower's is under a quarter of it. It does so at most once in ten time-outs.
A follower reports its wait as part of `stuckMs`, so no format changed, and an unwell leader no longer picks such a follower either.

We expected to use JRaft's transfer. It is refused until the term's first entry is applied, which is just what this leader cannot do. So the leader waits for the follower to acknowledge that entry, and then tells it to stand.
JRaft's own applied index takes a lock that a sync may hold, so `Applier`'s is used.

## Evidence

In `UnwellLeaderTest` a member that applies nothing has the only log that can win. The other one now ends up leading.

The same drill at a4b5d0c9 denied no good command. That proves nothing, since the other member won that election, and nobody had to hand over.
