# Look-ups that were paired with the wrong password (K8)

**Found by** a model tester of [K8's fix](k08-linux-lost-start.md), and the last two by a developer who narrowed the simulation's excuses.

| How it showed | Cause |
|---|---|
| `denial-stray-look-up-never-ends.py`: a mistyped token kept a line from emptying | A word that is no token never reached the shard |
| `revocation-token-takes-anothers-look-up.py`: a revoked shell ran | A look-up on a name with no shell was not remembered, so its token took off a further session's |
| Two logins that overlapped kept a line from emptying, with no fault | A look-up could not be taken off once any start had come |
| Seeds 43 and 106: a further session of a closed login was barred by an old mark. With its start lost, no mark would have found it | A look-up was not counted beside logins that were only set aside |

**Fix.** From level 4 a shard keeps a prompt for each connection that was looked up and has yet to log in (`LookUps`). A server tells the device's shard of each refused password (`Mistype`).
A password takes off a look-up only if no prompt is waiting, and only once however often it is resent.

**Considered and dropped.**

| Idea | Why not |
|---|---|
| Each wrong password takes off a look-up | sshd allows several on one connection, so they would take off those of other sessions |
| A mint passes over a name that counts only look-ups | It would spare the good shell. But anybody could then use up a user's names with no password, and a host that looks up twice would make a new account at each login |

**What is left.** An abandoned prompt still looks like a session whose start was lost. So does a login's look-up, if a prompt was abandoned in the 2 minutes before it. That is new for a prompt on a name with no shell.
A login with no look-up can take off a further session's, now even after a start.

**Cost.** A log entry for each refused password of a known user on Linux, and a remembered id for each attempt there.

**Tests.** `LookUpsTest`, and both scripts.
