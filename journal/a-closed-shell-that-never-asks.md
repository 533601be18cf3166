# A closed shell that never asks

An admin closes a Junos or RADIUS line whose shell is in fact open, and later revokes its user. Release 0.4.0 listed the shell again.
With login names the revocation reported nothing, though the shell went on working. The script that showed a related fault in 0.4.0,
`report-reopened-junos-shell-vanishes.py`, had been deleted with the count of shells. The wrong guess was that a closed login needed
remembering only to bar its name. Where a device never asks, the listing is all that a revocation can give.

| Option | Judgement |
|---|---|
| Hide the rows, and keep the line's sessions | Not built. The session whose stop was lost would keep every later login listed, which is why the admin closed it |
| Leave a note of the user and device | Not built. It names no token and no session, and no stop could end it |
| Flag the row as set aside, and work out at each listing whether a mark hits it | Chosen. A mark still writes nothing. It adds a flag to a row and a count to a line |

The same gap had two more ways in, found by reading:

- `logins close --user` unlisted expired logins that no mark had hit. They are now set aside too.
- A mark between the listing and the close made the close drop a login that the admin had seen as live. That close is now refused.

A closed shell has most likely gone. So beside a good login it gets a Disconnect-Request only by its session's id.

It errs toward showing too much. If the closed session had no start record, or the line has over eight that await a stop, only a second close unlists it.
A line that is set aside shares the budget of expired lines. If it is dropped before any mark it leaves no note, since a note would undo the close.
