# A server with a sliver of a CPU

## The problem

`faults/denial-server-that-runs-in-bursts.py` lets a server run for 3 ms in each 400, and asks it about 20 good commands a second. It denied some, where a dead server would have sent the device to its neighbour.

## What was measured

One lab for each column, with the rows in this order, and 300 commands in each cell. A cell counts those that were permitted within 3 s, denied within 3 s, and later or unanswered.

| It runs for | 0.4.0 | With an idle server's timers removed | The same, and short stops add up to a pause |
|---|---|---|---|
| 3 ms in 400, before it has answered any command | 105, 63, 132 | 57, 0, 243 | 65, 0, 235 |
| 8 ms in 400 | 300, 0, 0 | 300, 0, 0 | 281, 5, 14 |
| 20 ms in 400 | 300, 0, 0 | 300, 0, 0 | 300, 0, 0 |
| 2 ms in 100 | 300, 0, 0 | 300, 0, 0 | 300, 0, 0 |
| 3 ms in 400 again | 211, 38, 51 | 300, 0, 0 | 300, 0, 0 |

So a warm server failed because its own upkeep took most of its sliver, and a cheaper idle server cured that. A cold one still fails: its interpreted code needs more CPU than it gets. Of the 243 late answers, 35 were denials.

## Options

| Option | Verdict |
|---|---|
| Count a run of short stops as a pause, so that each held command gets a second try | Built, and dropped. It gained nothing, and one row was worse. A second try is more work for a server that lacks CPU |
| Close the device ports while the witness says that the neighbours are well | Not built. No request says which servers its device lists. One that lists only this server and has a fallback would run every command unasked, a revoked shell's too, and anybody who can overload a server could bring that about |
| Send `no_fallback` devices on by cutting off a record, as a new server does | Not built. Those devices already get ERROR from a server that cannot decide, ask the next, and stay there. It would save each one wait, and mend no wrong answer |

The known issue stays, for devices with a fallback.

## Later

| Option | Verdict |
|---|---|
| Answer from the cache as soon as a lapsed lease is renewed, without waiting for the shard too | Built. A woken server needs one round trip, not two, which `PausedServerTest` shows. The script shows no gain: it had 1, 2 and 0 denials in its three parts before, and 25, 8 and 0 after, in one run each on a busy machine and with other changes between. Half or more of its commands got no answer either way |
| Send on the devices that have no fallback, while commands wait 1 s at a light load and most neighbours are well | Built after all. They would stay with a server that takes a second over each request. `faults/denial-starved-server-keeps-its-devices.py` shows it |
| Judge the lease at a command's arrival, and not at its decision | Not built. It would end nearly all of these denials, but a permit could then leave long after a revocation's 2 s |
| Close the ports once every command is too late anyway | Not built. They would stay closed for a while after the CPU came back, and a device with no other server would run commands unasked |

The first version took a neighbour with no backlog for a well one. The script's `--alone` showed that a starved but idle neighbour has none, so the witness now also wants its polls to come without gaps.

The known issue still stays for devices with a fallback.
