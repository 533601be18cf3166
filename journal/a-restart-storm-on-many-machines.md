# A restart storm on many machines

## The question

Does `restart-storm.json` pass at the peak with 300 servers of half a core, and where does its time go? One machine cannot answer that, since it gives each server a tenth of a core. In 0.6.0 half of them opened after 7 s and the last after 16, and the drill failed. The aim is 2 s and 5 s.

We expect two waves of starts of about a second each. We also expect servers without snapshots to be last, since 150 of them fetch 3.3 GB from two members.

## The answer

**It fails, and the servers open no sooner than in 0.6.0.** Half opened after 8 s and the last after 20. No revoked shell got a permit, but 1,201 requests that were owed a denial got no answer, and 7 good probes were denied.

The build was b4bae04a, with seed 61095. The 300 servers had 19 machines of 8 cores, each member and each other server a machine of its own, and the load 14 machines of 4 cores. Regions were 40, 60 and 80 ms apart.
All traffic went through tunnels in user space. **The hosts withheld 10% of the servers' CPU in the storms, and 24% before them**, with up to half on single machines. So the comparison with 0.6.0, whose run lost 7%, is rough. P13 was not checked.

## Where the time goes

Seconds from the kill until a server's ports are open.

| | Servers | First | Half | 90% | Last |
|---|--:|--:|--:|--:|--:|
| The limit: 300 bare JVMs of 0.15 CPU-seconds on 152 cores | | | | | 0.3 |
| The limit for the bytes that were fetched, at the 1 GB a second that two members reached | | | | | 7 to 8 |
| **First storm** | 300 | 2.3 | 8.2 | 13.6 | 19.4 |
| It has had its turn, and read any snapshots | 300 | 0.7 | 3.1 | 7.0 | 10.9 |
| From then until it opens, with a recent snapshot | 98 | 0.5 | 1.3 | 3.1 | 5.5 |
| The same with none | 185 | 1.6 | 6.2 | 8.7 | 11.9 |
| **Second storm** | 300 | 2.1 | 8.0 | 13.1 | 19.7 |
| With a recent snapshot, from reading it | 75 | 0.5 | 1.6 | 5.6 | 8.7 |
| With none | 218 | 1.5 | 5.5 | 8.1 | 13.1 |
| *0.6.0* | 300 | *2.5* | *7.2* | *11.5* | *16.4* |

Up to the 90% of the first storm, in percent:

| Machines | User | Kernel | Disk | Withheld | Idle | Bytes |
|---|--:|--:|--:|--:|--:|---|
| The servers' | 59 | 20 | 0 | 10 | 11 | 7.0 GB received |
| One follower of the witness | 25 | 35 | 4 | 8 | 29 | 3.9 GB sent |
| The other | 18 | 24 | 4 | 35 | 19 | 2.8 GB sent |
| Its leader | 22 | 27 | 2 | 6 | 43 | 0.3 GB sent |

- **Most servers fetched a whole view of 32 MB, from two members.** Each member sent at most 0.5 to 0.6 GB a second. Our guess of the cause was right, and of the size too low by half.
- **More servers lacked a snapshot than the drill deletes**: 185 for 100, and 218 for 150. A crowded machine writes one base at a time, and a server that finds the turn taken tries again only 30 s later. So a minute after a million marks many had no base yet, and a replayed folder was empty.
- **A server holds its turn while it waits for those bytes**, so one with a good snapshot waited 3 s for a turn that it then needed for 1.3.
- The servers' machines were nearly full too. The peak alone took 44% of them, with the tunnels, and the rest is about 2.4 CPU-seconds for each start. So quicker bytes alone would not give 2 s.
- The twelve last servers of the first storm all fetched a whole view or had an old one. Eight were on two machines, whose hosts withheld over a fifth when we looked, in the second storm.

## What failed

| | Cases | What the examples show |
|---|--:|---|
| A denial was owed, and the port was closed | 399 | Every example is one server, from 72 to 80 s. Its log shows that it opened only at 81. We think that the checker took a late answer of the killed process for its first. [It did](storms-of-300-and-1000-servers.md#the-399-closed-ports-of-the-earlier-run) |
| A denial was owed, and the request timed out | 802 | Some are at cold servers, 10 to 20 s into the second storm, on two machines that lost 21% and 26% to their hosts. Others are after 180 s, in all three regions, when one load machine lost 65% and several servers' machines half. **Not traced further** |
| A good probe was denied as `overloaded` | 7 | On one of those two machines, in the second storm |
| A good command had no permit within 2 s | 359 | The same servers, and the one above |

Marks held within 1.4 s, and 1.5 s after the heal. No leader changed. A command's wait was 26 ms at the median and 2.1 s at p99, which says more about the tunnels than about the product.
Before the storms, the 300 servers used 52 cores for the west's share of the peak, against an aim of 16.

## An earlier run, with two mistakes of ours

Its cut came 15 s late, and our script's replay left every folder empty, so that no server had a snapshot in the second storm. We ran again for those reasons. It failed too: 54 owed denials timed out, and 23 good requests were denied as `overloaded`. Half opened after 8.1 and 9.4 s, and the last after 19.7 and 20.0.
In its set-up, the 45,000 devices and the million marks cost none of the 300 idle servers a lease, where 0.6.0's import cost all of them theirs. The marks took 214 s, no less than before. In the second run's set-up about 290 tries to save them were refused as `overloaded` or had an unknown outcome.

Both runs together took 114 core-hours.

## What would help, in order

1. **Fetch a whole view from a neighbour.** Servers on one machine could read each other's bases, which one keyring seals and which count only under a lease. That removes nearly all of the 7 GB.
2. Write a missing base as soon as the machine's turn is free.
3. Give the turn up while waiting for pages.
4. Run again on machines that keep their CPUs, before tracing the time-outs.
