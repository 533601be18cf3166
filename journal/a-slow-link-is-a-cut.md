# Behind a slow link, a region said `current` and could not revoke

With a round trip of 1.3 s, a region refused revocations and reported `current`.

Two limits disagreed. A server gives a member 1 s to say that it leads, so it found no leader. The witness counted a round as missed after 0.5 s, but any answer within 1.5 s reset the count of misses.
Close to 1.5 s it was worse: a lease ends 1.7 s after its round was sent and rounds are 0.25 s apart, so leases lapsed between rounds.

| Option | Outcome |
|---|---|
| Let a server wait 1.5 s | Rejected on paper. It leaves the lapsing leases, and slows every search past a dead member |
| Report `cut`, and change nothing else | Rejected on paper. It leaves the lapsing leases too |
| An answer that took over 0.9 s resets no misses | Chosen. The region becomes `cut`, and gets a cut's leases |

Such an answer still brings its marks and still confirms, so the region never reaches the ceiling. `SlowLinkTest` tries round trips from 0.4 to 2 s.
