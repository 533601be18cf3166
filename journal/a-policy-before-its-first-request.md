# A policy before its first request, and after an edit

## What a step from idle really is

`bench/peak.py`'s first three seconds also open all the sessions that a steady state would have. That is **four times the peak's logins**, and a command's wait counts its login's.
So the 650 ms that we had called the step to the peak is mostly a queue of logins at the shard. `--load=-E` starts empty, and is the step that a region takes from idle. Both are reported here.

## The cold seconds

At commit 4906e8b1, a new server's first six seconds at a fifth of the peak spent 0.7 s of CPU compiling roles, 0.6 s making their states, 0.3 s on Junos's patterns and 0.3 s indexing the grants, which all eight device threads did at once.
Nearly all of that fell in the first second, on threads that answer devices.

| Commit | Change | A command's p99 in the first three seconds, ms |
|---|---|---|
| 4906e8b1 | None. A fifth of the peak, with its steady state's sessions | 478, 311, 7 |
| d361d123 | Each distinct pattern is compiled once. States are made with no lists or streams. A background thread works out patterns, Junos's and the index. From idle to the whole peak; four runs, with 8, 6, 5 and 8 threads | 161, 6, 8; 152, 7, 3; 391, 429, 24; 193, 14, 7 |
| 9cf228f3 | That thread also compiles each whole role | 14, 18, 3 |
| 3abdc517 | It holds no lock, and much else has changed | **284, 559, 148** |

The last two rows are one run each, so **the gain is not shown**, and the aim of 50 ms is missed. We did not find what the last run waited for. Nobody was told to wait in it.
The changes of the second row were not measured apart. The server had had its policy for some seconds. A crowded server prepares nothing.

**A second bad stretch may come later**, from the sixth on, as shells add up while the optimizing compiler has yet to finish: 116 ms with no CPU withheld. The compiler takes seven seconds of CPU in the first six.

**A thread of low priority must hold no lock that others need.** The first version indexed the grants under the policy's lock. A lab on a machine with four times more threads running than CPUs then lost its lease once, and kept no logs.
We did not prove that the lock was the cause, and a later lab there lost its lease without it. The thread now takes neither that lock nor a role's.

## An edit of one grant

Any new estate made each of 26,000 shells work out its rights again, at about 15 µs each, mostly within a fifth of a second. With one edit a second at the peak, a cached command's p99 was 131 ms, against 23 with none (9cf228f3; 0.7 and 0.9 CPUs withheld).

| Option | Why or why not |
|---|---|
| Keep the looked-up user and device, and ask the policy again | Saves about half, by the profile. Not built |
| Number the edits, and note each group's last | A server that foresees a change has two policies that have parted, whose numbers would collide |
| **Stamp 64 slots of names with a new object at each edit** | Identity cannot collide. A shell keeps one `long`, and about one in thirteen is worked out needlessly |

With the stamps it was 50 ms against 12 (3abdc517; 0.3 withheld; one run). In seven of the ten seconds it was under 20. The aim, within a fifth, is missed.

An edit of a role, a principal or a device still voids every shell's rights, and any edit makes each device be found again.
