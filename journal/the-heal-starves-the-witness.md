# The heal starves the witness

## The problem

`crowd-storm.json` with 300 servers and seed 90131, at 179f97a4, denied 42 good commands and refused 67 sign-ins. It was unjudged, because the load ran out of sockets, and its logs were lost.

## Judging the run

Every watched login probes all 300 servers in the load's last second. A cap of 2,000 probes at once was rejected in review, since it would soften a burst that might be the cause.
A last probe now waits only where it would have had no socket. In the run below 9,140 probes were held, and all were sent.

## Four guesses

All four were built from reading the code, and ran together. None has a gain of its own to show.

| Guess | Change | Outcome |
|---|---|---|
| A starved server yields its share because its lease is overdue, and so starves more | It stops yielding while its loop is 200 ms late | Not kept. The witness was the starved one, so this may be why 42 became 1,628 |
| The last round costs the witness two requests for each probe | Reads gather for 50 ms while the shard is 10 ms behind | Not kept. That round denied nothing, but we do not know that it ever did |
| A first call to a far shard outlasts the 300 ms that start a detour, and so opens tunnels in vain | No tunnel while the direct handshake is being answered | Not kept. `StandInIT` failed with it, on half the CPUs that it needs, and was not run without it |
| Start and stop records cost a quiet shard two of a login's commits | They share the next entry | Not kept, for want of a run without it |

## The run

The same seed ran once on 32 CPUs. **It failed.**

| | |
|---|---|
| Good commands denied | 1,628 of 1,295,164 |
| Owed denials that met a closed port, and silence | 62 and 8. No revoked shell got a yes |
| The longest that a server was away | 116 s, through both storms |
| Sign-ins refused as overloaded | 192 |
| The audit search | About 25 s, and it lacked nothing |

Nearly all denials for want of a lease, a store or time came between 177 and 183 s, just after the heal at 175 s. They fell on 230 servers. The machine was full, and some servers were still starting.
Most lapses were logged as a witness that answers but gives no lease. Its leader's loop got about 170 CPU ms a second in that time, and took 300 to 340 once there was room.

Our reading: Linux divides a session's weight among its runnable threads. A member has about eight busy ones, so its loop weighs less than the loop of one late server, which asks for a third of a member's share.

Of about 300 starts in the second storm, 249 found no snapshot and took an image. The workload deletes half, and a server on a full machine puts off its next base.

**The sign-ins have nothing to do with the heal.** All 192 were in the set-up, at the four servers of the small regions.
The load keeps two sign-ins out for each of the 304 servers, but draws their regions evenly, so those four servers get at least two thirds of them. We left the load as it is.

## Lower shares

Every share of a crowded server fell by four nice steps, to two fifths. The same seed then ran once more, with none of the four guesses, and with others' changes. **It still failed, but by far less.**

| | Before | After |
|---|---|---|
| Good commands denied | 1,628 | 1, at 177 s |
| Owed denials missed | 70 | 0 |
| The longest that a server was away | 116 s | 48 s |
| A command's p99 | 262 ms | 38 ms |
| Sign-ins refused in the set-up | 192 | 121 |
| A start, in CPU-seconds | 2.49 | 1.98 |

One resent login also got `no_audit`. Two single runs cannot say how much is due to the shares, to dropping the first guess, or to the machine's speed.
At 48 s the starts end before the heal, which comes 55 s after the second storm. In the first run they did not.

## A small storm is no model

Twenty-eight servers on four CPUs, at a tenth of the sessions and with 50,000 marks, denied 3,643 good commands. The CPUs were full from the first second: members, other regions and the load took well over half of them.

## A light server's profile

Fourteen servers on four CPUs, with 10,000 marks, cost 64.5 CPU ms a second each, and their members 35.2, of which 7.6 were the optimizing compiler.
The audit threads had 25 of the server's, and 18 of the members'. The profile was flat: a quarter in the kernel, and a fifth in Netty and TLS.

Records' generated `equals` and `hashCode` took about 4%, and streams 4.6%, since the quick compiler does not flatten them. The worst, about 5% together, are now plain code. That gain was not measured, and is within one run's noise.

The members' share has not doubled since 0.4.0. The figure of 20 came from another measurement, and `bench/crowd.py` [gave that release 41](a-cheap-server.md).
