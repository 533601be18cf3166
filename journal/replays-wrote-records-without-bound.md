# Replays of a spent token wrote records without bound

**Found by** a model tester of the audit log, by reading.

For as long as its receipt lives, each replay of a spent token wrote an `already_used` record, outside the limit for callers without a credential. So did each copy of a refused request.

They now count against that limit. Their source is the token and not the device, or wrong passwords at the device's prompt could hide the one replay that shows a theft.
The cost is that past 200 in 10 s they are only counted. `DepositsTest.theRecordsOfATokensReplaysAreRationedApartFromItsDevices` shows it.
