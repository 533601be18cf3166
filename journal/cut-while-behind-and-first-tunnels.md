# A region that is cut while behind, and a server's first tunnels

## Cut while behind

A connected region can hear of an index and be cut off before the changes arrive. It then lacks a mark that P6 wanted enforced. It cannot tell whom that mark names, or whether there is one. All options were judged on paper.

| Option | Verdict |
|---|---|
| Give no lease in the cut while an overdue index is missing | Rejected. A link often slows down before it fails. One harmless edit would then shut everybody out of the region's routers for the whole cut |
| Send the newest marks with each round's answer | Not built. Notices already overtake bulk edits. It would help only across a change that has no notice, and a flood of marks would still not fit |
| Report "saved" only once every connected region has the mark | Rejected. One slow region would hold up every revocation, and nobody can tell it from a cut one |
| Serve, and state the case in [Limits](../docs/limits.md) | Chosen. No code changed |

## First tunnels

A server's first question to a far shard [opens its tunnels](a-cut-link-and-a-second-fault.md). It came 2 s after the start, and only if the server was `current` at that moment. Otherwise the next came 15 s later.
So a server whose lease came late, or that started in a cut, lacked tunnels for much longer than the 5 s that the manual gave.

It now looks each 250 ms until it has a lease, and each second during a cut. On real processes the handshakes can then overlap the warm-up. Their cost to a start was not measured.
`OneLinkDownTest` has both cases, with round trips of 240 ms.

A tunnel still takes seven round trips to open, and an idle crowded server still keeps none.
Opening them with a way's first call, and not its first answer, would save 0.3 s. It was not built, since those handshakes would compete with the one that the call waits for.
