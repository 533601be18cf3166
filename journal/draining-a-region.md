# Draining a region

## The problem

A dead region's devices took no login. The only way out was to edit every device's `region`. That ended 40 of 40 open shells, and did so again on the way back. Listings and `status --wait` then failed for as long as the region was gone.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What changes | One record for each region in the view, which says who keeps its devices | Editing the devices ends their logins by design, and the next `apply` would undo it |
| Which shard of the host | The one that the device's name has there | One shard for each step would need no empty steps. But a later growth of the host, and a stand-in's rows, both go by name |
| The size of a move | Steps of about 50 devices | One step would hold a region's logins for as long as millions of rows take |
| Unspent tokens | They move, and the old shard passes their requests on. Once a region is drained, servers ask the new home first | Waiting for them to expire adds a minute to every drain, and they still need a way to open a login at the new home |
| Rows of devices that have been removed or have left the region | They move too | Every listing would need the region that is switched off |
| A lost region's rows, once it is back | They stay, and are merged at the `undrain` | Dropping them would hide its Junos and RADIUS shells for good |

## A lost region that is only cut off

We worked this through before building. Both sides then serve the same devices.

- **Tokens** are safe, since none moves, and each is spent only by the shard that holds it.
- **Shared lines** are safe, since their names are retired by the directory alone.
- **Ports of their own** are not safe with doubt alone, which was the plan. Doubt ends a login at any *later* revocation. But let the revocation come first. A good login then takes a port through the new home, and ends. The cut region, which has not heard of the revocation, lets the thief onto that port, and the new home permits its commands for good.
  So such ports count as shared until the horizon passes the order, as after a change of region. `DrainTest` has the story.
- **A close of names** must still wait for the lost region, for the same day. Otherwise it could take a plain login after the admin had looked.
- **A rename during a move** can put a box's two names in two regions, with the old one cut off. So the [fence for renames](four-ways-for-a-revoked-shell.md#a-rename-that-a-shard-has-yet-to-hear-of) then asks the other region's shards too.
  At first it did so for every renamed box. So a receiver whose sender was cut off refused plain names on its own boxes, which the drain never touched. Seed 40 showed it, and we took it for the stalled step until prints showed that the requests never got that far.
  Now only the moving region's boxes ask abroad. That answer has a mark of its own, or a question to the siblings alone would pass for it.
- **The merge** keeps an older home's rows on a port only if they are live. Our first rule kept all. But after a day every old row is dead by the horizon, and one dead row denies its whole port.

## What is assumed

- A drained region that is restored, inside a cut, from backups older than the drain takes itself for the home again, unless one of its processes knows better. That is the [limit](../docs/limits.md#restores-and-loss-of-power) of any such restore.
- A receiver that restarts in doubt ends the tokens of a parcel that left before then. That compares two regions' group times, which must not differ by as long as a restore takes.

## What the runs showed

Both drills were single runs on four CPUs, with 300 devices, 20 sessions a second and round trips of 80 ms. Neither says anything about the peak.

| Run | Result |
|---|---|
| `drain.json`, with a ceiling of 15 s and the region off for 20 s | No violation, and no denial for a fault or the ceiling. The longest mint took 659 ms, and the longest redemption 628 ms. But its devices listed no server of another region, so they had no answer for 30 s. It shows the two moves, and not service meanwhile |
| `lost-but-cut.json` | P1, P2 and P6 held. It failed with 11 good commands denied, and 24 redemptions unanswered |
| 150 seeds of `--draining` from 374000000 | 14 failed, none by a wrong permit. The simulation's own layout had dropped the drains, so it never undrained, and its checker looked at the wrong shards |
| The same range after that mend, stopped early twice | One failure, on a denial. We take it for a login that arrived after its shard's backup, and did not replay it. None in the second sweep |

- **The rule for two homes was too wide.** It was meant for ports of their own, but also reached a plain name on a shared line. A mark on a token for another device then ended such a shell. That fits the drill's example, and two seeds on Linux hosts.
- **The unanswered redemption that we read** was of the new home's token, at a server of the cut region. Nothing can answer that, and the drill's checker took the wrong region for the token's home.
- **The commands failed on their first real cluster**, though the simulation passed. The order and its progress shared one path, and a path takes one method.
- **The same rule was too wide on IOS.** A login from after the loss was ended by a mark on another device's token. That fits seeds 47, 8420092 and 8841195.

After those mends, 120 seeds of `--draining` from 375000000 were clean. `drain.json` passed with devices that list another region's server: the longest gap in a region's answers was 305 ms, the longest mint 512 ms, and the longest first redemption 306 ms. `lost-but-cut.json` passed, unchanged.

Later sweeps found more, which [another entry](drains-and-restored-shards.md) traces.

## A step that stalls

When the sender was cut off in a step, its 50 devices took no login. Their new home answered every probe, so nobody stood in. And its own servers named no region in their refusal, so a client did not ask for a stand-in.

| Option | Judgement |
|---|---|
| The sender takes the step back after a while | No. It cannot know whether its last parcel arrived, so a token could work twice |
| Copy first, and switch afterwards | No. The same doubt returns for whatever changed since the copy |
| The receiver serves without the parcel | Not built. That is `--lost` for one step, and would cost IOS its plain names for a day with no admin's word |
| Stand in, as for a region that is down | Built. It needs no new state, and its names already keep two homes apart |

A mint that allows a stand-in waits 1 s for the step to end. That also covers a cut between the two regions alone, where probing either would succeed.
Junos needed one more change. Its plain name does not show that a stand-in keeps the login, so the receiver made the redemption wait for the parcel, and it got an error after 1.75 s. The shard now looks at the token.

`StalledStepTest` cuts off each party, in a drain and an undrain. Shells and tokens that are in the parcel still wait for the heal. So does a device that reaches only the cut region.

`DrainIT` ran once with this change, on four CPUs of the eight that it needs, and **failed** one case of three. While the CPUs were full, a restarted server of west lost its lease in the undrain, and denied good commands. We did not trace that. Its next run, on eight CPUs and with later fixes, passed all three.
