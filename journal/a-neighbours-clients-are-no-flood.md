# A neighbour's clients are no flood

## The problem

`retransmit-storm.json` at full scale (seed 70812, commit 1deb4ecf) failed: `west-server-0` refused 1,882 mints as `overloaded` while its only neighbour was dead, from 82 to 87 s.
This is a third of that run's history at the survivor. Waits are p50 and p99 in ms.

| Sent in the half second from | Commands | Their waits | Mints served | Mints refused |
|---|---|---|---|---|
| 81.5 s | 2,299 | 1, 25 | 106 | 0 |
| 82.0 | 4,644 | 16, 107 | 206 | 8 |
| 83.0 | 4,474 | 15, 97 | 200 | 20 |
| 84.0 | 4,289 | 54, 204 | 193 | 47 |
| 85.0 | 4,007 | 146, 346 | 133 | 96 |
| 86.5 | 4,011 | 51, 278 | 73 | 161 |
| 88.5 | 4,139 | 7, 78 | 185 | 36 |

Its four TACACS+ threads were about full, and only a cheaper device path cures that. But no command came near its 2 s, and the first mints were held from 82.0 s, with no backlog at all.

The throttle's capacity counts sessions that started *at this server*. Our reading is that an earlier backlog had left a limit near the server's half of the region's mints. When the other half came too, the demand was twice the "capacity".
That is the throttle's sign of a flood, so it also gave up its lenience and aimed for a backlog of 250 ms, not 400. The model does the same.

## Options

Each cell sums 30 runs of `LoadModel`: mints refused, sessions lost, and the slowest command in ms. A server is lost at 60 s, and the other has 10 to 25% more work than it can do for 10 s.

| | A lost server | The same, 8 s after another backlog | A flood of twice the capacity: slowest command |
|---|---|---|---|
| As it was | 1,814, 815, 368 | 8,060, 4,013, 301 | 394 |
| 1. Demand under three times the usual rate counts as room | 1,654, 573, 419 | 11,341, 5,701, 255 | 542 |
| 2. That, until work has been *held back* for 3 s, not until a backlog has *stood* for 3 s | 35, 0, 489 | 2, 0, 454 | 580 |
| 3. That, and a backlog of 550 ms allowed | 0, 0, 479 | | 759 |
| **4. As 2, but 2.5 times the rate of 8 to 24 s ago** | 324, 163, 448 | 307, 138, 475 | 550 |

Options 2 and 3 refuse least. But the usual rate is learnt in 4 s, so a real flood soon passed for a takeover. Option 3 failed three existing tests, among them the limit of 500 ms on a flood of four times the usual rate, with 757.
A mean over 20 s still gave 516. Option 4 passes them all unchanged, and is `Takeover`.

The last column is its price: a flood that is under 2.5 times the settled rate gets in for up to 3 s more. A survivor that really lacks the CPU for ten seconds still refuses some mints, as it should.
