# Shells that cannot be told apart

Three limits permit a shell that should have ended. This narrows each to what no server can decide. A server sees only requests: a device's address, a name, a port, a remote address and a command. It cannot ask a device anything.

## A close revives a revoked shell

Take a shared line. In both histories Alice logs in as `alice` and is revoked, her session's stop arrives, an admin closes her name, and she logs in as `alice` again from the same address.
In the first her old connection has gone, and the new shell sends a command. In the second the old connection was kept with no session, and now opens one whose start is lost, and sends that command.
Every request is the same, so one answer is wrong. A server that denies it can never give a plain name back. That is what Latchkey does until an admin closes the name, and no offered name needs a close.

The argument does not cover a close while the revoked shell is still listed, or still sending commands. Refusing while it is listed only adds a step, since lost stops are the usual reason for the row. A command from before the close proves nothing either, since the admin ends the shell after seeing it, and the stop may be lost.

A command after the close does prove it. From level 6 the server tells the shard, which lists the shell again and refuses logins on its line until it stops or the line is closed. `LoginRightsTest.aRevokedShellThatAsksAfterItsNameWasClosedKeepsItsLineUntilItStops` shows that.
It costs a log entry for each batch of such denials. Linux is left out: its look-ups come on the same line before any login, and its mints offer no other name.
A shell that is silent from the close until the next login is still revived, and `LoginRightsTest` has that as a known issue.

## An ended shell works beside a live login

Two sign-ins log in under one standing name from one address, and one logs out or expires. A command from either shell is the same request. Denying it would let every run of a job end all its other runs' shells, and would end a new login when an old one expires.
So this is a choice between two wrong answers, and it permits. `logout --revoke` makes the other choice.
Denying only while the ended login is listed does not help. A login stays listed until every session of its line has stopped, so one long shell keeps all short runs listed. `LoginRightsTest` has this as a known issue too.

It needs a name that two sign-ins share. A mint offers one only on Linux, whose checks are advice anyway, and on NX-OS past 16 names in a day. Otherwise a logout is final under the offered name, now [on IOS too](k110-a-logout-on-a-shared-port.md).
An expired shell also works beside a later login of its own sign-in. A name for each login would end that, at the cost of an account for each on some devices.

## A shell that never asks

After its login such a device sends nothing that waits for an answer. So nothing a server says can reach the shell, but for a Disconnect-Request and the time limit in the login's reply. What is owed is the list of those shells, and the request.
`faults/every_ending.py` checks both for twelve ways to end access in six places.

After `drain --lost`, the logins that the lost region took are unknown outside it: the host has the same state whether or not one was taken in the cut. The report says that shells may be missing.
