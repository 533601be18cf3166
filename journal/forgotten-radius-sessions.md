# Disconnecting RADIUS sessions that a shard has forgotten

## The problem

Two tests were expected to fail. In both, a revoked RADIUS session was listed and got no Disconnect-Request.

1. A connection opens a further session after its shard has dropped the line, or after 64 other sign-ins have used the port. The start record's Class names the token, but a mark on a sign-in or a key is held against numbers that only the dropped row had.
2. A shell expired so long ago that the shard has only a note of it, and its user has a good login on the device.

## The first case

| Option | Outcome |
|---|---|
| Remember more rows | It only moves the bound |
| Test each marked sign-in against the 24 bits that a token's serial takes from it | Marks are kept as fingerprints, and cannot be listed. It would also miss keys, and marks on the user from before the start |
| Append the sign-in's serial, key and epoch and the mint's index to the one Class | Built first, and wrong. The manual of 0.4.0 says that Class is the token's id, and three cluster tests that rely on that failed |
| Keep that Class, and send the longer form as a second | Chosen. The device does the remembering. One that repeats only one of them still names the token |

A start with such a Class puts its login back on the line, with no rights. A session that is later folded into an unnamed row is judged from its task alone.
The receipt keeps the suffix, so a resend gets the same bytes. That is 44 bytes for each RADIUS login for a minute, and as many for each open session.

`SessionListingTest` tries each of the five kinds of mark before the start, a mark after it, and a port with a hundred other open sessions. The good sessions beside them must be spared.
What is left is a device that does not repeat the second Class, and names so long that the Class has no room.

## The second case

A note has neither a port nor a token, so the only request that could reach the shell ends all of the user's shells on the box.
`aNoteLooksTheSameWhetherOrNotAMarkHitItsShell` plays both histories, and gets the same listing. Keeping ports and sessions in the note would only move the bound, since a device that sends no stops adds lines for ever.
It is now in `docs/limits.md`. The test that demanded a request was removed, since it demanded the end of good shells.
