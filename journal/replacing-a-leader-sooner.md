# Replacing a leader sooner

**The problem.** At [ten times the peak](ten-times-the-peak.md), a shard answered nothing for 1.8 s after its leader was killed. The targets are 0.3 s for a kill, and 0.7 s for a leader that falls silent.
`bench/failover.py` now measures both. It gives three times from the fault: the election, the first answer, and the longest wait of any login.

## What it showed

All runs are at 300 logins a second with their commands, with a whole lab and its load on four CPUs of a shared machine. Each figure is one fault, in ms. Every answer was right.

| | Election | First answer | Longest wait |
|---|---|---|---|
| Killed, before (1deb4ecf) | 179, 247, 182 | 391, 357, 265 | 407, 441, 1,044 |
| Killed, after (cf7f9142) | 196, 216, 203 | 244, 244, 409 | 281, 256, 419 |
| Silent, before | 490, 451, 486 | 611, 524, 540 | 641, 621, 545 |
| Silent, after | 520, 483, 435 | 557, 498, 471 | 610, 502, 486 |

The later build also has other work on the login path, and resends its backlog by rank. So only the steps below are these changes' own.

## The changes

| Change | Its step | Gain |
|---|---|---|
| A follower asks its leader the moment that the leader's connection closes, and compares doubts every 5 ms. A winner does not rest before it applies | Fault to election | None that these runs can show. By the logs, the call to stand now comes within 20 ms of the closing, and the election 50 to 70 ms after it |
| A client leaves a question with each follower, which answers when it leads | Election to first answer | The median of six fell from 96 to 36 ms. A client polled every 40 ms, and rested for up to 300 ms after a slow answer |
| Followers that are short of CPU still replace a leader that has ended | Fault to election | Not measured. It matters only on a full machine, where they used to wait out the time-out |

**A wrong guess.** We took the followers' detection for most of the election's 200 ms. But the killed process's connections closed only about 140 ms after the signal. We think that the kernel frees its memory first.
Until then a killed leader looks like a silent one, and only a shorter time-out could win that time back.

## Not built

- **Polling faster.** Three hundred servers would flood the two members that are electing.
- **Warming the leader's code on followers.** Most of it is JRaft's replication, which runs only in a leader. The worst run above elected a member that had started 16 s before, and its first answer took 206 ms.
- **A shorter time-out.** Pauses of the collector or the host would start elections.
