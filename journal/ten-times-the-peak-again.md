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

## The first runs: the product of efb3beb7, 57 servers and 12 shards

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

## The second runs: the product of dbbcd88d, 77 servers and 16 shards

Between the runs, [a leader](a-leader-that-cannot-keep-up.md) came to put changes and barriers ahead of mints, to hand over when its loop is starved, and to take large snapshots more often. A server's device threads came to follow its load.
We also added 20 machines of servers and four shards, for slack. So the gains below are of both, and **we cannot say what each gave by itself**. The hosts were worse.

**Neither run passed.** Again no token or code worked twice, and no revoked shell got a permit.

| | `tenfold`, seed 207 | The west loses power, seed 208 |
|---|--:|--:|
| Verdict | None: the load ran up to 2.9 s late | Failed |
| Good requests denied | 5,107 of 87 million | 5,419 of 81 million |
| Owed a denial, and got no answer | 70 | 1,583 |
| Cores that the hosts withheld, of 814 | 119 | 137 |

| `tenfold`, 40 to 90 s | Cores | In the first run |
|---|--:|--:|
| Servers: TACACS+ | 66.3 | 67.4 |
| Servers: the loop | 16.7 | 11.8 |
| Servers: the API | 11.7 | 10.0 |
| Servers: audit copies | 5.8 | 5.0 |
| Members: the loop, and the thread of servers' links | 15.4 | 12.0 |
| Members: packing audit files | 4.1 | Put off |
| **In all** | **153** | 130 |

| ms from when it was due | p50 | p99 |
|---|--:|--:|
| A command | 0.73 | 395 |
| A record | 12.5 | 481 |
| A mint | 16.5 | 717 |
| A redemption | 16.5 | 516 |

- **Every doubtful denial of `tenfold` but two came from two servers**, in the seconds when their hosts withheld 50 to 64%. The two kills caused none. No shard held its region up, so the first run's second fault is gone, though no leader had to hand over for a full loop.
- One witness lost its majority for 0.7 s with no fault, and its 25 servers their leases. They denied nothing.
- **After the loss of power**, every shard had a leader 8 to 11 s after the launch, against 14 to 17. Servers had leases at 12 s, against 23. From 25 s on the west completed 99.8 to 99.9% of its sessions, with its usual median waits, so **the aim of 30 s is met**.
  The other regions gave no doubtful denial and no silence. They completed 97.4% of their devices' sessions, and the missing ones had clients in the west, which are 2.5%.
- That run failed on the way back. 30,534 good commands timed out, 4,709 were denied as `overloaded`, and 1,583 owed denials got no answer. Nearly all doubtful answers were to requests that fell due during the loss or in the ten seconds after the ports opened, so cold servers met a backlog. We did not trace the time-outs further.

## One region until it breaks

`tenfold-ramp.json`, seed 210, raised the east alone from 6,600 logins a second to 18,500 in 90 s, on its 17 servers and four shards. It got no verdict, since the load of five machines ran up to 17 s late.

| Logins a second | Sessions completed | A command's p50, ms | A redemption's | Cores of servers, members | For each 3,000 logins | The busiest leader's loop |
|--:|--:|--:|--:|--:|--:|--:|
| 6,600 | 99.6% | 0.4 | 14 | 26.6, 8.8 | 16.1 | 0.40 |
| 9,900 | 99.9% | 0.9 | 30 | 28.3, 8.1 | 11.0 | 0.42 |
| 12,500 | 99.6% | 2.0 | 26 | 32.6, 8.9 | 10.0 | 0.49 |
| 15,200 | 97.2% | 7.6 | 31 | 35.5, 10.9 | 9.2 | 0.55 |
| 17,200 | 96.3% | 21 | 66 | 35.3, 10.6 | 8.0 | 0.56 |

The first row is the cold half minute, with its compiling.

- **It began to give way at 13,000 logins a second**, where 1% of the sessions failed. What gave way was the CPU of the servers' machines on the worst hosts, which lost 40 to 60% and gave the load more than the server. No shard was near its limit at 4,500 logins a second.
- **P14 did not hold on those machines.** Of 25.5 million good commands, 610 were denied, 65 timed out and 7,294 had their permit after 2 s. Four in five of the doubtful denials came from one server. Thirteen of the 17 gave none.
- So this found the limit of the machines that we shared with the load, and not yet the product's. A load that costs more than its server cannot show more.

## What stands in the way

- **100 cores need full servers, and a pass needs empty ones.** A request costs half as much on a server with 1,000 logins a second as on one with 400, since fewer wake-ups and syncs carry it. At the ramp's top, ten times the peak would take about 80 cores. But a machine that full fails when its host takes half of it, and one in twenty did.
- A server that loses half of its machine and its lease denies its devices' commands, while its neighbours are well. Closing its port would let a device with a fallback run them all. That is known issue 25.
- A pass needs machines that keep their cores, or a network that can carry the load from other machines.

These three runs took 245 core-hours.

## A run that can be judged

**The question.** No run of `tenfold` has had a verdict, and none has searched the audit log. With enough slack that the load stays on time, does the checker pass it, P13 included?

We had 70 core-hours. The last layout had 814 cores, and a run holds its machines for about seven minutes, so it would cost over 110 with the staging. It would also go unjudged again.
Its worst hosts gave a machine 2.8 cores, where a server and its load wanted 3.3 and more for 390 logins a second. So each machine now gets 300, and **four times the peak** is the most that fits: 424 cores, for about 63 core-hours.
