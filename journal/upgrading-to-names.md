# Upgrading to retired names

At level 4 the shards know which plain names are barred. At level 5 only the directory's word counts. So the commit must retire every barred name, including
those of revocations that are saved between the survey of the shards and the commit.

Two things make that hard. An entry at the new level ends the way back, so the state machine cannot refuse it. And level 4's state is frozen, and keeps a
token's mark only as a hash, so the state machine cannot tell whose tokens were marked since the survey.

| Option | Result |
|---|---|
| Survey again if any mark came since | A survey and a commit take several round trips between regions. A cluster with a few revocations a second might never get through |
| Try every principal and device against the new hashes | 8,200 times 45,000 hashes inside the state machine |
| Retire every name at the commit | Safe, but every saved session stops working on the day of the upgrade |
| **The leader adds the owners of the marks in its recent deltas, and holds other changes back for one round trip** | Chosen. Only an edit of the estate, or a leader that lacks those deltas, needs a new survey |

If the directory has moved on all the same, the commit retires the era, which is the third option as a last resort. `UpgradeToNamesTest` sends a revocation, and a
rename, at 17 moments around the upgrade.

The design refused an upgrade during a hand-over. A device that awaits one is listed as in doubt, so it is simply retired. A revoked shell on IOS retires its
principal too, because the rules for a moved port read that.

## Wrong guesses

- I first refused the upgrade while any bulk change was staged, because dropping one moves the index and cannot be held back. The simulation showed an
  abandoned change blocking the upgrade long after all faults had ended. The check now compares the index plus the number of staged changes, which a drop leaves alone.
- I first took every older cluster through level 4, for its fuller listing. From level 1 that converts spent codes by the old rule, which can refuse every
  engineer's next code. Level 1 now goes straight to 5. Its listing gave at most 100 bars without a login, so for the survey it gives one for each user.

## What `UpgradeIT` found

A `linux` host is offered the plain name if it seems to be a stock `sshd`, which uses only RADIUS. The load's hosts use both protocols, and over TACACS+ a retired plain name is refused.

| The host seems to be one if | Wrong denials in one run |
|---|---|
| Its last login came over RADIUS | 57 |
| All its logins since the commit did | 1 |

So the carry-over now notes which hosts had used TACACS+. Level 4 keeps no such fact, but it has open lines, and a clock that only a prompt start over TACACS+ proves.
A host with neither can still be refused once.
