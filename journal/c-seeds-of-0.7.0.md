# Seeds of 0.7.0

The release needs 5,000 fresh seeds each of the plain simulation, `--moving` and `--draining`. They ran in blocks of 250, from 840100001, 840200001 and 840300001, each block on the newest code, from 85cbf0c7 on. The last 3,250 ran on ee161d0a, after which only the deadlines of TACACS+ changed, which the simulation leaves out.

**They are not clean.** Fifteen failed: one on a fault that is now fixed, three on the checker's mistakes, and eleven that still fail.

| | Seeds | Failed | Still fail |
|---|--:|--:|--:|
| Plain | 5,000 | 1 | 0 |
| `--moving` | 5,000 | 10 | 9 |
| `--draining` | 5,000 | 4 | 2 |

Nine of the eleven restore or wipe all three disks of a shard, which the promises assume away but the simulation does all the same. Ten are refusals of good requests. We added no excuse for any.

## What failed

A model replayed each failing seed, and printed what the witness told its servers, or the requests on the failing line.

| Seed | What happened | Outcome |
|---|---|---|
| 840300501, `--draining` | A server past the ceiling heard of the heal, and served before the changes that it had missed were due | [Fixed](#a-lease-that-served-nobody-still-put-changes-off) |
| 840200431, 840200696, 840201186, 840201356, `--moving`; 840303851, `--draining` | All three disks of a witness were restored in a cut, and its region denied until the heal | [Known issue 63](#a-restored-witness-denies-until-the-heal), with no excuse in the checker |
| 840201115, `--moving` | An IOS device swapped addresses with another, moved again, and its shard lost power. A good shell was then `barred` | Known issue 35, whose row now names the old address and a loss of power. No excuse was added |
| 840200105, `--moving` | A local lock on a device followed it to its home. The checker did not know that a box whose record is removed falls under its network, in another region | The checker was wrong, and is corrected |
| 840300761, `--draining` | A drained region's host was cut off, so the third region stood in, and its local lock on the user refused a mint. The checker looked only at the server's region and the device's | The same |
| 840103401 | A server that had stood still for a minute passed on the retry of a sign-in. The directory gave the first answer again, a sign-in that a lock had since killed. The checker allowed that only if the server had the lock's mark | The same: it now asks whether the directory had it |
| 840202021, `--moving`; 840302671, `--draining` | All three disks of a shard were wiped, and it learnt of that only at a heal. It then ended the tokens that it had minted since, by our reading of `StoreState.allowFor` | Known issue 63 too. A log that began empty has no older tokens to end, but sparing them changes what members decide, so we left it |
| 840204151, `--moving` | An IOS device was renamed and changed its prefix several times, and its shard was restored. A good shell was then `barred` | By its faults, known issue 35 or 36. Not traced further |
| 840204645, `--moving` | A device moved to a drained region, whose host was then called lost. A good shell had no login | A lost region's shells end, but the checker does not think that this was one. **Not traced** |
| 840204716, `--moving` | A region had enforced change 20. Its witness was wiped, and a server lost its snapshots and served at 19. No client had been told that 20 was saved | **A mark may have been lifted for a while.** We infer that only the directory's leader had applied it, so the wiped witness's round did not reveal it. It is of known issue 6's kind |

A model tester who had not written them read the three corrections. In the first two an admin's lock named the very user or device that was refused. After the third, every mint and login under the dead sign-in is still judged.

## A lease that served nobody still put changes off

A server may renew its lease on the [losses](a-lease-does-not-wait-for-the-view.md) of changes that it has yet to build. They are due when its last lease without them ends. A server past the ceiling still holds a cut's lease of 6 s, though it refuses everything.
So at the heal it went from refusing everybody to serving for up to 6 s without changes that could be hours old. Marks on shells were enforced meanwhile, but a revoked sign-in or a removed grant was not, until the view was built.

That was within P6's 10 s after a heal, which is why only P9's check saw it: this server had also restarted with damaged snapshots, beside a wiped witness.
The losses are now due at once for such a server. It costs nothing, since the only requests that now wait were refused a moment before. `CeilingTest` fails without the fix.

## A restored witness denies until the heal

Our first guess was a lost page, since the servers had every mark that the witness lacked. But a server keeps no deltas, only its view, and a witness takes marks only from the directory or another witness. It sees from a poll that it lacks marks, and gives no leases, which is what P9 wants.
To serve on, it would have to take an image from a server, and nothing could check that image against its history. That is a new protocol for a fault that the promises assume away and the runbook forbids, so we did not build it.

These runs also showed each server polling every 3 ms for as long as the witness withheld leases, as it does for some seconds after any loss of power in a cut. Such polls are now held (bebc03bf).
We traced the first two of these seeds so, and placed the other three by their faults and their symptom.
