# The check of 0.5.0 from outside

A model that wrote none of the product listed what the brief and the manual promise. It recorded real clients while nodes failed under load, and judged the records.
No token, code or sign-on worked twice, no revoked shell got a permit after its deadline, and nothing saved was lost.

On the final product code, 6e2c4bb7, ten good redemptions were refused after their region lost power, which is a documented limit. Nothing else was flagged.
In the first pass, three good requests failed during a stall whose cause is not proven.

## Method

The tools are `independent-check` and `faults/regions`. Each lab had 5 to 10 CPUs of one machine, and 80 ms between regions.
The load was 12 to 30 sessions a second, and came in bursts in the regions' rounds. Except in `scenarios`, the recorder had one or two CPUs of its own.
In the rounds under load it stalled for over 0.3 s once, for 0.33 s.

| Pass | Product | Rounds and seeds |
|---|---|---|
| First | f72c6623 | `long` 1036895507, `upgrade` 116718401, `standin` 296603387, `link` 797092465, `drain` 374814870, `lost` 442764666, `sso` 157332976, `halfway` 304574541, `grow` 233142313 |
| First | ae284662 | `short` and `scenarios` (fixed seeds), `windows.py`, `twice` 636319125, `leaders` 880503139 |
| Second | cc679c2f | `short`, `drain` 759230839, `sso` 979342316, `upgrade` 543266387 |
| Second | 6e2c4bb7 | `standin` 1006992684, `upgrade` 246857709, `drain` 27288185, `long` 938492880, `halfway` 258680426, `sso` 691040887, `link` 672214290, `lost` 859810249, `twice` 307057779, `windows.py` |

Every finished round is here. Six more were stopped in their first half minute, unjudged, because the product had changed. Each upgrade began at a7b024c6.

## Cases and violations

P1 to P8 are the brief's promises, and P2, P9 and P10 its three storms, here at a small scale. A request can be a case of several rules.

| [Promise](../docs/promises.md) | First pass | cc679c2f | 6e2c4bb7 |
|---|--:|--:|--:|
| P1, a token works once | 11,486 / 0 | 6,081 / 0 | 8,595 / 0 |
| P2, a resend gets the same answer | 29,746 / 0 | 15,003 / 0 | 25,656 / 0 |
| P3, a code signs in once | 1,053 / 0 | 498 / 0 | 566 / 0 |
| P4, no code in a cut | 238 / 0 | 101 / 0 | 112 / 0 |
| P5, a saved revocation lasts | 10,952 / 0 | 6,827 / 0 | 5,132 / 0 |
| P6, denial in 2 s, or 10 s after a heal | 62,900 / 0 | 36,569 / 0 | 52,936 / 0 |
| P6, a denial is final | 24,197 / 0 | 13,791 / 0 | 9,066 / 0 |
| P7, a cut region serves, then refuses | 8,871 / 0 | 4,852 / 0 | 3,236 / 0 |
| P8, no change in a cut, and none in part | 1,742 / 0 | 1,006 / 0 | 938 / 0 |
| P9, no restart lifts a revocation | 8,073 / 0 | 4,320 / 0 | 4,628 / 0 |
| P10, a heal of 20,000 marks stalls no login | 3,501 / 0 | 2,253 / 0 | 1,002 / 0 |
| P11, good requests are served and second uses decided | 239,223 / **50** | 128,884 / **13** | 177,441 / **10** |
| P11, processes come back | 59 / 0 | 30 / 0 | 38 / 0 |
| P12, one bad member; answers in 2 s | 233,339 / **3** | 127,622 / 0 | 154,058 / 0 |
| P13, successes are in the audit log | 165,084 / 0 | 87,281 / 0 | 120,890 / 0 |
| The log is ordered and true | 312,927 / 0 | 68,030 / 0 | 262,601 / 0 |
| P16, nothing outside a grant's window | 7,927 / 0 | 2,287 / 0 | 7,317 / 0 |
| Sign-on works once, not in a cut, and not after a revocation | 1,343 / 0 | 1,471 / 0 | 1,592 / 0 |
| Roles, locks, keys and changes take effect | 18,014 / 0 | 10,850 / 0 | 6,481 / 0 |
| Retired names stay retired; sign-ins get their own | 17,154 / 0 | 10,625 / 0 | 6,513 / 0 |
| Tokens are bound, and they and logins expire | 16,031 / 0 | 9,081 / 0 | 7,222 / 0 |
| Status, listings and disconnects are true | 24,110 / 0 | 11,412 / 0 | 12,092 / 0 |
| P16, approvals, addresses, and a window in a cut | 2,070 / 0 | not run | 1,764 / 0 |
| Directed scenarios, with P14 (overload) and P15 (local locks) | 35 / 0 | not run | not run |

Stand-ins, drains, a cut link and the upgrade promise that the rows above go on holding, so their cases are counted there.
Stand-ins kept 589, 285 and 649 tokens. The `link` rounds have no excuses, and nothing failed in them.

## What was flagged

| Count | What happened | Verdict |
|--:|---|---|
| 42, 13 and 10 | After west lost power in `standin` and `sso`, it refused tokens from before | A [documented limit](../docs/limits.md#restores-and-loss-of-power). Each was checked against the time of its mint |
| 3, under both P11 and P12 | In `short` at ae284662, east failed two good commands and a login as west's cut healed. East had no fault | **Open.** East's store leader was stuck for 0.9 s, two directory members' writes waited 0.8 s, and four servers lost their leases. That suggests a shortage of CPU or disk: the lab had 7 CPUs, and the manual asks for 12 in all. With 12, `short` passed at cc679c2f, which does not prove the cause |
| 5 | In the first `lost`, the cut west did not know one of east's tokens | The judge's error. The token was minted 21 ms before `drain --lost` returned, so the judge took it for west's |

The regions' judge excuses requests to a dead server, across a cut, or for a region that is down or lost. Of those, 9,524 of 13,933 failed in the first pass, 5,207 of 6,738 at cc679c2f, and 11,657 of 16,092 at 6e2c4bb7.
In a cut in the middle of a drain it excuses all of west's devices, which is more than the manual's 50.

During a cut, a store's leader logs Netty's "Last write attempt timed out" about six times a second.

## Planted lies

One answer of a real record was falsified at a time. At 6e2c4bb7, `check.py lies` caught 35 of 35, and `faults/regions/lies.py` 27 of 27.
The first pass gave 35 of 35 and 26 of 27. The missed lie made a mint slow by moving its start out of its grant's window, where nothing is owed. It is now told of a mint with no window.

## Not covered

- On the final code: `scenarios` (so P14 and P15), `short`, `leaders` and `grow`. In any pass: `sequences` with a fresh seed.
- The peak's rates, 300 restarting servers, hours of a cut, separate machines, real devices and wrong clocks.
- A stand-in's listings and disconnects, and a real sign-on provider.
- P17, the console and the shipped clients, which have [their own check](outside-check-of-upstreams-and-clients.md).

## The second checker

`faults/checker` is gone. The independent check took its rules on resends' attributes, final denials, retries of saved changes, listings, disconnects and the audit log, and its planted lies.
The regions' rounds took its growth and upgrade. These were not carried over, and were not run: restores of the directory, processes and links that run in bursts,
local locks and renames under load, searches during faults, and its stories of counted shells.
