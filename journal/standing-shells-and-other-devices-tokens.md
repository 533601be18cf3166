# Standing-name shells and tokens for other devices

## The problem

At the peak, retired names ended 14 to 16% of good shells on Linux and under standing names, against under 0.02% elsewhere ([the runs](the-peak-under-login-names.md)).
About two thirds of that load's marks name one token, and the live ones mostly belong to busy jobs. Each such mark ended the job's standing-name shells on all 45,000 devices, though its token works on one.

## Options

| Option | Outcome |
|---|---|
| Offer sign-in names on Linux while a principal's revocations are recent | Not built. SONiC keeps an account for each name, and a look-up cannot check a sign-in's tag. It does nothing for those who choose the standing name |
| A standing tag for each principal and device | Not built. The index would have to be kept for good for each pair, or an old tag comes back when the mark is pruned |
| Spare a line whose rows the mark does not hit | Unsafe. The revoked login's row may have been dropped or lost, while its connection is still open |
| Retire the name everywhere as before, but end shells only on devices where the mark can have hit one | Chosen |

The last needs no new state: the marks already note the newest on a principal's sign-ins, and on its tokens for each device. The retired name takes no new login anywhere, so the argument for safety is unchanged on the token's own device.
On any other, the revoked shell could be there only if the box once had the token's record. So a device that has ever been edited or has taken an address keeps the old rule. `NameExplorationTest` finds no revoked shell that runs.

## What it gains

`peak.json` at a twentieth of its scale on four CPUs for 80 s, with all 1,200 jobs and the full two marks a second, seed 7101. One run of each.

| Good shells ended | Before | After |
|---|---|---|
| Linux | 52 of 378 (13.8%) | 0 of 347 |
| The standing name by choice | 34 of 305 (11.1%) | 0 of 269 |
| Sign-in names and IOS | 0 of 10,119 | 2 of 9,197 |
| Requests counted as `barred` | 1,937 | 101 |

Four CPUs were too few, and both runs failed on requests that got no answer in time. They say nothing about speed.

## What is left

A mark on a sign-in or a key names no device, so it still ends every standing-name shell of its principal. A line with only good rows looks the same whether or not that sign-in once had a login there.
`LoginRightsTest.aMarkOnASignInEndsThemThoughItsOwnLoginHasBeenDropped` is the history in which it had. A login that races any mark of its principal is also still refused under the standing name.

The three checkers were narrowed to match: a token for another device now excuses no denied command.
