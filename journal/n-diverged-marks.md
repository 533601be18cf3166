# Diverged marks went unnoticed, spread, and were forgotten in a cut

**Found by** a model tester of the operator's tools, with `revocation-diverged-region-serves-unnoticed.py` and `revocation-diverged-region-serves-again-in-a-cut.py`. Both need a directory that has
lost saved changes, as after a `vouch` for a restored disk. Rank 1.

## How it showed

1. One region had more lost changes than its tail of deltas reaches back. It stayed `current`, and never enforced a new lock. The other regions then took its image, whose index was higher, and dropped that lock too.
2. A region that had noticed, and refused, served again as soon as it was cut off.

## The causes

1. A chain that cannot be compared was taken for one that agrees. An image from another region's witness was taken with no check of its history.
2. The contradiction was a field of one round. The next round with no answers took the branch for a cut.

## The fix

- A round confirms only if some answer could be checked: it is at or past the mirror's index, or within the tail (`Divergence.isRuledOutBy`). One such answer is enough, or a member that lags far would stop a region whose other member is well.
- An image from a witness is taken only in a cut, when there is no directory to ask. Its deltas carry a chain, and are taken as before.
- On a contradiction, or after 20 rounds that nothing could check, the witness commits `Diverged`. That sets its newest confirmation to none, so every later leader finds the region past its ceiling, until a round confirms again.
  We first planned a flag of its own, with a place in the snapshot and in each report. The confirmation already had all of those.
- Deltas from the directory that do not fit the mirror count as a contradiction too. They used to look like a slow catch-up.

## What is left

While no majority of the directory answers, a witness may still take a diverged one's image. It then refuses once the directory is back, but serves from that image until then.

## The cost

`Diverged` needs level 4. A witness that has just taken an image which only a dying leader had gives no lease until the election is over.

## The test

`DivergenceTest`.
