# An exec that is sent twice before the box's clock is known

A model tester of the record found it, in round `uprestore` with seed 856768263. A job's logged-out NX-OS shells got four permits, 6 to 9 s after the last live shell on their line had stopped.
One of them had sent its exec again, past a server that was stopping. The shard's leader ran 0.3.0. The simulation shows the same at level 4.

## The cause

Both execs are counted, so the line has a place that no start of its own will fill. A later login's start fills it, and brings that login's rights.
The stop then takes off that place, and the later login's own place keeps the rights until that login expires or logs out.

`RightsGuess.startedBy` passes over such a place only if the shard knows the box's clock. A start shows the clock if it comes within 250 ms of its login, on a line that counts nothing else.
The spare place therefore keeps every start on its line from showing it. The record does not say whether the shard knew that box's clock, so this cause is shown only in the simulation.

We first guessed that the start also had to be slow, as it was in the record. A prompt one fails too.
The older test in `ShellRightsTest` passes because its second exec comes after the start, which has shown the clock by then.

## The test

No fix was tried. `GuessedRightsTest.norIfItsExecWasSentTwiceAndNoClockIsKnown` is expected to fail.
Its two controls pass: one sends the exec once, and in the other an earlier login on the box has shown the clock.

[Evidence that was thrown away](evidence-that-was-thrown-away.md#what-still-cannot-be-decided) has the same result for a device with no times, and for a next login within 3 s.
