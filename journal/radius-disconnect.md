# Disconnecting revoked RADIUS logins

## The problem

A RADIUS device asks once, at login. A revocation reaches an open shell only if we send the device a
Disconnect-Request. Something has to decide which process sends it and when, and the hard case is a
region that learns the mark hours later, at a heal, among thousands of others.

## Options

Only the last was built. The others were rejected on paper, so there are no numbers for them.

| Option | Why not |
|---|---|
| The server that takes `revoke` sends it | It cannot reach a cut region's logins, and the job would have to outlive that server. Marks implied by an edit, such as removing a principal, never pass through `revoke`. A device also accepts requests only from servers that it knows |
| Each server reacts to each delta | A server that catches up by an image, or was down, sees no deltas. And 300 servers would each send one |
| The shard keeps a queue of disconnects in its log | Exact, but a new stored format, and work in the state machine during a heal flood, when P10 matters most. Members hold no keyring, so a server must still fetch and send |
| **One server a region reads the revoked logins whenever the mark index has moved** | Chosen |

## Why it is enough

The store already holds the truth: a login that a mark hits, on a line that is still open. Reading that
state, and not following events, makes a heal, an image, a restart and a change of sender one case. An ACK
closes the line, so the finished work is recorded with a command that already existed.

The sender is the first live server in the witness's report. That is no election: two may both send for
a moment, and the device answers the second with a NAK.

A pass reads every login of the region's shards, 5,000 to a request, at most once a second and only after a
change. An inventory with no disconnect port causes no pass at all. The cost of a pass under a heal flood is
not measured.

On a lab with two shards and two servers in the region and an 80 ms round trip, one revocation hit 300 logins on
four mock devices. Exactly 300 requests came, all from one server, the first 0.5 s after "saved" and the last at
6.8 s. That is one run.

## What changed on the way

- The first listing returned all matches among 5,000 logins. At 50 requests a second, the last of such a page
  would be sent 100 s after it was read, when its port could have a new, good shell. Pages now have a limit, and
  the sender asks for 50.
- While a shard catches up it passes through locks that were later released, and for that moment a good
  login looks locked. The simulation had found the same trap for bars. The listing uses the bars' rule
  (`Login.isDeadForGood`), or a heal could have ended good shells.
- "Session context not found" looks like success, and closing the line on it was tempting. But a device gives
  the same answer when it cannot match our attributes, and the shell is then still open. Only an ACK closes.

## Naming the session

Many devices find a session only by its Acct-Session-Id, which first appears in the start record. That record
names a user and a port, and on some platforms every shell has port 0.

| Option | Why not |
|---|---|
| Use the task that the store ties to the login | It is a guess. Two logins in quick succession swap their ids, and the device would then end the good shell and keep the revoked one |
| Use it for a login that is alone on its line | A shell that a local password opened sends a start record too |
| **Send the token's id as Class, and use the task only if its record repeated that** | Chosen. The task holds both, so the store does not change. A swapped tie names no session |

The request still names the user and port, since a device may use an id again after a reboot. Its ACK speaks for
one shell, so it does not close the line; the stop record does. No real device has been tried.

## What is weak

A failed request is not tried again until the sender changes: an
operator, told by an alert, can do more than a fourth copy would.
