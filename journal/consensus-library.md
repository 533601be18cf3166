# The consensus library, and what we replaced in it

## The problem

A redemption is one log entry, so commit latency is a device's login latency. A store must resume
within a second of losing its leader. A lab runs twelve members or more on one machine, so idle cost
matters too. An earlier comparison of Ratis, MicroRaft and SOFAJRaft chose SOFAJRaft 1.4.1 as the one
both maintained and fast enough, and left open why it burnt a tenth of a core when idle. The other
two were not measured again.

## What stays and what goes

JRaft keeps elections, replication and the commit rule. Everything that touches a socket, a file or
a timer is ours (ee8501e):

| Part | Why not JRaft's |
|---|---|
| RPC | It binds every interface, has only JVM-wide TLS, and brings Bolt and Hessian. The floor also needs a place to filter votes. |
| Log | RocksDB, for an append-only file. We also need to act between a sync and its acknowledgement. |
| Term and vote | Not synced by default, and no place for the promise record. |
| Snapshots | We need the snapshot's position before JRaft starts, to answer peers about the floor, and a version and checksum over every stored byte. |
| Timers | See below. |

## Measurements

Three processes on loopback with the real link and files, serial GC, entries of 1,000 bytes. The
machine was a 32-core VM busy with other work (load 10 to 50), so the variants ran side by side, and
only comparisons within a row mean much.

**Idle CPU**, at one entry a second, as a share of one core:

| Window after start | JRaft's timers: leader, followers | Sleeping timers: leader, followers |
|---|---|---|
| 25 to 40 s, three runs | 29, 17, 17%; 6 to 18% | 11, 9, 8%; 3 to 5% |
| 200 to 215 s, one run | 12.7%; 4.8 and 7.3% | 3.7%; 1.5 and 1.8% |

The suspicion was right: each of JRaft's timers is a wheel whose thread wakes every millisecond. The
wrong guess was that nothing would be left. Nearly half of the leader's remainder is the JIT compiler,
and the rest is 25 heartbeats a second, each passing through three threads.

**Leader killed to next commit**, 20 kills each, election time-out 400 ms:

| | Median | Worst |
|---|---|---|
| JRaft's election timer | 620 ms | 995 ms |
| The same timer firing four times as often | 572 ms | 605 ms |

A follower looks at its leader's silence only when the timer fires, so it can take two and a half
time-outs to notice. Looking more often cuts the tail without making the time-out shorter, which is
what would make a loaded group flap. The vote timer is left alone: shortened, it could expire before
two slow syncs finish, and then no election would ever end. A split vote, which none of these kills
produced, costs another 400 to 600 ms.

**Zeros ahead of the log.** Appending 1 KB and syncing, three alternating runs of 2,000: median
1,025, 1,146 and 1,093 µs when the file grows each time, and 496, 599 and 431 µs when zeros are
written 256 KB ahead. Small steps keep an idle member's files small and the slow sync short.

**Thread hand-offs.** With up to 1,000 entries a second and two in flight, JRaft's pool threads took
14% of a core on the leader, only to pass each entry to the link. Running those tasks on the link's
loop (9635f3c, against cf46bb9) gave leader CPU of 71, 54 and 52% against 78, 56 and 51%, and median
commits of 1.08, 1.22 and 2.02 ms against 1.15, 1.28 and 3.21 ms. That is far less than the 14%
promised, because most of it was the work and not the wake-up. It stays, with three threads fewer. The
p99 was 5 to 25 ms either way; a bare sync's was 3 to 5 ms.

[What we assume of JRaft](what-we-assume-of-raft.md), and what we guard against, has its own entry.
