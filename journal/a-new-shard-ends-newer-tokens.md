# A new shard ends tokens from after its sender's restart

**Found by** a model that swept the simulation. Seeds 842000534 and 842000654 refused a good token as `unknown_token`. It was not tried on a lab.

**Cause.** A region is growing, and a sending shard loses power. It counts a loss of state some seconds later, or at the heal of a cut, and keeps the tokens that it has minted meanwhile.
The new shard then allows for the same loss in `Transfers.distrust`, which drops all of its unspent tokens. Those that it minted itself after the restart cannot have been spent at the sender. Their users must mint again.

**Open.** No fix was tried. One would have to tell those tokens from the ones that came in a parcel, and a mistake there lets a token work twice.

**Test.** `GrowthTest.soDoesItsNewShard` is expected to fail. Its control on the sender's own devices passes. No check excuses it, so those seeds still fail.

**A wrong guess.** The first scenario lost power after the growth had finished, and passed. It takes a step that is still under way.
