# A region returns from a loss of power

## The problem

`bench/lost-region.json --scale 0.01 --wan-rtt 80ms --seed 9152` on four CPUs [denied 554 good commands](standing-in-for-a-region.md). There are two kinds.

- `no_lease`: a returning server opened its ports 14 s before it had a lease, and took its devices from the stand-in. Members that replay their logs say that they wait, and a waiting witness counted as down.
- `no_store`: a shell from before the outage asks through another region. Only its home shard knows the login, so the denial lasts until that shard serves. The checker allows about 10 s from the launch.

## Where the time goes

The log is not the cost. In a JVM of its own, a leader's log of 6,323 entries replayed in 0.54 s on its thread, and the compilers took 1.2 s more. We had suspected something quadratic.

In the drill, each thread's CPU time was read every 2 s. The other regions and the load kept about half of the four CPUs, and the three returning members got about one between them, over a third of it for their compilers.
In one run they needed 4 to 5.5 s to listen, 3 s to find their floors, 1 s to elect and 7 s to replay.

## Options

| Option | Verdict |
|---|---|
| A witness that only replays counts as slow, not down, while another region's witness has a leader | Built, and left on the branch `wake-opening`. See below |
| The same whatever the other regions do | Rejected. In a cut a device reaches nobody else, and would run commands unasked |
| Stay closed beside a witness that is down, too | Rejected. That can last for hours, and no request says which servers its device lists |
| Answer for a stand-in's shell under another region's lease | Rejected on paper. The server would not know its own region's local locks (P15) |
| Snapshot a log of 256 KiB, at most every 10 s | Built, and left on the branch `wake-short-logs`. Floor to leader took 9.5 s against 7.7, in a run whose JVMs took 1.7 times as long to start. So it showed no gain |
| Lower a member's optimizing compiler | Not built. It had about a seventh of the members' time, and could not be raised again without privilege |

The price falls on a device that has a fallback and, against the manual, lists no other region. It has asked nobody through the outage, and now goes on so during the replay.

## Runs

| Build | Launch to leader | `no_store` | `no_lease` | `overloaded` |
|---|---|---|---|---|
| f72c6623 | 16 s | 78 | 12 | 5 |
| A replay only stops the count of 5 s of silence, and short logs get snapshots | 24 s | 370 | 34 | 7 |

That first version still opened too soon. About 4 of the 5 s had passed before the members answered at all, so now the count starts again.

The second version passes `OpeningTest`, and is not merged. With it, seed 153 of `RandomRunsTest` fails: a revoked Junos shell from before a rename to another region and an upgrade is not listed.
No server restarts in that run, so the change probably only shifts the timing of the first start, and shows a fault that was there already. That was not traced.
