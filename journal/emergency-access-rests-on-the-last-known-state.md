# Emergency access rests on the last known state

[The page for the night](../docs/emergency.md) says how it is used, and [P18](../docs/promises.md) what it promises.

## Decisions

| Choice | Rejected | Why |
|---|---|---|
| The region and the time of an emergency sign-in are in its `keySerial` | A new field | A sign-in travels in tokens, logins and marks of every level. Their formats stay as they are |
| Its login name has a kind of tag of its own | Asking the shard what a login is | Grants go by the line, so a server knows which to apply from the request alone |
| A server never caches such a line | Forgetting them all at the heal | They are few, and a heal then needs no message to end them |
| Challenges are signed with a key of the server's run, and only the answered ones are remembered | A table of open challenges | A stranger can fill no memory. The answer must go to the server that asked |
| Access ends with the first confirmation after the cut | Some minutes of grace | The ordinary way in works from then on, and knows of removals that the region had missed. A second cut does not bring the access back |
| The witness stores an extension under the confirmation that it extends, and a server asks for it when it needs it | A field in each renewal | Renewals are a carrier's hot path. The next confirmation voids it with no further write |
| Only engineers extend, after a wait, and for 24 h at most | Jobs too | A script would extend for ever, and the ceiling would mean nothing |

## The drill

`bench/emergency.json` ran twice with `--servers 1 --set staleness_ceiling=30s`, on 4 virtual CPUs. Neither run broke a promise. The first failed all the same: its only kill of a leader was in the stale region, so P12 got no case. The workload now kills one in a region that is well too.

The second passed, with 4 sign-ins by key, 6 requests to extend, and 530 emergency logins. It also revoked a service's old password in the cut region and in another.

## Limits

- `revoke` ends an engineer's emergency sign-ins, but the key signs in again, as a password does. A lock or the key's removal keeps them out.
- `logout` cannot be saved in a cut. A local lock can.
- Hardware keys were tested with signatures that our own code made and OpenSSH verified, and not with a device.

## What went wrong on the way

- A restore's replay would have kept an SSH key or an alias that a later edit had removed. It now drops them.
- While notices waited for the view, a RADIUS login under the plain name was denied to an engineer who had only emergency grants. The token now says which grants count.
- Linux shells of an emergency sign-in were denied, since the look-up before a login did not know the new names.
- `latchkey login` reported a distant region's refusal in place of the near one's `stale`.
- A model tester, working from the manual alone, found that `status` refused an emergency sign-in, and that `whoami` listed rights which such a sign-in lacks.
