# The storms at full size

`retransmit-storm` and `heal-flood` pass at the whole peak on separate machines, with default settings. **`restart-storm` with 300 servers on 104 cores does not**: it denies good commands.
[Ten times the peak](ten-times-the-peak.md#in-all-three-regions) has the runs of `tenfold`.

## Set-up

The regions were 40, 80 and 150 ms apart, on virtual machines with AMD EPYC processors. Inside a region a round trip took 2 to 3 ms, and 6 to 16 ms at p99. Clocks were steered to within about 5 ms of one.
Each run had a new cluster. A cut was a real partition, and its times were read from pings that the members' machines sent 20 times a second, so they are known to 0.3 s. Times to deny count from the earliest moment of the heal.

The 18 servers (8, 6 and 4 a region) had 4 cores each, and members had 2. In `retransmit-storm` each server's machine also played its share of the devices, so their traffic
crossed the network only after a fault. The checker assumes that every load process reaches every server, so runs with a cut had 14 more machines for the load, outside the partition.
A trial at 4% of the peak (65bd185 with 66dc0ef, seed 132922) showed us that: it failed P7 on 823 probes that could not cross the cut.

No run searched the audit log. One device's search took 2 s at this size and the drill makes 200, so we gave up on the first after six minutes.

## `retransmit-storm`

| Commit, seed | Verdict | p99 ms: authorize, redeem | The load's lateness, p99 ms |
|---|---|---|---|
| 65bd185 with 66dc0ef, 694540 | Passed, but 56 mints were unexplained | 29, 127 | 2.7 |
| f896d74 with bd0fb5d and 497e214, 579891 | **Failed** P12 on 10 mints. Nothing was unexplained | 91, 446 | 13 |
| 2445300, 656114 | Passed, with nothing unexplained | 307, 436 | 36 |

The 56 had waited in the load for a connection to the paused server. The history kept only the instant at which they gave up, which was just past the pause's excuse. It now keeps the whole wait (bd0fb5d).

The 10 came from other regions while the west's leader was paused, and took 2.0 to 2.1 s. They had not waited for the election, as we first thought: they were sent 0.7 s after it. The new leader, on two cores,
began with a backlog and commits of 0.5 s, so its throttle held them for up to 1.5 s. It now holds another region's mint for 0.5 s (bc1c2db). Mints from the farthest region that did wait for the election took up to 1.95 s, so little is to spare on such members.

The third run's servers took 24.3 cores, against 18.3 and 20.0, and `heal-flood` showed the same rise. It is all user time: 6.1 cores in the TACACS+ threads against 3.5, some 45 s after their start.
We suspect the later threshold for optimizing (9804dc4), and did not isolate it.

## `heal-flood`

The partition lasted 131 s. All four runs passed with nothing unexplained.

| Commit, seed | What had changed | Slowest denial after the heal | The cut region's p99 to redeem, ms: before, while it reconciled | The load's lateness, p99 ms |
|---|---|---|---|---|
| 0a30837, 133199 | | 2.13 s | 73, 152 | 14 |
| 0a30837 with bd0fb5d, 311927 | A ceiling of 60 s | It had been refusing, and reopened in 1.04 s | 64, 68 | 6 |
| 6d3ee3b with 497e214, 859603 | A whole page with each lease | 2.27 s | 105, 258 | 12 |
| 2445300, 123292 | Members dial four times a second | 1.58 s | 124, 251 | 61 |

| Seconds that each step took | First run | Third | Fourth |
|---|---|---|---|
| From the heal until the witness has a majority's answers and all marks | 0.96 | 1.69 | 0.80 |
| Of which, until its leader had dialled another region | 0.90 | 1.00 | 0.24 |
| From then to the slowest denial | 1.17 | 0.58 | 0.78 |

A lease's reply held 16 KB, which is one batch of the flood, so each server took twenty polls in a row. A whole page halved that step, and an unlucky dial hid the gain. The last step includes up to 0.3 s between probes.

**The target of 1.5 times for redemptions is missed**, at 2.0 to 2.5 times. For about 1.5 s after the heal the median redemption takes 100 to 230 ms, while cached commands stay near 10 ms. In that time the shard applies 20,000 marks and
answers each newly denied probe with a committed read. Its leader's two cores were over 70% busy for the whole run. We have no profile of that second.

## `restart-storm` with 300 servers

The cut region had 300 servers on 13 machines of 8 cores, store members of 4 cores, and 11 machines for its load. **All three runs gave wrong answers**, and they began before the first fault.
No server permitted a revoked shell, so no revocation was lifted. But silence counts as a permit, since a device may then run the command.

| Commit, seed | Flags | Good commands denied | Silences where a denial was owed | Last first answer | Cores of all servers | The load's lateness, p99 ms |
|---|---|---|---|---|---|---|
| 832cb22 with 497e214 and 1147128, 36774 | Default | 10,317 of 8.2 million | 2,266 | 36 s | 88 | 30 |
| 9db9953 with 54093ae and 2445300, 176724 | Default | 32,629 of 11.5 million | 2,602 | 36 s | 84 | 47 |
| The same, 133890 | `crowded`, `threads: 1` | 1,893 of 12.1 million | 502 | 20 s | 79 | 32 |

The drill calls the first two unjudged, because load processes ran out of their 20,000 sockets while servers were silent. Later commits that make a start cheaper (3c4e792, 9804dc4) were not run at this size.

**The audit copies collapsed first.** In the first run a fifth of all accounting requests failed with no fault to explain it, from the fourth second on. Two causes fed each other.

- A server started a new group every 20 ms, however many were under way. So 300 of them offered one member up to 15,000 syncs a second, whatever it could do. After 200 ms they turned to the other members, with plain records.
- For each plain batch, a member built the set of all that its 300 growing segments held. Its writer was 90% busy, under the lock that segments need too.

Groups now wait for the one before (2445300), and the set is not built (54093ae). We changed both at once. Unexplained failures of accounting fell from 1.6 million to 13,000, and the writer to a fifth of a core.
More logins then succeeded, so more commands came, and more were denied.

**What is left is the servers' CPU.** Eight servers carry this region on about 8 cores. Three hundred use about 70, and their machines are full. These are the cores of all regions' servers, before the first fault.

| Threads | 18 servers | 310, default | 310, `crowded` |
|---|---|---|---|
| TACACS+ | 9.0 | 26.8 | 23.0 |
| The loop that asks the store | 3.1 | 11.7 | 14.9 |
| Writing and copying audit records | 4.0 | 12.4 | 13.3 |
| Comparing audit holdings | Under 0.2 | 6.2 | 9.0 |
| Compiling | 1.8 | 9.8 | 1.9 |
| The API | 1.2 | 4.0 | 4.1 |

A server with 90 commands a second batches nothing, and we think that its code is never optimized. Comparing holdings grows with the square of the servers: each reads every member's ranges and growing segments twice a second.
Sending a server only its own would be the next step. It would not be enough by itself.

With `crowded`, the examples of silence after each storm came from three or four servers in a row. We take those for the first to open, each with one thread. The lab's devices have a fallback, so they were not [sent on](spreading-devices.md).

We stopped one more run before its load began, to take in the second change.

While the million standing marks were written, in about 30 s, most of the 300 servers had no lease for 10 to 30 s. That is 6 GB through one leader. No load was running yet.

A separate model review: 2445300 raised two limits in `GroupCommitTest` by 250 ms. That is weaker, and follows a deliberate change: behind a slow disk, a crash can lose 250 ms of refusals' records. The limit of 25 ms is now tested again for a disk that answers, and the longer limits are numbers that do not follow the code's constants. bd0fb5d forgives a little more, since any fault during an unsent request's wait now explains it. That is the true span, and it is how a sent request is judged.
