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
