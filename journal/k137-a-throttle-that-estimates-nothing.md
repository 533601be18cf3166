# K137: a throttle that estimates nothing

**This is open.** The law below has been tried only in `LoadModel`, and is not in the product.

## The problem

Model testers' runs of the storms refused thousands of good mints. The throttle takes what it admitted while late for its capacity, so a stall or cold code becomes a limit that lasts.

## A rate that follows the backlog alone

A window of mints in flight was proposed. We doubt it, by reasoning alone: a mint takes about 5 ms whatever the device threads' backlog, so a window of one still admits 200 a second. That is more than the servers of `bench/overload.json` carry.
So we tried a rate. Nothing is limited below 250 ms. At some backlog only the least rate is left, and the rate doubles for each step below that. A sender with over a third of the demand counts the backlog as 400 ms longer.
That deletes `Capacity`, `UsualRate`, `Takeover`, borrowing, the grace and the slow start.

Each row is one run of the model, with seed 23. The floods are twice and five times the capacity, with each kind of session.

| Least rate at, ms | Doubles every, ms | Slowest command in any flood, ms | Refused when a lost server leaves a third too much work for 10 s |
|--:|--:|--:|--:|
| 1,200 | 100 | 4,095 | 0 |
| 1,200 | 150 | 2,156 | 0 |
| 1,000 | 60 | 4,546 | 0 |
| 1,000 | 100 | 2,512 | 0 |
| **1,000** | **150** | 1,603 | 0 |
| 900 | 150 | 1,372 | 75 |
| 800 | 100 | 1,584 | 0 |
| 700 | 150 | 3,042 | 450 |

In every row a cold server refused nothing, and beside one heavy job nobody else was refused. The present law fails that last case.
Our first guess was the first row, from the proposed 600 to 1,200 ms. It breaks P14 with short sessions, since a steep curve rings.

The chosen row allows only 640 mints a second at 250 ms, which is less than one server takes at the peak. So the model cannot settle this. It needs the storms and `bench/overload.json` at full scale, in turn with the present law.
