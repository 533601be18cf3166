# K64: the retention stopped at one bad file, or on a full disk

**Found by** a model tester of the audit log, with `denial-retention-stops-at-one-bad-file.py`.

## How it showed

With a damaged `.delivered` file, or no byte left to write one, a member deleted nothing. So shortening the retention could not free a full disk.

## The cause

The tidying pass was one chain of steps, and saving those files came before deleting.

## The fix

Each step is tried by itself, and so is each deletion. A `.delivered` file that cannot be trusted means that nothing of that one server has been delivered, until the server says otherwise, which it does every 5 s.

## The cost

None.

## The tests

`ShelfTest.theRetentionGoesOnThoughWhatHoldsItBackCannotBeSaved` and `aDamagedHoldReleasesNoneOfItsServersRecordsAndAllOthers`.
