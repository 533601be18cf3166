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

We then blamed `Judge.isInDoubt`, and that was wrong too. A login from after the split is not in doubt at its shard. The cause is in `NameRules`: while a region may have two homes, a port of its own counts as a shared line, and any mark on a token of that user and device ends it.

The denial is not forced. The revoked token was minted at this very home, so it cannot have taken the port unseen.

## The fix

| Option | Why not |
|---|---|
| The shard looks up where the revoked token was spent | Marks are fingerprints, which give only the newest index for a user and device. An earlier mark on an unknown token would be hidden. And the revoked login's row goes when its port is used again |
| Offer each token a name of its own | It changes everybody's login name for a day, and does nothing for programs that use the plain one |
| **The token's serial says which home minted it** | Chosen. The verdict stays a function of the view, so marks that come ahead need nothing more |

From level 7 a drain counts its region's splits, and six bits of a serial hold that count. A mark on a token with any other count is noted as a *stray*, and only strays end a login on another port.
We first thought of a hash of the split's index, which needs no stored field. Two splits could then share a stamp by chance, and more bits would have made audit deposits collide.

A token of release 0.6.0 has random bits there, and one in 64 passes for a new one. That matters only if the region is called lost within a token's lifetime of the upgrade.

## The same kind, beside RADIUS

The [outside check](../c-outside-check-of-0.7.0.md) had `barred` denials on IOS that nobody had traced. The records of its five rounds hold one such shell, with four denied commands, which the checker counts under two rules.

| Seconds | |
|--:|---|
| 7.8 | A job logs in to an IOS router |
| 15.9 | Another of its tokens for that router is revoked. The shell goes on |
| 20.6 | It logs in to the router over RADIUS, which puts the first port in doubt |
| 26.5 | Its token for a **different** router is revoked, and the shell is barred |

That token cannot have taken the port. A port in doubt now heeds only marks that may hit its own box, and only from after the doubt began. Our first version left out that second condition, and this very history would still have been denied.

## What the stamp left, and a name for each token

A mark on another sign-in of the same user, or on a token from before the loss, still ended the shell. The lost home may have let that credential onto the port, and the command looks the same.
We wrote that no design avoids this. That was wrong: it is forced only while the two shells can have the same name. The drill's checker has no excuse for the denial, so `DrainIT` could still fail by chance.

The new test also met a second denial. Any mark on the user between a mint and its login retired the name that the mint had given, and the good token was refused.

| Option | Why not, or what it costs |
|---|---|
| An excuse in the drill's checker | The denial can be avoided |
| Stamp sign-ins as tokens are | It spares only those from after the loss |
| Offer the sign-in's name, as on NX-OS | The sign-in's other token for that device still ends the shell |
| Salt the standing name with the split | The lost home would refuse it. But marks that come ahead of a view, spare names and closes all depend on that name, and each mark still changes it |
| **A name hashed from the token's serial** | Chosen, though the first table rejects it. For a day the region's IOS logins have tagged names, as a stand-in's do. It needs no state, and no view can change it |

Only that token works under the name, in either home, so no other token's mark bears on its shell. The plain and the standing name work as before, and the stamp still spares their shells where it can.
A refusal advises the standing name, since a spent token's name would be of no use.

The simulation's `NameCheck` demanded the plain name on IOS. In a lost region it now takes a token's name too, if no mint has given it before, and `Names` lets no retirement excuse a denial under it. 120 seeds of `--draining` from 960700000 passed.

We also ran `lost-but-cut.json` with five times the marks, six jobs, and most of its load on a few of the west's devices. Without the token's name it had 53 wrong denials, all `barred`, one of them a login. With it there was none in 11,488 cases. Each ran once, on four CPUs.

## Tests

`DrainTest.aTokenFromAfterALossEndsNoShellOnAnotherPort` and `LoginRightsTest.aPortInDoubtOutlastsAMarkOnATokenForAnotherDevice` both fail with the earlier jar. `DrainTest.aShellThatTookItsPortInALostRegionIsDeniedUnderTheHostsLogin` guards the other side.
`DrainTest.noOtherCredentialsMarkEndsAShellUnderTheNameThatCameWithItsToken` and `noOtherTokenOfItsSignInWorksUnderThatName` fail without the token's name.
