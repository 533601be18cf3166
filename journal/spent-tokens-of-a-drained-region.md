# Spent tokens of a drained region

## The problem

`DrainIT` failed in CI on 1 of 533 repeated redemptions. A token was spent in west, and shown again 6 s after west had been drained and switched off. It got `no_store` after 1.8 s.
Unspent tokens moved in a drain, but receipts stayed, and the manual said so. The test passed only when no repeat happened to straddle the drain.
A device takes an error for a dead server, so a mistyped or expired token had the same cost.

## Options

| Option | Judgement |
|---|---|
| Excuse it in the checker | No. A planned drain should cost nothing |
| Refuse whatever the new home does not know | No. A resend of an accepted login would change its answer (P2) |
| Have `drain` wait 65 s, until the receipts have expired | No. It slows every drain, and expired tokens would still need an answer |
| Move each receipt with its device | No. Receipts are packed by age, so every step would decode all of them |
| Copy an even share of the remaining receipts in each step | Built. A receipt is final, so a copy is as good as the original |

Receipts [now go with their devices](drains-and-restored-shards.md) after all. With even shares, a copy could lie on any shard of the host. `TokenSearch` asks the device's shard first, and the others only if that one knows nothing.
A token is unknown once its own shard says so, or once all shards outside its region do and the directory's majority confirms that the drain still stands. Without that last check, a server that had missed an `undrain` would refuse a good new token.

`drain` also returns 2 s after its last step, since a server may be that far behind and still ask the old home. The drill uses the same code, so it switches the region off 2 s later than before. The failing request came 6 s after, and the simulated test has no such wait.

## What is left

- A lost region hands nothing over, so its tokens still get an error.
- The cost of the copies at the peak has not been measured.
- A server that has yet to see the end of a second drain finds a good token, but answers an expired one with an error.

## A second drain

West was drained to central, undrained, drained to east and switched off, all within 45 s. 17 redemptions then got an error, 2 of them resends of accepted logins. No token worked twice.
Central still passed the tokens that it had given back on to west, and only west knew the way to east.

| Option | Judgement |
|---|---|
| The shard passes the request to west's host | No. A receipt may lie on any shard, and two former hosts would pass it to each other |
| The server searches for every unknown token while any region is drained | No. A cut region could no longer refuse its own expired tokens (P7) |
| The shard answers that the token has moved on, and the server then searches | Built |

`faults/regions/round.py DIR twice 36` then served all of 1,850 good redemptions, and all of 1,619 resends agreed.

A sweep of `--draining` from 771090001 was stopped after about 900 seeds. Six failed, and each fails in the same way without this change. None has been traced.

| Seeds | Failure |
|---|---|
| 771090398 | P7: a cut region answers `no_store` |
| 771090403, 771090768 | A calm region answers `no_store` |
| 771090861, 771090886, 771090896 | P2, after a whole shard was wiped or restored: a request is refused as `unknown_token`, and its resend for another reason |

## What the runs showed

A check from outside on a lab had 11 failed resends before the change, and none after it with the same plan and seed. Errors in a plain drain fell from 30 to 0 of 907.
Seed 374000106 of `--draining` is clean. That does not show that its P2 failure is mended, since any change to the logic gives a seed another run.
