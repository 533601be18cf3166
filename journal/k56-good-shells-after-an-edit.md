# K56: a good shell was denied after an edit of its record

**Found by** a model tester of shells, with `denial-second-address-returns.py`, `denial-renumbering-rolled-back.py` and `denial-closed-shell-is-lost-to-own-ports.py`.

| How it showed | Cause | Fix, from level 4 |
|---|---|---|
| A record dropped one of its `other_addresses` and took it back. An ended shell came back with its bar | The record inherited the copy that it had left at that address | It does not, if its first address, platform and region have been the same throughout (`Succession.hasKeptItsBox`) |
| A box went to a new address and back, inside a network's record. Its shell was listed as revoked | The network inherited the login as revoked, and handed it back | A login that the heir names already stays as its own marks have left it |
| A line was closed, and its box changed to own ports. The closed shell's late stop ended a newer one | A shared line has no port, so its closed shells had nowhere to go | For 10 minutes, a stop with no start ends nothing on any port of that name and remote address |

**Tried and dropped.** The third could have used the notes of dropped shells as they are. Those last for a million records, which on a quiet shard is for good, and meanwhile no stop would end a shell's rights on a device that sends no starts.

**What is left.** If the shell ends while its box is at the other address, the network's copy still comes back as revoked, and bars its line until a close. The same goes for logins that have lost their names.

**Tests.** `OtherAddressesTest.anAddressThatComesBackBringsBackNoShellThatHasEnded`, and in `ShellsInDoubtTest`, `aBoxThatReturnsToItsAddressInANetworkKeepsItsGoodShells` and `theLateStopOfAClosedShellEndsNoOtherOnceTheBoxHasOwnPorts`.

## What the simulation found later

In seed 734200435 of `--moving`, a record was removed, added again and moved before it took its second address back, and an ended shell barred a good one. Seed 160 did the same after a rename.
Only the first address need have been the same throughout, since each of those steps hands the lines on (`OtherAddressesTest.norIfItsRecordHasChangedItsRegionOrNameMeanwhile`).

In seed 734200719 the first address had changed too. The old box may then have stayed behind with its shell open, and be the one that the record now names. So its copy still bars the line once a mark hits it (`DeniedShellsTest`).
