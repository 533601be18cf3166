# Ten times the peak

The first sections are of 0.1.0, in one region. [The last](#in-all-three-regions) is of 0.3.0, in all three and with the workload's faults. [A later run](the-most-a-server-carries.md#ten-times-the-peak) had 15 shards.

One region carried 631,000 authorizations and 30,000 logins a second with no wrong answer in 53 million, no time-out, and
more load for each core than at the peak. **The waits at that size are not known**, because the load fell seconds behind.

## Keeping device traffic off the network

The [machines' tunnels](separate-machines.md) cost about a core at each end for 15,000 connections a second, so ten times the peak
would have needed about 900 cores. We could get 444. So each load process shares a machine with a server, and its devices start
with that one (6dc4900). Only store traffic, resends and probes cross the network.

That needs one server a machine, so all traffic goes to one region, with the directory's other members 40 and 150 ms away. The
run at ten times is `tenfold` in that form, cut to 90 s. It keeps the kill of a store leader. It drops the kill of a server,
whose devices would have filled a tunnel.

## Figures

One run each, at 4968612, with the default flags. Servers had 8-core machines and stores 4-core ones, about 2 ms away
(5 ms at p99, and 15 at ten times). All passed.

| Scale, seed | Servers, shards | Authorizations a second | Cores: servers, stores | For each core | Authorize p50, p99 ms | Redeem p50, p99 ms | Load's lateness p99 ms |
|---|---|---|---|---|---|---|---|
| 1, 382494 | 4, 1 | 64,092 | 9.4, 1.6 | 5,830 | 1.1, 118 | 7.1, 29 | 283 |
| 1, 735432 | 6, 1 | 64,021 | 10.5, 1.6 | 5,290 | 0.5, 12 | 5.9, 21 | 23 |
| 3, 578731 | 18, 3 | 192,663 | 31.7, 5.3 | 5,210 | 0.5, 19 | 9.5, 39 | 75 |
| 10, 140061 | 40, 10 | 631,071 | 81.2, 14.7 | 6,580 | 4.0, 3,097 | 26, 340 | 5,472 |

```mermaid
xychart-beta
  title "Cores of servers and stores"
  x-axis "Times the peak" [1, 3, 10]
  y-axis 0 --> 100
  bar [12.1, 37.0, 95.9]
```

Ten times gains from busier servers, so compare it with the first row, whose machines had nearly the same load: 113%.

The load costs more than the servers that it drives: 99 cores at ten times, where the shared machines were 75 to 90% busy. Counted
from the send instead of the due time, the p99 to authorize was 7 ms, 6 to 10 ms, and 55 to 157 ms in the last three rows. So the
targets of 2 and 5 ms are missed even without the lateness. No thread of the product was near full: the busiest, a store
leader's loop, used 0.57 of a core.

While the million marks were being written for the last run, two shards changed leader with no fault. We did not find out why.

## Two more shapes

| Shape, seed | Layout | Result |
|---|---|---|
| From idle to 4,500 sessions a second, one job sending half; 659065 | 9 just-started servers beside their load, 2 shards, 20 s | No time-out. From the send, the others' p99 was 4.3 ms to authorize, 41 to redeem and 72 to mint. After the first 4 s all were under 20 ms |
| The peak, with every device spreading its requests; 405550 | 24 servers, 1 shard, load across the network, 60 s of warm-up | It holds, on 20.5 and 1.8 cores. Authorizing took 6.7 ms, and 25 at p99, with up to three round trips of 2 ms in that. The load was 2 ms late |

## In all three regions

A load process can now play one region's devices (66dc0ef), so each can sit beside a server in any region. These runs are `tenfold` whole, with its kills of a shard's leader and of a server, and default flags.
Each server shared a 6-core machine with its load, and had about 12,000 exchanges a second, which a tunnel can still carry when the server is killed. Store members had 3 or 4 cores.
The rest of the set-up is that of [the storms](the-storms-at-full-size.md#set-up). Each row is one run.

| Times the peak; commit, seed | Servers, shards | Verdict | Authorizations a second | Cores: servers, stores, load | Authorize p50, p99 ms | Redeem p50, p99 ms | The load's lateness, p99 ms | Round trip in a region, p99 ms |
|---|---|---|---|---|---|---|---|---|
| 1; 9db9953 with 54093ae and 2445300, 300216 | 9, 3 | Passed | 64,792 | 15.8, 5.2, 14.8 | 0.6, 21 | 12, 43 | 6.5 | 7.4 |
| 3; bc1c2db with 54093ae, 496055 | 27, 4 | Passed | 194,940 | 46.8, 9.4, 44.0 | 0.7, 30 | 19, 129 | 11 | 8.8 |
| 10; as the first, 235653 | 90, 12 | **Failed** | 647,433 | 158.7, 29.8, 141.1 | 1.0, 96 | 30, 410 | 76 | 6 to 29, on the machines that we read |

```mermaid
xychart-beta
  title "Cores of servers and stores"
  x-axis "Times the peak" [1, 3, 10]
  y-axis 0 --> 200
  bar [21.0, 56.2, 188.5]
```

```mermaid
xychart-beta
  title "p99 in ms: to redeem (bars), to authorize (line)"
  x-axis "Times the peak" [1, 3, 10]
  y-axis 0 --> 450
  bar [43, 129, 410]
  line [21, 30, 96]
```

**At ten times, 44 good commands of 87.6 million were denied.** Forty were one round of probes. All were sent within 0.2 s, in the warm-up, when one shard's leader fell silent with no fault.
We do not know why it did. Its successor was elected within 0.6 s, but answered the oldest requests only 1.2 s later, which is past the 1.75 s that a command waits. That shard had 2,700 logins a second, and its successor had never led.
The same 2 s account for the examples of the run's 222 unexplained failures. The two kills, and one more change of leader with no fault, denied nothing. The run was not repeated.

Cost grows in step with the load, and waits grow faster. **The targets of 70 cores, 3 ms and 10 ms are all missed**, by more than the network's round trips. The servers' machines were 51 to 86% busy, with the load ahead of the server in priority,
so some of each wait is for a CPU. These are the cores at ten times, before the first fault.

| Threads | User | Kernel | The busiest one |
|---|---|---|---|
| Servers: TACACS+ | 34.5 | 47.6 | 0.19 |
| Servers: the loop that asks the store | 19.0 | 6.2 | 0.33 |
| Servers: writing, copying and compressing audit records | 19.0 | 10.0 | 0.18 |
| Servers: the API, and passwords | 9.0 | 4.6 | 0.07 |
| Servers: marking garbage | 6.8 | 0.4 | 0.07 |
| Stores: the loop | 11.6 | 1.8 | 0.73 |
| Stores: Raft, and audit copies | 3.9 | 5.8 | 0.18 |

The kernel's share of the TACACS+ threads alone is two thirds of the 70 cores. The older runs took half as many cores. They had fewer and busier servers, one copy of the audit log and other machines, and we did not separate those causes.
