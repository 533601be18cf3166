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

### How far is too far

`OneLinkDownTest` now cuts the link under an idle crowded server, which then gets a command and a mint every 250 ms. These are simulated, with one seed.

| Round trip R | 80 ms | 100 ms | 140 ms |
|---|---|---|---|
| Requests of 64 that got `no_store` | 0 | 1 | 3 |

We had expected 100 ms to pass, but a command's hold is 1.5 s and not 1.75 s. The rest is counted, and none of it was built.

| Option | Judgement |
|---|---|
| Branch `crowd-tunnels` | It opens fewer tunnels, to save CPU, and none sooner |
| Take the tunnel's welcome for the probe's answer, and send the call with the handshake's last flight | 7 R and 0.3 s in place of 11 R and 0.4 s. That still fails above 170 ms, and 400 ms is allowed |
| Have a near member ask in the server's name, over its own warm tunnel | It would fit. But a far shard must then trust a member to say which server asks, which changes the threat model |

So this stays a known issue, and now has a test.
