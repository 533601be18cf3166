# What level 6's fixes cost on the main path

We ran `latchkey drill bench/mixed-peak.json --scale 0.1 --wan-rtt 80ms --seed 77410` on eight CPUs of a 32-CPU virtual machine, alternating the builds three times. Three overload drills ran on the other CPUs. All six runs passed.
The host withheld CPU from the first pair, and most from 0.5.0.

| | 0.5.0 (f72c6623) | dab83809 |
|---|---|---|
| Servers' CPU-seconds | 275, 296, 296 | 297, 306, 304 |
| Store members' CPU-seconds | 301, 312, 320 | 313, 316, 315 |
| A command's median from its send, ms | 1.27, 0.64, 0.77 | 1.25, 0.74, 0.84 |
| A redemption's median, ms | 13.6, 8.2, 9.3 | 12.2, 8.8, 9.7 |

So servers take about 3% more CPU. On the quiet host, two servers on one full CPU carried 177 to 201 sessions a second, where 0.5.0 carried 191 to 230. We did not find which change costs that.

## At the full peak

We then alternated the builds three times on a 32-CPU machine that ran nothing else, with the load of `bench/peak.json`, `--wan-rtt 80ms` and seed 77411.
Its host withheld much of the CPU from the first two pairs, and **both builds failed those**. No run's report that we kept shows a wrong permit or a wrong denial, but only the end of the first run's was kept.

| Pair | Seconds that the CPUs waited for the host | Mints refused with no fault: 0.5.0, and 038c5c62 | Servers' CPU-seconds |
|---|---|---|---|
| 1 | 951 and 786 | About 152,000 and 153,000. 0.5.0 also had 251 commands over 2 s | Not kept, and 959 |
| 2 | 731 and 417 | About 111,000 and 74,000 | 901 and 982 |
| 3 | 16 and 4 | None. Both passed | 1,051 and 1,180 |

Only the third pair compares, and it is one pair. Servers took 12% more CPU, and store members 2%. A command's median from its send was 1.77 and 0.95 ms, and a redemption's 11.2 and 8.6.
In a profile at a thirtieth of the peak, masking secrets took 4.5% of a server's time, and the new rule for unknown words a third of that.
