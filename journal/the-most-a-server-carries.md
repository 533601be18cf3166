# The most that a server carries, and ten times the peak again

## On one machine

These runs are of ab7a5eb9 on a 32-CPU virtual machine. The server had nine CPUs, and the shard's members six. An idle lab took about half a CPU beside all but the last run.

```sh
bench/failover.py --rate 1000 3000 4000 5000 6000 7000 --trials 1 --fault killed --load=-E
```

| Logins a second: offered, carried | Commands a second | p99 ms before the kill: command, redemption | Election, ms | Longest login after the kill, ms | Commands over 2 s |
|---|---|---|---|---|---|
| 1,000, 989 | 16,528 | 4.5, 13 | 99 | 152 | None |
| 3,000, 2,992 | 50,230 | 41, 77 | 109 | 332 | None |
| 4,000, 3,365 | 55,602 | 880, 907 | 157 | 1,866 | None |
| 5,000, 3,634 | 56,770 | 1,703, 1,726 | 115 | 2,997 | 89,792 |
| 6,000, 3,947 | 60,710 | 2,575, 2,561 | 104 | 4,147 | 194,580 |

No answer was wrong. Each step starts empty and lasts 15 s, so commands reach only five sixths of a steady state's. At 7,000 the script failed, because no login that was due after the kill had been answered. It now allows for that.

Cached commands waited as long as logins did, and they never reach the shard. So the device path fills first, and this does not find the shard's own limit under whole sessions.
Past 4,000 most of each wait was the load's lateness. It holds requests back when it has too many open, and we did not check whether its own CPUs were full.

| Devices, at the peak | Cores: server, members | GB | A cached command, p50 and p99 ms | A redemption | CPUs withheld |
|---|---|---|---|---|---|
| 450,000 | 7.59, 2.30 | 5.3 | 1.8, 60 | 13, 99 | 0.57 |
| 45,000 | 7.62, 2.28 | 2.2 | 1.1, 52 | 9.2, 89 | 0.34 |

That is one run each of `bench/peak.py --devices N --mix all --warmup 14 --seconds 10 --load='-E -H0.05'`. The CPU does not grow with the fleet. The waits differ by less than runs do, so one pair cannot rule out a small rise. Ten million logins were not tried.

## The question that this leaves

One machine ends at 1.1 to 1.3 times the peak, and `tenfold` needs about 300 busy cores with its load. So only more machines can answer this:

**At 30,000 logins a second, with the 15 shards that the sizing table advises, is any good command denied when a leader and a server are killed? And do cores and waits grow faster than the load, when dozens of servers share each shard and each witness?**

The last such run had 12 shards and denied 44. Since then a login takes fewer commits and a leader is replaced sooner, but neither has been seen at that size.

The smallest cluster that we expect to carry it has 672 cores. Servers and their load took 300 last time, before the tunnels' share, and these machines are full at four fifths, so they get 504. The west's are 40 machines of 6 cores,
because a killed server's devices must fit through one tunnel. The other regions have 20 and 13 of 8. Store members have 4 cores in the west and 3 elsewhere, and directory members 4.

## Ten times the peak

This is one run of `tenfold` whole, with seed 107, the product code of e7b17b32 and default flags. The regions were 40, 80 and 150 ms apart. We killed the leader of the west's witness at 90 s, and `west-server-1` at 115 s.
**The verdict is `unjudged`, which is no pass**: a load process ran up to 9.8 s late. The run was not repeated, and the audit log was not searched.

| | 0.3.0 | Now |
|---|---|---|
| Servers, shards | 90, 12 | 73, 15 |
| Authorizations a second | 647,433 | 644,969 |
| Cores before the faults: servers, stores, load | 158.7, 29.8, 141.1 | 122.1, 30.2, 130.1 |
| Good commands denied | 44 of 87.6 million | None of 86.5 million |
| Commands that were owed a denial and got silence | Not reported | **40** of 12.3 million. Nine were of revoked shells |
| Good commands with no permit within 2 s (P14) | Not reported | **2,542** |
| Mints from another region held up for over 2 s (P12) | Not reported | **16** |
| Authorize, p50 and p99 ms | 1.0, 96 | 1.3, 1,982. From the send, 0.38 and 141 |
| Redeem, p50 and p99 ms | 30, 410 | 24, 383 |

Also, 4,278 tries of mints failed with no fault to explain them, and the slowest denial came 3.2 s after its mark.

**The cluster was too small for what its hosts gave it.** We had counted on whole cores. From 40 to 80 s the hosts withheld 81 of the servers' 504, and 19 of the stores' 156. The median server's machine was 75% busy or withheld, and the worst 95%.
Some commands were seconds late long before any fault.

- **The leader's kill** had a successor in 0.18 s, and no mint was held up in the next six seconds. The report's three examples of P12 came 17 s later, all at `east-server-2`, which was losing 3.2 of its 8 cores.
- **The server's kill** sent its devices to `west-server-2`, through two tunnels. That machine was losing 3.0 of its 6 cores, and had 0.35 idle. Nearly all of the report's examples of silence are there, from 118 s to the end.
  They went on after the killed server was launched again at 125 s. It took 7.9 s to answer, and one probe of a revoked shell timed out there at 138 s. We did not find whether the requests were lost in a tunnel or waited in the server.
- **Before the run**, 73 writers saved the million marks at once, and 71 of the 73 servers lost their leases: `east-server-1` for 5 s, and `west-server-2` for 19. The directory's members logged writes of 0.2 to 0.8 s.
  No command was being sent, so the checker saw only four refused sign-ins. Under traffic, good commands would have been denied. This is not fixed.

So the question is half answered. A shard of about 1,900 logins a second changed its leader with no denial, and servers and stores took 152 cores against the target's 100. The waits at this size are still not known.
Next time, read what each host withholds before the run and replace the worst machines. Give the killed server's neighbour room for two servers' traffic.

| Threads, from 40 to 80 s | Cores | In the kernel |
|---|---|---|
| Servers: TACACS+ | 77.2 | 47.2 |
| Servers: the loop | 14.8 | 4.9 |
| Servers: the API, and passwords | 12.5 | 4.0 |
| Servers: writing and copying audit records | 10.9 | 5.2 |
| Stores: the loop. The busiest took 0.65 | 13.0 | 2.3 |

A server held 1.7 GB on average and at most 2.6. A store member held 1.5, and at most 2.2. At the end the clocks measured within 21 ms of one.
