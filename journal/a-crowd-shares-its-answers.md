# A crowd shares its answers

## The problem

In [the storm of 1,000 servers](storms-of-300-and-1000-servers.md#1000-servers-the-storm), the witness's leader fell behind and 96,501 good requests were denied. Its loop spent 31% of its time on pages of busy lines, up to 26% on listing all servers, and up to 19% on encoding replies.
With 300 servers that loop was already 92 to 97% busy in a storm, against 40% before it.

## The changes

| Change | What keeps it right |
|---|---|
| A crowded server reads one page of lines. It read sixteen, since the warm-up's copy of `Core` did not know of the crowd | |
| The leader gives the same encoded page to all who ask within 500 ms | A new index makes a new page. The server dates its question 500 ms earlier, so no login outlives its end. Earlier releases do not, so this waits for level 7 |
| It reuses its report for 1 ms for each ten servers | A new index, lock or leader makes a new one, since a token for an unknown shard is refused by the report's index. Under ten servers nothing is reused |

`CrowdStartTest` fails without each of the three, and without the page's index or its earlier date.

| Also weighed | Why not |
|---|---|
| Reuse the report for a fixed second | `status` would lag in every small cluster, for no gain there |
| Tell each server only its own place, and the votes on keys | It would also spare the leader 100 KB of TLS for each question at 1,000 servers. But it needs two new requests, with the old ones kept for level 6 |

## The question for many machines

Does `restart-storm.json` now pass at the peak with 300 servers of half a core? How much of the leader's loop does a start still take, and so what would 1,000 meet? Does an import then cost any of them its lease?
One machine cannot say, since there the servers starve long before the leader does.

## The answers

**The leader is no longer full, and the drill failed all the same.** Hosts withheld half or more of three machines' CPU, and nearly every time-out and refusal was at one of them. But eight were at a server that opened cold.

This is one run, of bc155c99 with seed 61501, on the 56 machines of [the earlier layout](storms-of-300-and-1000-servers.md#300-servers-that-warm-up). It took 45 core-hours. We added 40 s to the workload's end, with an import of 45,000 devices.

### The leader's loop

| Percent of one CPU, over 4 s | Before the cut | Between the storms | First storm, at most | Second storm, at most |
|---|--:|--:|--:|--:|
| dbbcd88d | 38 to 45 | 37 to 42 | 92 | 97 |
| Now, while it is profiled | 48 to 53 | 50 to 55 | 56 | 60 |

Its busiest second in a storm was 64%. Of 838 samples in the storms, 5% were in pages of lines, 3% in the report, 1% in encoding those two, and 3% in polls. The rest were logins, records and reads of lines, as at any time.
We measured the three changes only together. Servers read 874 lines on average, against 2,280, and 4 of 600 starts got none.

**What 1,000 would meet, by estimate.** In a cut they had cost the loop 15 points more than 300 do, which makes 67% here. A storm adds 12 at worst. Of those, 5 are the shared answers, which do not grow, and the other 7 would become 23. So the worst second would be at about 95%, where it used to be full for 30 s. That is too near to promise a pass, and we could not afford the run.
The next things to take off that loop are the warm-up's 20 logins for each server, and the witness's own devices. The thread that carries its messages is as busy as the loop.

### Where the time goes

| Seconds from the kill | Servers | First | Half | 90% | Last |
|---|--:|--:|--:|--:|--:|
| The limit: 300 bare JVMs of 0.25 s on 152 CPUs | | | | | 0.5 |
| **First storm: open** | 300 | 2.8 | 9.2 | 13.4 | 33.6 |
| It has read its snapshots | 300 | 1.2 | 4.2 | 7.5 | 10.9 |
| **Second storm: open** | 300 | 3.1 | 9.7 | 13.5 | 30.3 |
| It has read its snapshots | 300 | 1.0 | 4.2 | 7.3 | 11.5 |

| Up to the 90% of the first storm, in percent | User | Kernel | Disk | Withheld | Idle | Bytes |
|---|--:|--:|--:|--:|--:|---|
| The servers' machines | 62 | 22 | 0 | 7 | 8 | 305 MB received |
| The witness's leader | 15 | 23 | 1 | 0 | 61 | 110 MB sent |
| Its followers | 12 | 12 | 4 | 20 | 51 | 29 MB sent |
| The load's machines | 18 | 40 | 0 | 2 | 40 | |

**Servers open no sooner, and their own CPUs stand in the way.** Their machines were 8% idle, against 18% when they also waited for the leader. By the 90% they had worked 5.7 CPU-seconds for each server, against 4.5 before. We put that down to slower processors, since the leader's steady load rose by as much, but did not weigh them.
The last ones were on a slower machine: its host withheld 57%, and it had 16 and 15 of the last 30. Without it the last opened after 17.4 and 15.7 s.
Before the storms the 300 used 45 cores, with 12% withheld. A command took 16 ms at the median and 2.1 s at p99, counted from when it was due.

### What failed

No revoked shell was permitted. Marks held within 1.9 s, and 1.7 s after the heal. No shard changed its leader, and all 166,172 records that the check sought were there.
But 19 of 15.5 million good requests were denied, 97 of 4.1 million owed denials got no answer, and 92 more good commands had no permit within 2 s.

| Where | Withheld | Commands and probes that timed out | Denied as `overloaded` | What happened |
|---|--:|--:|--:|---|
| A central server | 61% | 770 | 0 | Its machine dropped 544 packets and resent 116,000. The server logged nothing, and did not close its port |
| One machine of 16 western servers | 57% | 105 | 75 | Its servers had a fifth of a CPU each. They logged all 28 lost leases of the run |
| `west-server-163` | 7% | 5 | 3 | **The product's.** Its machine was full, so its warm-up ran out of time after 160 of 200 sessions. It then held requests for 3 s |
| From one load machine | 50% | 1 | 0 | Also some logins and records. See below |

Away from the two starved machines, 190 commands and probes were answered after more than 2 s, 157 of them on the cold server's machine.
The checker also counts 141 sign-ins that were refused as `overloaded`. Its examples are all from 30 s before the run, when the load's fifteen parts signed in at once.

**Our mistake:** we skipped `weigh` to save money. The crowd's bad machine had half of its CPU withheld from the first second, and could have been replaced.

### The RADIUS time-outs

The earlier run failed on three. The load sends a datagram once, and then tries the next server, so one lost packet is a time-out. All three were sent in two half-seconds in which one load machine had 68 and 60% withheld and sent half its usual bytes. Of 4,692 half-seconds on the load's machines, those two had the second and third least traffic. No server's kernel dropped a datagram, and the two servers answered the other machines.

This time we counted drops. Away from the storms and the two starved machines, five logins and records timed out, between 107 and 112 s, at four servers in three regions. All came from one load machine. **Its tunnel dropped 12,841 outgoing packets from 106 to 119 s**, while its host withheld half. No other load machine dropped one.
So the packets are lost in the test's network. That is shown for these five, and inferred for the earlier three. We left the load and the checker as they are.

### The import

It was saved in 20 s, and the followers sent it in 5.5 s, at 0.6 GB a second. **No server lost its lease, and no request failed or took 2 s**, with 8% of the servers' CPU withheld. The leader's loop stayed at 50%.
We have no such run of 300 servers from before [the polls went on](polls-during-a-fetch.md), so this does not prove that they were the cause with 1,000.
