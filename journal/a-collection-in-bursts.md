# Why a server in bursts denied too late

## The trace

`faults/revocation-server-in-bursts-denies-too-late.py` [had whole rounds of late denials](time-that-a-server-runs.md). We ran its scenario, and read each thread's CPU time after each burst of 10 ms.

| JVM flags | Late of 180 | What ran in the bursts that sent nothing |
|---|---|---|
| `--brief`, as in the script: the serial collector | 30 | Only the JVM's own thread, for about 75 ms in nine bursts |
| A server's: G1 | 7 | The collector, for one or two bursts at a time. One burst was lost with no collection |

A denial takes the port's thread about 0.2 ms, so cold code was the wrong guess. The deadlines were right too, but they used the very last burst, and a lost one made the denial late.

## The change

A server with no lease now denies one stop sooner. Under a lease it still uses every burst, since its shard's answer is then one round trip away. Commands that seem good are not affected.
The price is that, with no lease, a good command on an uncached line of a marked user is denied one stop sooner.

**The script still fails.** One run after the change had 0, 16 and 0 late denials of 60. That run was not traced, and none was made with G1. Only `ConnectionTest` shows the gain.

## What is left

- No design answers from a process that does not run. If a stop, or two stops around a lost burst, outlast the device, it meets silence. Only a second server on its list, or no fallback, helps.
- A collection of several bursts does the same. ZGC would end that, and [costs the start-up cache, CPU and memory](garbage-collector.md).

## A woken server and a marked user

Both ideas on the branch `woken-server-ideas` have since been built. What remains is a line that the server has not cached, under a sign-in name or a retired plain one, whose user or device has a mark.
The request names no login, and a tag is a hash. So a shell that the mark ended and a good one look alike until the shard answers. If the device gives up sooner, the server must deny both or let both run, and it denies.

Waiting would swap a denied command for a revoked one that runs. Tags could carry a few bits of the newest mark on the principal and of the sign-in's serial, which would settle most cases.
That weakens the hash which keeps two logins' lines apart, and was not built.
