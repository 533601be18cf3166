# Releasing 0.6.0

## Level 6's samples

They were made from 97875fec, once shapes were frozen. The samples of levels 1 to 5 are unchanged.

Level 5's scenarios and eight of the newer tests' reach most of level 6's parts. `RareShapeScenarios` makes the rest, mostly of upstreams, audited overrides and outlines, whose own tests use no simulated cluster or have snapshots too large to keep.
A region's doubt needs thousands of devices in one change. That scenario adds them inside a network, so the late witness's snapshot stays small.

The test had a hole. It finds what is new by `@Since`, and three records that nothing else holds had none: an override's unread period, a lock's origin, and an outline. Their parts were never asked for. They now name their level.

The backup and the audit files come from a lab of the same commit. A lab's backup has no notices, so `late.backup` is that view with a notice and an outline added by a small program.
What is only sent, such as a request or a listing, has its shape in `shapes-6.txt` and no sample. Nor has a server's `for-the-witness.snapshot`, whose pages are those of a shard's log.
