# A Disconnect-Request on old news ended a good shell

**Found by** a model tester of clients and devices, with `denial-disconnect-widens-on-old-news-and-ends-a-good-shell.py` and `report-removed-device-stays-unstoppable-after-its-ack.py`.

## How it showed

- Two copies of a request were lost, or its sender was paused. Meanwhile the revoked shell ended, and its user got the same port again. The device refused the old session's id, so the request was sent without one, and ended the new shell.
- A removed device acknowledged the end of a session, and its login stayed `unstoppable`.

## The cause

Whether a request might end the whole line was decided once, from a listing that could be half a minute old by the last copy. And an acknowledgement for one session left the rest to the stop record, which no server takes from a removed device.

## The fix

The sender lists the line again just before every copy that names no session, and applies the same rule as at first. A listing of one principal on one device now reads just their lines.
A removed device's line is closed once it has acknowledged as many sessions as the line counts. Both work at every level.

We weighed dropping each such copy once its listing was a second old. Then one lost datagram would cost 5 s, and a second address would never be reached.
The tester suggested sending a removed device no id at all, but some devices insist on one.

## The cost

One more read of the shard for each such copy, and none is sent while the shard is down. A shell that opens between that read and the datagram can still be ended.

## The tests

`ExchangeTest.butNotIfAGoodShellHasTakenItMeanwhile` and the next, `LedgerTest.aRequestUnderWayMayEndItsLineOnlyWhileThatHasItsShellAndNoGoodOne` and `aLineHasEndedOnceAllItsSessionsAreAcknowledged`.
