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
- **The merge** keeps an older home's rows on a port only if they are live. Our first rule kept all. But after a day every old row is dead by the horizon, and one dead row denies its whole port.

## What is assumed

- A drained region that is restored, inside a cut, from backups older than the drain takes itself for the home again, unless one of its processes knows better. That is the [limit](../docs/limits.md#restores-and-loss-of-power) of any such restore.
- A receiver that restarts in doubt ends the tokens of a parcel that left before then. That compares two regions' group times, which must not differ by as long as a restore takes.
