# Ten times the peak, again

## The questions

One machine cannot make 1.2 million requests a second, so these need many.

1. Does `tenfold.json` pass, on how many cores of servers and members, and where does its time go? [The last try](the-most-a-server-carries.md#ten-times-the-peak) took 152 and got no verdict. The aim is 100.
2. At that size, what happens when the busiest region loses power and returns cold?
3. At what rate does one region break, and what gives way?

We expect about 125 cores, since a request costs a sixth less than in 0.6.0 and we use fewer servers. We expect the first trouble in the cold minute, and at the directory, which 20 revocations a second keep busy.

## The set-up

`bench/machines.py` laid it out on virtual EPYC machines, in regions 40, 80 and 150 ms apart. Each server shared eight cores with the load of its devices, since a machine's tunnel cannot carry them. Each member had four cores.
The west's first machine had two servers with half of its devices each. One of those is the server that `tenfold` kills, so its neighbour's load doubles and nothing crosses a tunnel.

The fleet and the million marks were saved beforehand, with only one server in each region, which took 115 and 159 s. So the workloads' `standing_marks` were cut to one for each part. Every run began from a copy of those disks, with new servers.
P13 was not checked: a search for one device took 5 s, and the checker makes 200.

## The first runs: f26ef408, 57 servers and 12 shards

**Neither got a verdict, and both had wrong answers.** No token or code worked twice, and no revoked shell got a permit.

| | `tenfold`, seed 107 | The west loses power, seed 109 |
|---|--:|--:|
| Good requests denied | 56,976 of 85 million | 323,257 of 78 million |
| Owed a denial, and got no answer | 6,177 | 17,002 |
| The load's lateness, at most | 1.5 s | 5.1 s |
| Cores that the hosts withheld, of 612 | 64 | 71 |

### Where the time went

This is `tenfold` from 40 to 90 s, with 640,000 commands, 548,000 records and 30,000 logins a second. The limit is ten times that of [the peak](the-peak-after-the-redesigns.md), or 31 cores.

| Threads | Cores | In the kernel | Waiting for a CPU | Wake-ups a second |
|---|--:|--:|--:|--:|
| Servers: TACACS+ | 67.4 | 39.5 | 148 | 543,000 |
| Servers: the loop | 11.8 | 3.0 | 20 | 88,000 |
| Servers: the API | 10.0 | 2.6 | 21 | 67,000 |
| Servers: audit copies | 5.0 | 1.1 | 7 | 25,000 |
| **Servers, in all** | **107.5** | 50.8 | 224 | 797,000 |
| Members: the loop | 12.0 | 1.8 | 2.4 | 29,000 |
| **Members, in all** | **22.6** | 6.0 | 6.1 | 117,000 |
| The load | 103.4 | 71.9 | 67 | 363,000 |

The servers' machines were 58% busy, had 10% withheld, and were idle for 29%. So the product took **130 cores**, against 152 before and the aim of 100.

| ms from when it was due | p50 | p99 |
|---|--:|--:|
| A command | 1.3 | 496 |
| A record | 14 | 475 |
| A mint | 28 | 1,860 |
| A redemption | 32 | 1,319 |

A shard's leader sets a login's wait. In the east, with 2,200 logins a second for each shard, a redemption took 13 ms at the median. In the west, with 2,700, it took 25 to 45, and the leaders' loops were 60 to 76% busy.

### Why the last ones were last

1. **One server's host withheld 60 to 70% for the whole run**, which starved its tunnel too. That server gave 65,000 of about 75,000 denials that said `overloaded`, `no_lease` or `no_store`, some of which were owed anyway, and its load had nearly all the time-outs. It never passed its devices on. The second run had another such host, whose server gave 175,000.
2. **Two shards' leaders lost 35 to 55% to their hosts for 20 s.** In those seconds all 26 servers of the west denied commands and probes as `no_store`: about 9,000, of which at most 5,026 were good. We infer the cause from the times, and from one leader's loop, which ran for all the time that it was given. Neither handed over, though that one had two idle followers on good hosts. Only their Raft threads were watched, and those still answered in time. That breaks P12.
   It began in the same seconds as the planned kill of another leader, which we first blamed. That leader had a successor within 0.1 s.
3. **The west took 30 s to come back.** Its first shard had a leader 17 s after the launch, most of that spent on a snapshot and a log in cold code. Servers then waited 5 s more for leases, and denied 165,000 good commands as `no_lease` in all. From 30 s on, 94 to 96% of its sessions completed; the starved server held the rest.
   Meanwhile the other regions' devices completed 97.3 to 97.7% of their sessions. The missing ones were those whose clients were in the west, which are 2.5%.

### What we got wrong

- **Replacing machines beforehand gained nothing.** We measured what each host withheld, replaced three, and measured again a few minutes later. Other machines were now the worst. In any run about one machine in twenty loses over half for a minute or more, so only slack helps.
- One run was lost, with 45 core-hours, because a copy of the kit to every machine made the load miss its start.
- The directory gave no trouble.

These runs took 260 core-hours.
