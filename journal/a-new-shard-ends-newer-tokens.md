# A new shard ends tokens from after a restart

**Found by** a model that swept the simulation. Seeds 842000534, 842000654 and 920103014 refused a good token as `unknown_token`. It was not tried on a lab.

**Cause.** A shard that loses power counts a loss of state some seconds later, or at the heal of a cut, and keeps the tokens that it has minted meanwhile. An added shard instead calls `Transfers.distrust`, which drops all of its unspent tokens.
A scratch build that logged each dropped token, and who dropped it, showed three cases.

| Seed | Case | Now | `GrowthTest` |
|---|---|---|---|
| 920103014 | The sender lost power after its step had left it | Open | `soDoesItsNewShard` |
| 842000534 | The same, but the sender had also counted a loss before the growth. It tells of both as one, which begins at the earlier | Open | `alsoIfTheSenderHadCountedALossBeforeTheGrowth` |
| 842000654 | The new shard counted a loss of its own, and dropped its tokens when its next step arrived | Open | `aNewShardThatHasLostPowerKeepsTheTokensThatComeAfterwards` |

**A fix that was undone.** ad914f07 kept the new shard's tokens if the sender's loss began no earlier than the last step that arrived. We reasoned that the sender then still had that step's fence, and so had spent none.
A model tester showed on a lab that 52 tokens then logged in twice, with `loss-token-works-twice-after-an-override-amid-a-growth.py`. The sender's leader logs the fence alone and dies. Its followers spend the tokens and lose their disks, and an override commits the leader's fence.
No seed of 1,500 had shown it.

**Open.** The three tests are expected to fail, and no check excuses those seeds. Their users must mint again. A fix would have to tell a shard's own tokens from those that came in a parcel.

**Wrong guesses.** The first scenario lost power after the growth had finished, and passed. We then took all three seeds for one case, and a sender's loss for the cause of 842000654.
We also thought that a step could begin while its sender was still in doubt, but the step before it waits for that doubt to end.
