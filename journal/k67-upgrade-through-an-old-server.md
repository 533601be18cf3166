# K67: `upgrade` through a server that was left out

**Found by** a model tester of the operator's tools, with `report-upgrade-through-a-server-that-was-left-out.py`.

## How it showed

Through the one server on the old release, `upgrade` said that level 2 was committed, and exited 0.

## The cause

Both numbers that the command compared came from that server.

## The fix

The command fails if the server supports less than the command's own level.

## The cost, and what is left

Half of K67 is open. A witness knows its servers only from their polls, in its leader's memory. One that was down through a change of leader is unknown, and `upgrade` does not wait for it.
A fix needs a replicated list of servers, and a way to retire one. It could not apply to the upgrade that brings it. It was not tried.

## The tests

`UpgradeCommandTest`. The script exits 0. `UpgradesTest.aLevelWaitsForAServerThatWasDownThroughAChangeOfLeader` shows the open half, and is marked as a known issue.
