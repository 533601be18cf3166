# A new shard ends tokens from after a restart

**Found by** a model that swept the simulation. Seeds 842000534, 842000654 and 920103014 refused a good token as `unknown_token`. It was not tried on a lab.

**Cause.** A shard that loses power counts a loss of state some seconds later, or at the heal of a cut, and keeps the tokens that it has minted meanwhile. An added shard instead calls `Transfers.distrust`, which drops all of its unspent tokens.
A scratch build that logged each dropped token, and who dropped it, showed three cases.

| Seed | Case | Now | `GrowthTest` |
|---|---|---|---|
| 920103014 | The sender lost power after its step had left it | Fixed | `soDoesItsNewShard` |
| 842000534 | The same, but the sender had also counted a loss before the growth. It tells of both as one, which begins at the earlier | Open | `alsoIfTheSenderHadCountedALossBeforeTheGrowth` |
| 842000654 | The new shard counted a loss of its own, and dropped its tokens when its next step arrived | Open | `aNewShardThatHasLostPowerKeepsTheTokensThatComeAfterwards` |

**Fix.** At level 4 the new shard keeps its tokens if the sender's loss begins no earlier than the last step that arrived. The sender then still has that step's fence, and cannot have spent a token that left.
The new shard's later checks on its senders already went by that rule. It costs nothing.

**Open.** The two other tests are expected to fail, and no check excuses those seeds. Their users must mint again.
The first needs each loss to be kept and sent by itself. The second needs a shard to know which parcels it may have had before. Neither was built, since a mistake there lets a token work twice.

**Wrong guesses.** The first scenario lost power after the growth had finished, and passed. We then took all three seeds for one case, and a sender's loss for the cause of 842000654.
We also thought that a step could begin while its sender was still in doubt, but the step before it waits for that doubt to end.
