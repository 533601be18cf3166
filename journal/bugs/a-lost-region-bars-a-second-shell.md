# While a region is called lost, a token's revocation ends its user's other shell

## How it showed

`DrainIT` failed in one of two full runs of the suite, at eef36366, with no CPU withheld. `lost-but-cut.json` counted 5 good commands denied as `barred`, of 16,031.

| Seconds | |
|--:|---|
| 12 | West is called lost, and drained to central. Its cut heals at 26 |
| 33.6 | A job logs in to an IOS router of the west, on `tty1`, under a tagged name |
| 36.8 | The same job logs in there on `tty2` |
| 39.9 | The first login's token is revoked |
| 40.1 | The shell on `tty2` is denied, and again until it ends |
| 40.5 | The undrain is asked for |

The drill needs one user with two shells on one router, and one of their tokens revoked, while the region is called lost. So it seldom meets this.

## The cause

We first suspected the new flat tables of lines, and then the undrain. It is neither. These steps give `barred` in the simulation on all three seeds tried, **in 0.6.0 too**, and a permit if the first step is left out:

1. `callLostInACut()` of `DrainTest`, a heal, and 10 s.
2. One sign-in opens shells on `tty1` and `tty2` of `ROUTER`.
3. Revoke the first, wait 2 s, and run a command in the second.

The new home doubts every port of a lost region, since that region may still be taking logins. By our reading of `Judge.isInDoubt`, a mark on any of the user's tokens for the device then bars the port.

## What is owed

The denial is not forced. The revoked token was spent at this very shard, on another port, so it cannot have taken this one unseen.
A fix changes what members decide, and belongs to level 7. It is not built, and the drill's checker has no excuse for the case, so `DrainIT` will fail now and then until it is.
