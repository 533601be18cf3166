# A local lock was sent on from a region that its box had left long before

**Found by** the simulation, in runs that move devices and take local locks.

**How it showed.** A device moved from the east to two other regions in turn. An admin later locked it in the east, just as it was renamed. The east sent the lock to the box's region, which enforced it.

**Cause.** The index at which a name was succeeded was taken for every earlier home of that name too.

**Fix.** It now counts only for the incarnation that was succeeded.

**Test.** `LockedBoxesTest.norDoesOneLeaveItsEarlierHomesAgainWhenItIsRenamed`. It has not been shown on real processes.

**A lead, by reading.** A lock on a whole network, taken outside its region, may be sent there when a box of the lock's region falls into that network.
