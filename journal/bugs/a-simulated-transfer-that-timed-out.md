# A simulated transfer timed out behind others

`MarksAheadTest` gives a region 90 s to fetch an image over a thin link. It had taken 60 s, and at ef804ee2 it began to take 93.

We first suspected the leader's new queues and the flat tables. Undoing each of four commits in turn showed that only ef804ee2 mattered, though that commit is about tunnels.
With it, the witness fetches from a directory member that it had not used before. Pages that it asked for together arrived out of order. The first had only 5 s, and timed out behind the others, so pages were fetched again.

A real link restarts a transfer's time whenever its connection carries bytes, and the simulated one did not. It now does so when another reply of 64 KiB or more has arrived (dc8773a7). The catch-up takes 70 s, and the test is unchanged.
A separate model review read the change against the real link, just after it was committed, and accepted it.
