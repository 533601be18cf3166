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
