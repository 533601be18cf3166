# K110: a logout on IOS leaves the shell running

## Who found it

A model tester of the core. The swap of addresses came from the journal.

## How it showed

Two runs of a job minted together and used one vty in turn. The second logged out, and its shell ran on the first one's login.

## The cause

A login whose token is older than the port's last login may be a late copy of a request, so both stay on the port. Any live one permitted it.

## The fix

The newest login's end ends the port. So does an older login's logout, until its stop or a later login's start shows that the port changed hands.

When a record takes an address that another has had, either box may be there. Its older plain-name logins now end if their principal has had a logout within the horizon, as they already did after a revocation.

## Tests

In `LoginRightsTest`: `aLogoutEndsAPortThatAnotherSignInUsedJustBefore`, `aLateCopyOfALoginKeepsNoLoggedOutShellRunning` and `aSwapOfAddressesRevivesNoLoggedOutShell`. An older test there required the bug, and now lets the first shell stop.

## What it costs, and what was dropped

Going by the newest login alone needs no records, but permits a logged-out shell behind a late copy. With no records, that history and two runs in turn send the same requests, so the port is denied.
A good shell therefore ends if two runs share a vty within a token's life, the first logs out, and both its stop and the second's start are lost. A box that really moved to a used address likewise loses the shells of users who have logged out elsewhere. Both need level 6.

## Second pass

A model tester of this fix found that one lost stop was enough: the second run's exec was refused, so its start never came. A late copy brings no exec. So a refused exec is now put to the shard, which lets go of logins that had logged out before the newest one (`LogoutTest.theNextRunOpensItsShellOnThePortThoughAStopWasLost`).
That is wrong only if a login sends its first exec after its own logout, and a late copy lands in between.

So the two histories do differ, by their execs. With no accounting, a logout after the second login still ends that shell. Mending it means counting every exec on IOS, most of which never reach the shard. `LoginRightsTest` has it as a known issue.
