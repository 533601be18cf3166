# K203: a thin link strands a directory member

**Found** by a model tester. With 1.5 Mbit/s into west, its directory member never got an entry of 1 MiB. One more failure then stopped all revocation.

## Two causes, of which the report had one

1. JRaft gives an append 5 s, and then sends the same entries again.
2. Heartbeats wait behind the entry on the same connection. They time out, and after a second of silence `Peer` dials again and drops the old connection, with the append on it.

So a longer time-out alone could not have worked. Pieces of snapshots, the offer of a snapshot (5 min), pages of the feed and a drain's parcels all had a fixed time-out too.

## Options

| Option | Why not |
|---|---|
| Scale the time-out by size, at some least rate | It needs a guess at the thinnest link, and a dead connection then holds a member for minutes. It leaves cause 2 |
| Cut entries into acknowledged pieces above the link | A new message, so a new feature level, and a window to tune against round trips of 400 ms. It helps Raft alone |
| A second connection for heartbeats | A follower takes any closed connection of its leader's for the leader's death. It leaves cause 1 |
| Ask the kernel how many bytes were acknowledged | A proxy or tunnel on the way acknowledges megabytes at once |
| **Time out on a lack of progress, as the far end reports it** | Chosen |

None but the last was built.

## The design

`LongFrames` sits below TLS, and notices bytes that complete no frame. A listener then sends a frame of 13 bytes, at most five times a second. It is a reply to no call, which 0.6.0 ignores, so it needs no feature level.
That frame ends the caller's silence, and restarts the time-out of each **transfer**: appends with entries, pieces of snapshots, and every call on the bulk lane. So do the bytes of a long reply, and the answer to another transfer.

An answered heartbeat is deliberately no progress. Otherwise an append that a follower had dropped would wait for ever.

## What is left

- While a long entry crosses, heartbeats still wait behind it. If that follower is the leader's only one, the leader steps down, the entry arrives all the same, and an election follows. That costs time, and the large request's outcome is `unknown`.
- A snapshot whose connection breaks starts again from its first byte.
- Notices keep their fixed 10 s, since outlines take over from them, and P6 has a deadline.

Tests: `ThinLinkTest` (8 s for one entry, with and without the third member) and two cases in `TlsLinkTest`.
Both cases of `ThinLinkTest` fail without transfers, and also with transfers but without the listener's frame. The tester's script passes at 1.5 Mbit/s. A third case refills a member from a snapshot whose first piece takes 23 s. It fails if pieces are plain calls.
