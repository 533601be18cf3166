# The storms on separate machines

## Set-up

Three sites, with round trips of 40, 80 and 150 ms. Each store member had a 2-core machine. Ten
servers shared seven 8-core machines, and six more made the load, about 3 ms away. Traffic went through
tunnels that use the machines' own cores. The drills ran at half scale: 1,500 sessions and 32,000
authorizations a second. A power cut drops unsynced writes and closes no connection. The code was
1bcfab8 for the first run and eff814b for the rest.

| Workload, seed | Faults | Wrong permits, reuse or lost marks | Slowest denial: connected, healed | Verdict |
|---|---|---|---|---|
| `heal-flood`, 550871 | A 135 s partition; the whole cut region lost power inside it | 0 | 0.31 s, 2.44 s | Failed: A |
| `restart-storm`, 918254 | A million marks; a 115 s partition; two storms of six servers, one with the directory member down | 0 | 0.32 s, 0.65 s | Failed: B |
| `member-faults`, 330917 | Wipes and rollbacks of leaders and followers; a directory member's power cut during another region's partition; a replaced machine, which caught up in 5 s | 0 | 0.77 s, 1.31 s | Passed |
| `retransmit-storm`, 771203 | A leader killed and paused; power cuts of a server machine and of a whole region | 0 | 1.51 s | Failed: A and C |

An earlier try at the last one gave no verdict, because one load process stopped while preparing
(fixed in eff814b).

## A: resets that the checker cannot explain

After a power cut, 740 requests in one run and 156 in the other got a reset within a round trip. The
examples that we read were all at servers that had lost power, and nearly all opened a session. We
read them as kept connections that nobody had closed. The checker knows only kills, which close
connections, so it counted them against P7 and P10. We have not proved that reading and have not
changed the checker. It needs a kind of fault for a power cut, which excuses one reset for each device
and server.

## B: the first server to reopen is swamped

Open. 115 of 6.1 million commands were denied for want of an answer about their line. The example that
we read came 0.6 s after the second storm, at the server that opened first. Every device of the region
fails over to that one, with a cold JVM and an empty line cache, so each command is a read through its
one loop, and some waited past 1.5 s. That cause is inferred from the timing. The rolling-restart test
once showed a similar denial on a starved machine ([rotation](rotation.md)).

It errs toward denial, but it is a wrong denial. Things to try: reading many lines in one request, and
warming that path before the ports open.

## C: our own mistake, and the floor at work

We had copied the replaced machine's `config.yaml` without syncing it, and the power cut emptied it.
That store member did not start. Its two peers had lost their promise records with the power, so they
waited for it, as they must, and the region refused until the run ended. The run must be repeated.
Those two members logged nothing about why they waited, and `status` is the only place that says.
