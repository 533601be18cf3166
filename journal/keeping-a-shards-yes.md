# Keeping a shard's yes

## Problem

Under release 0.4.0 a server kept a live line for 5 s, because a stop record at another server ended the line's rights and nothing
told this one. So a shell that had been idle for 5 s needed its shard for the next command, and was denied if an election took
too long. Each exec on a shared line, each start and each stop also waited for a commit.

With login names, no record ends rights. Only expiry, the directory and local locks do, and a server sees all three for its own region.

## Choice

A yes for a line of the server's own region is kept until its login expires. It names the shard's mark index, and is void
once the server's mirror has a later change that touches its user or its device.

These are the ways that were looked for in which it could outlive a revocation. `KeptLinesTest` plays the first, second, third and fifth.

| Way | Why it does not |
|---|---|
| A newer login takes an IOS port through another server, and is revoked | Its line has the same user and device, so its mark touches the kept line. It cannot be redeemed after the shard has its mark |
| A mark on a token for another device retires the standing name | This was a hole: a token's mark touched only its own device. It now touches all of the principal's lines that are not under a sign-in name |
| A logout | It is a mark |
| A deposed leader answers the read | The mirror is in the shard's log. A leader that has a mark also has every login from before it, and one that lacks the mark names an older index |
| A local lock in the device's home, seen from another region | It is not seen, so those lines keep the 5 s |
| A local lock comes while a read is out | The reply is checked against the locks before it is kept |
| A resend's receipt | It carries no verdict |
| A yes from before the level's commit | It lasts 5 s, and the commit touches every line |
| Group time is set forward | An entry ends by whichever of the monotonic clock and group time says so first |
| The line's shard changes | A shard gives no yes for a device that is not its own under its own view |

## Memory

An entry that lives for eight hours changes what the cache costs. At 3,000 sessions a second, the old limit of 500,000 lines would
fill in three minutes, and the old code then refused every new line.

| Option | Why or why not |
|---|---|
| Forget a line at any stop | The simplest. But a job's other shells on the line lose their yes, and then do not outlast an election |
| Keep all, and evict the idlest | Every server is always full, and its collector keeps moving dead lines |
| Count starts and stops, drop a line 5 to 10 s after the last, and evict the idlest of eight when full (chosen) | The count decides only how soon memory is freed, so it may be wrong |

The limit is now 100,000 lines. These options were weighed by reasoning, and only the chosen one was built.
Each entry also pointed at the estate under which its rights were worked out. Over hours that would hold many former estates, so the sweep lets them go.

## Listings

A command on a line that seemed stopped must list it again, but a kept yes never reaches the shard. So a line in use is read again
in the background every 15 s, and at its first command after a stop that this server passed on. Each record waits 50 ms before it is sent.
That fills batches, and lets the read for a session's last command arrive before its stop.

## What the first version missed

An admin's close of one line ends its logins in the shard alone, and is no change in the directory. A trial from outside found that every other server then
permitted that line's next command, 40 s later and however late, because the background read came after the yes.

A close could have been made to end no rights, but a program for release 0.4.0 may rely on that. So a yes that is over 20 s old is no longer used at once.
The server asks the shard first, and falls back on the kept yes if no answer comes in 50 ms. An idle shell still outlasts an election, and pays one read in its region.

## The Linux look-up

A look-up must refuse a name that is not current, or SONiC would keep an account for it. A server that is a moment behind
its shard would then refuse the very name that the mint has just offered. A fixed wait of 400 ms was the first idea. It delays each true
refusal, and is too short in a flood of marks. The server instead reads the line, which gives the shard's index, and waits for just that index.
