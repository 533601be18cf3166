# Ten times the peak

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
