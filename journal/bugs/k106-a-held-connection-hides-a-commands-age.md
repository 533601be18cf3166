# K106: a held connection hides a command's age

**Found by** a model tester of the core, and left half mended by [the first fix](k106-an-owed-denial-comes-late.md).

**How it shows.** A server is paused for 3 s or more, and a shell is revoked meanwhile. Its command waits on a held connection, and another packet follows it. The woken server took up to 0.5 s to deny, and the device may have run the command by then.

**Cause.** We had chosen that wait, so that a slow lease or shard would not cost a good command. It was the cure of [K136](k136-the-drill-that-denied-two-commands.md).

## Two histories

The pause lasts 4 s, and the newest packet is 0.1 s old. The server has run for 0.1 s, and has no verdict yet.

1. The older command is 2.85 s old, and its shell was revoked in the pause. It must be denied now.
2. It is 1 s old, and its shell is good. It could wait.

The server has seen the same bytes and the same times in both. It is denied in both.

| Other ways to tell them apart | Why not |
|---|---|
| Read one packet at a time, each with the kernel's time stamp | Linux joins queued TCP segments, and keeps the newest stamp |
| Have a ring or another thread read during the pause | Those stop with the process |
| Wait longer under a lease, if no mark concerns the line | The line may have been closed, or its login expired, and only the shard knows. K136's user had marks, so it would not have been spared |

The first two are from what we know of Linux, and were not tried.

**Fix.** One constant fewer: such a command has the same 0.1 s as any whose device is about to give up.

**Tests.** `ConnectionTest.norAfterALongerPauseWhenItMayBeJustUnderThreeSecondsOld` was expected to fail, and passes. `faults/revocation-held-connection-hides-a-commands-age.py` shows it on a lab, where three denials of three came after 3.21 s, and now come in time.

**Cost.** A good command in that place is denied if its server needs over 0.1 s, as it does for an uncached line in a far region.
With its own shard, on a machine with no idle CPU, one command in four was.
So `faults/denial-held-connection-misdates-a-good-command.py` now uses the server's own shard, and fails on a denial within 0.1 s, or if none of its three commands is permitted. The drill's checker [excuses](../../docs/internals/excuses.md) that denial behind a later packet. A [second reader](../c-a-second-reading-of-changed-tests.md) added both conditions.
