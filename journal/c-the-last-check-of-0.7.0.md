# The last check of 0.7.0 from outside

A model tester who wrote none of the product listed what the brief and the manual promise, recorded clients' requests under load and faults, and judged the records.
It found one fault of the product, [a server that stopped](#a-woken-server-stopped). No token worked twice, and no revoked shell got a yes after its deadline.

## The promises, and what records each

The rules are those of `independent-check/`. "Regions", "windows" and "upstreams" are the recorded rounds in `faults/`.

| Promised by | The promise | Judged by | Not in any record |
|---|---|---|---|
| Brief, P1 | A token redeems at most once, for its user and device | P1, T1; regions, through drains and lost regions | |
| Brief, P2 | A resend gets the same answer | P2; regions | |
| Brief, P3, P4 | A code's step signs in once, and never without a majority | P3, P4, C1 | |
| Brief, P5 | A saved revocation is never lost | P5; the scenarios of wiped and rolled-back disks | A restore from `backup` |
| Brief, P6 | The next command is denied within 2 s, or 10 s of a heal | P6a-c, M2 to M5, L2 | |
| Brief, P7 | A cut region serves until the ceiling, and then refuses | P7a-c | Four real hours. Rounds set a ceiling of about 30 s |
| Brief, P8 | A change in a cut fails visibly, and never in part | P8a-c, M1 | |
| Brief, P9 | No restart lifts a revocation, whatever its snapshots | P9, F1 | 300 processes. Only the drill has [such storms](storms-of-300-and-1000-servers.md) |
| Brief, P10 | 20,000 queued marks stall no login | P10 | A cut of six hours |
| Brief | 3,000 logins and 60,000 commands a second | | The peak. The recorder sends a few hundred requests a second, so only the drill's checker sees it |
| P11, P12 | A fault costs time and no right answer; one bad member denies nothing | P11a-b, P12a-c, D3, S1 | Clock jumps, packet loss |
| P13 | Audit records outlive one machine, and can be proved | P13, A1 to A6 | Full and destroyed disks are in `loss-audit-records-under-faults.py` |
| P14 | Under overload, open shells come first | One scenario | Overload beside faults, and who gives way first |
| P15 | A local lock binds in 2 s, lasts, and is saved once | Two scenarios; P18b | Local locks under random faults |
| P16 | A window gives its role only within its limits | Windows; regions | |
| P17 | Tokens never wait for an upstream, and locks hold there | Upstreams | |
| P18 | Emergency access keeps to its cut | P18a-e | RADIUS, hardware keys |
| P19 | A service's password keeps to its addresses and time | P19a-c | The locks that a restore or an override takes |
| The manual | Limited keys; `deny_always` and `revert`; true status and listings | K1, K2; M8 to M10; F2, L1 | |
| The manual | Stand-ins, drains, growth and single sign-on keep all of the above | Regions | |

Every promise has a rule. The last column is left to the simulation, the drills and the cluster tests, which the product's authors wrote.

## Trial rounds on crowded CPUs

These ran at 85cbf0c7 to try the tools, each beside two or three other labs on eight CPUs. **Four of five failed**, and two tools had rotted unseen, since the suite runs neither.

| Round, seed | Result |
|---|---|
| Regions `sso`, 7401 | All 126 sign-ons were refused, rightly: the round's provider showed no second factor. a578e0f8 mends it. 19 logins were refused after west lost power, which ends unspent tokens |
| Upstreams `nodes`, 7402 | The judge could not import its client, which d6c03514 mends. Then 3 commands of 337 took 2.0 to 2.4 s |
| Regions `lost`, 7403 | 4 good commands were denied, and 66 mints and logins failed, in the part of the load before any fault. The directory's members logged syncs that waited over 0.75 s, on a disk that all labs shared |
| Windows | 951 of 951 held |
| `features`, 7405 | 22 commands were answered late, the slowest after 3.3 s. **Nine were owed denials, and so count as permits.** No revoked shell got a yes. 5 good requests failed, and a login took 2.3 s. All 50 lies were caught |

The late denials are [known issue 1](../docs/known-issues.md) and the limit of P14: servers with no CPU to spare answer late.
One of the five was a revert in a cut, refused because a connected region "did not answer" its search either. The [narrower excuse](c-the-last-readings-of-0.7.0.md) no longer passes that.

## The rounds on the release's code

These ran at ee161d0a, on fresh seeds, each on six to ten CPUs of its own, and with only the JVM's first compiler. The one later change to the code is the fix below, in one file.

| Round, seed | Faults | Recorded | Violations | Lies caught |
|---|---|--:|---|--:|
| `long`, 7412, with the features | 43, with cuts past the ceiling. The CPUs were 47% busy, and the host withheld 17% | 88,784 calls | 0, under 60 rules | 50 of 50 |
| `features`, 7411 | 32. The CPUs were 30% busy, and 2% was withheld | 30,303 calls | 0, under 60 rules | 50 of 50 |
| Regions `drain`, 7416 | A drain while three leaders die, and the drained region switched off | 26,196 cases | 0 | 18 of 18 |
| Regions `sso`, 7414 | Dead leaders, a dead provider, a cut, a loss of power | 34,529 cases | **28**, below | 27 of 27 |
| Windows | A cut, a dead leader, pauses and restarts | 1,943 checks | 0 | It plants none |
| Upstreams `region`, 7413 | A cut, a pause, a loss of power | 5,038 lines | 0 | 32 of 32, over these two and the trial of `nodes` |
| Upstreams `upstream`, 7413 | Slow, hung and dead upstreams | 6,481 lines | 1, a mistake of the judge's | |
| Upstreams `nodes`, 7413 | Paused and killed leaders and servers | | **A server stopped** | |
| The same, with the fix | The same | 5,059 lines | 0, under 28 rules | |

| Rule, in `long` and `features` | Cases |
|---|--:|
| A token redeems once; a resend agrees; a code signs in once | 1,135; 1,612; 303 |
| A revoked shell is denied within 2 s; within 10 s of a heal; after a restart | 7,392; 5,124; 4,601 |
| A cut region serves; past the ceiling it refuses | 1,881; 2,123 |
| One bad member denies no good command | 5,973 |
| Each success is in the audit log | 21,251 |
| Emergency access; services' passwords; vetoes and reverts | 3,047; 5,515; 310 |
| A good request is served | 41,345, beside 3,358 that a fault excuses |

The [`conflict` of earlier rounds](c-the-last-readings-of-0.7.0.md#the-conflict-in-two-rounds-of-features) did not come back with CPU to spare. The suite ran `short` and the scenarios.
The regions' plans `standin`, `twice`, `halfway`, `link`, `leaders`, `grow` and `upgrade` were not run, and `lost` only as a trial.

- In `sso`, 18 logins were refused after west lost power, with tokens from before that. [The manual](../docs/limits.md#restores-and-loss-of-power) says so, and the judge has no excuse for it.
- The other 10 came in seconds 54 and 55, all at west's server, which had just restarted: 8 answers took over 2 s, and 2 logins failed. By our own doing, two more labs were starting on its CPUs then. It was not run again.
- In `upstream`, the judge said that a locked user's login had reached the upstream. A first copy had, 1.8 s before the lock was sent. The copy that it judged was refused and not passed on. The judge matches by password and ignores time, and is not mended.

## A woken server stopped

In `nodes`, east's server woke from a pause of 3 s and logged `This process stops: A principal name is 1 to 64 letters`. A command of `CORP\rancid`, an upstream's user, had waited for it.

When a command's time is nearly up, the device's thread asks whether it seems good. That looks for a lock on the user, and so builds a `Subject`, which refuses such a name by throwing. Inside an exchange that becomes an answer. In the queue of deadlines nothing caught it, and an uncaught exception ends the process.
So it takes a pause of about 3 s and a name that no principal could have. It needs no upstream. A device with a fallback and no other server would then run commands unasked until the restart.

`faults/crash-woken-server-stops-at-a-name-that-is-no-principals.py` showed it at its first try. One run on 0.6.0 did not, though that code reads the same.
5f56f73e denies a late command that cannot be judged. The script and the round then passed, on ee161d0a's build with that one file compiled again, and no start-up caches. No other round ran after the fix.

The trial of `nodes` had the same pause and did not meet it, and no round in the suite pauses a server beside such names. `faults/upstreams` had been unable to judge anything since its clients were merged. **Checks that nothing runs go stale.**
