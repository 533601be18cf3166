# A sweep of the testers' scripts

Model testers had shown the bugs of 0.5.0 with 126 scripts. Many of those bugs were called fixed on a unit test's word, and their scripts had not been run again. A model fixer ran them all, unchanged.
Each had a lab on four CPUs, which light scripts shared in pairs, and a network namespace of its own. The first 105 runs were at 28db36a8, and the rest at 64363f3b.

| Scripts | Run | Exit 0 |
|---|--:|--:|
| The 126, and two variants | 128 | 119, one of them only when run again alone |
| Those of the next testers' finds | 28 | 26 |
| Those of bugs that were fixed before 0.5.0, and four variants | 13 of 155 | 13 |

## What did not exit 0

| Script | Why |
|---|---|
| Four runs on old passwords | Their set-up failed, since [a new upstream barred every old password](n-a-new-upstream-barred-every-old-password.md). They passed after that fix |
| An upstream's shell after a heal, and an API certificate that cannot serve | Their set-up failed, on a denial's wording and on a certificate that was never read again. They passed after those fixes |
| A starved server, an isolated server, and unspent tokens after a loss of power | Known issues |
| Kafka with OAUTHBEARER | **It had never been fixed, nor listed as a known issue.** [It is now refused](n-kafka-with-oauth-delivers-nothing.md) |
| A local lock in a drained region | It expects one row for the lock, and the fix lists it in both regions that hold it. A copy that allows that passes every check |
| A command that never learns that a server hangs | A second lock took 5.1 s beside another lab, where the script allows 4. It passed alone. We did not trace the 5.1 s |

Another model fixer found that an older script's set-up no longer holds, because the command now remembers a silent server. `faults/security-unlock-fails-over-past-a-newer-lock.py` clears that memory between its rounds, and checks the same.

## A mistake of our own

Both runs of K116's script first failed in their set-up. With only loopback in the namespace, Netty warns that it has no hardware address, and the script reads that as part of a command's JSON. With a second, unconnected interface both passed.
