# Quick tests for known issues that were seen on a full machine

Each open bug needs a steady test that is expected to fail. Several had shown only in storms on 32 CPUs. We looked for the smallest thing that has the same cause.

| Known issue | Test | What stands for the storm |
|---|---|---|
| One job's overload refuses others | `ControlLoopTest.norWhenOneJobSendsAsMuchAgain` | The real throttles before a modelled CPU. The others fill 90% of it. Alone they are never refused, and beside the job 1,462 times |
| Slow or shared CPUs refuse mints | `ControlLoopTest.aSharedCpuRefusesNothingOnceAServerIsLost` | The CPU's speed changes every 2 s, with a fifth to spare on average. 531 are refused |
| Denials are lost at ten times the peak | `ControlLoopTest.aColdServerAnswersInTimeUnderATenfoldFlood` | The slowest command takes 3.7 s |
| A crowd's ports stay shut | `faults/revocation-server-waits-its-turn-with-closed-ports.py` | The script holds the machine's turns to start, as 299 other servers would. The server is real |
| A region returns from a loss of power | `LossOfPowerTest` | Simulated members with 0.2% of a CPU. With 1% the first command after the ports opened was permitted |
| An isolated server | `IsolatedServerTest` | Nothing: it needs no load |
| A woken server's 0.1 s | `ConnectionTest.aWokenServerPermitsAGoodCommandThatTakesItOverATenthOfASecond` | A decision that takes 120 ms |

The first three use the model's short sessions, whose cost is mostly the mint and the login. With the usual ones it refused no other sender up to 1.9 capacities, and no command took 3 s in a twentyfold flood. The lab has handshakes and cold code, which the model lacks. So these tests show that the throttle can fail in that way, and not that the storms failed for that reason alone.

We first meant to test the closed ports in `StartTurnTest`. But waiting for a turn is that class's job, and a cure would open the ports elsewhere, so the test would have gone on failing after it.

**Two have no test.** A store's leader once stalled in a heal, and a login once took 2.2 s in a drain. Neither cause is known, so there is nothing to build a test from.
