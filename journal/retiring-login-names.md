# Retiring login names

## The problem

A command names no login, so a new login on a shared line would revive a revoked shell there. Release 0.4.0 barred the line until its
count of shells was zero. That count is guessed from accounting records, device clocks and hand-overs. Tried from outside with lost and
repeated records, and with connections that are kept open, 11 of 40 random stories let a revoked connection run a command.

The new design keeps no count. A revocation retires every name that it may hit, and whether a name is retired follows from the
directory alone. This entry is about turning that into `NameRules`, and about the holes that the design had.

## Choices in the rules

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where a tag lives | In the number that a line already has, above 2^52 | A new field would change every stored and sent line |
| Telling a tag from an old number | A tag ends in a letter | Starting with a letter was the first idea. `x+hqzkxwpfbma12` then reads both as an abbreviated `+12` and as five letters and a tag |
| Telling the two kinds of tag apart | By that last letter. It leaves 39 and 37 bits of hash, not 40 | A flag in each row. A server needs the kind too, so that one token's mark does not flush a busy job's lines on every device |
| How a token's id names its sign-in | 24 bits of its serial are a hash of the sign-in and the device | A longer id changes marks, the RADIUS Class and audit records, and lets a caller pair a real token with the wrong sign-in. The price: two sign-ins of a principal share those bits on a device once in 16 million, and one mark then retires both names |
| How long that mark's index is kept | Until the horizon, with the other fingerprints | For good, as designed. It is needless, because the sign-in is older than the mark and dies at the same horizon |
| An edit that ends a device's logins | Still leaves its old mark, and `fate` tells it from a revocation | With no mark, every reader of marks would need a second check to refuse unspent tokens |
| Short limits on user names | An abbreviation keeps 5 to 11 letters of hash | With always 11, a tag needs 22 characters, and a platform may allow 16 |

## Holes in the design

| Story | Found by | Mend |
|---|---|---|
| A principal is revoked, and logs in under the tagged standing name. The device is revoked, honestly closed, and renamed. The heir inherits nothing, so the old tag is current again | Reading | An heir of a closed device gets a new tag, and keeps the plain name |
| RADIUS takes every name. A shell logs in under another sign-in's tag, or under the tag of a future index, and then asks about commands over TACACS+ | Reading | Where a platform may ask, a tag must be current for its token |
| A box leaves a network's record and falls back into it. No edit names the network | Reading | Addresses are followed, and not records |
| A directory from before level 5 is restored under mirrors that are at 5, and has no retirements | Reading | A level that is gained with no list of bars retires the era |
| On IOS a box gets a new record. A login through the new shard leaves, and a later one through the lagging old shard takes the port and is revoked | Reading | The first login is in doubt until the horizon passes the edit |
| The same, but the revocation comes first, and the old region is cut off and has not heard of it. Doubt does not help, since no revocation follows the good login | The search, at 2 changes | After a change of region the port is treated as a shared line, until the horizon passes |
| A record leaves its address, is then revoked, and another record takes the address | The search, at 3 changes | A device's mark covers the addresses that it has left vacant |
| My mend of the change of region: a network gains such a box and is renamed. The mint then offered a name that the box refused | Random histories, and the search at 4 changes | A network passes on its boxes' crossings |
| A restore moves the horizon, so a crossing of a minute ago looked a day old | Reading the search's own assumptions | It counts as recent until the era is closed or the horizon moves again |

I had expected the doubt rule to settle the two-region case, and it was the search that showed otherwise. That mend takes something from users:
for about a day after an IOS device changes region, a principal whose plain name is retired cannot use it there. Refusing the edit during a cut
would not do, since the cut can begin just after the check.

## The search

`NameExplorationTest` runs the real `View` and `NameRules` on one principal, two boxes and two record names. A step is one of about 23 changes:
marks, logouts, closes, prunes, a new era, and edits with hosts and networks. It starts from five states on each of NX-OS and IOS, two of them just after an upgrade.

Interleaving mints, redemptions, lags and lost disks with those changes would reach only two or three steps. So a state holds instead *every* login that any
view so far could have taken, under every name, with a token from any earlier view. A revoked shell runs if any of them is live on its line. That covers whatever a shard
may lose, regain or move in a growth. A local lock appears as the mark that settles it.

| Changes | Histories | Time on four CPUs | Result |
|---|---|---|---|
| 2, in the test suite | 5,280 | about 12 s, with the rules taken out | Nothing wrong |
| 3, with `-Dchanges=3` | 119,642 | 39 s with the build | Nothing wrong |
| 4 | 2,726,234 | 3.5 min | Nothing wrong, once mended |

Each of 14 rules is also taken out in turn, and the search must then find a revoked shell that runs. Each needs at most three changes.

The search raised one false alarm, in which a shell logged in at a box's old address after a login at its new one. It now knows that order to be impossible.

## What the rules cost

A plain loop over 100,000 logins under sign-in names, with 20,000 token marks in the view, gave these times in its last three passes. The machine was shared, so they are rough.

| Call | Time |
|---|---|
| The marks alone, as before | 1.0 to 2.5 µs |
| `fate`, which includes them | 1.3 to 2.6 µs |
| `takes`, once for each redemption | 0.6 to 1.0 µs |
| `Touches.latest`, which is all that a command on a kept line needs of these | 29 to 40 ns |

So even a `fate` for each of 60,000 commands a second would take under a sixth of a core.

## What is assumed

- On IOS, a server of the box's own region does not lag by a revocation, a rename and a whole session on the same port. A lease bounds that lag to a few seconds.
  Treating every rename as a change of region would close it, but a bulk rename would then cost the plain name for a day to everyone who ever changed a password.
- A host record that keeps one of its addresses is still the same box.
- A revocation of a device does not reach a box that another record has already taken.
- The search takes it on trust that a shard replaces or shares a port, and flags doubt, as it should. The simulation tests that.
