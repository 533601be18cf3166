# Rotating keys without downtime

## The problem

A cluster has two keys that every process shares: the authority, and the key that seals secrets and signs
sign-ins. Processes can only change one at a time. `init` kept no copy of the sealing key outside the servers'
folders, a process trusted exactly one authority, and nothing could write a folder a second time.

Reading `EstateEditor` showed a worse fault. An enrolment's version was a hash of its *sealed* bytes. With a new
first key, applying an unchanged file would have revoked every engineer in it, with no resealing asked for.

## Telling a reseal from a new secret

Only servers have the keyring, so the directory cannot compare two sealed secrets. These were weighed, and only
the last was built.

| Option | Why it lost |
|---|---|
| Version from the password hash alone | No change of format. But after a change of the code secret alone, a server that lags could still have a code of the old secret accepted |
| A flag on the edit that says "revoke nobody" | The version would still move, which fails sign-ins and invitations under way. `apply` would have to open every secret to set it |
| **Store a version, hashed from the password hash and the plain secret** | One more stored field. A secret has at least 128 bits, so the hash helps no guesser |

A reseal could have been an ordinary put of every record. But a large one is staged for seconds, and would bring back
a device removed meanwhile, or the password that an engineer had just replaced. So its edits compare and swap
(`ResealingTest.aChangeThatOvertakesItStands`).

## Three steps, as files

Add, use, drop: any two processes at most one step apart accept each other. The first design kept the keyring as one list,
with "use" swapping its two keys. A list does not say which key is the new one, so "use" typed twice and then "drop"
would destroy the key that everything was sealed with. Now the state is which of `KEY.next` and `KEY.old` exists,
a step out of order is refused, and a dropped key is kept aside. The authority uses the same class.

Processes read their keys only at the start. Reloading would save restarts, but a rolling restart has to work
anyway. Nothing checks that every process has a step before the next is taken; the runbook asks for it.

`issue` writes no data directory. A freshly formatted one would pass for a member that has lost nothing.

## What the runs showed

`MaintenanceIT` does three rolling restarts of 18 processes, replaces two members, and takes every step of each rotation, at 20
sessions a second. All three runs had 7 CPUs, shared with other builds, and no start-up cache.

| Run | Load | The work took | Permits and denials checked | Violations |
|---|---|---|---|---|
| 1 | 90 s | 128 s, so its end had no load | 30,491 | 0 |
| 2 | 170 s | about 115 s | 60,187 | 1 wrong denial, `no_lease` |
| 3, with the servers' threads sampled | 170 s | about 100 s | 58,929 | 0 |

In run 2 a server that had just restarted denied a good command. The first guess was that it had opened its ports without
a lease, after its 5 s of patience. Its audit log showed otherwise: it had a lease and used it, and then wrote nothing at
all for 2.07 s, while the region's other server went on steadily. Its 1.5 s hold ended 0.7 s late.

Run 3 read each server loop's `schedstat` every 50 ms. In the worst 2 s, a new server's loop had 0.11 s of CPU and waited
1.80 s on the run queue. No loop's worst window had over 0.31 s of CPU, and the longest safepoint was 0.79 s. So the
likely cause is starvation, as seven JVMs start at once; run 2 itself was not sampled. A starved server is a
paused one, and refusing is its right answer, but the checker was told of no pause. The test's checks stay as they were,
and it runs only when named.

A separate model review: the longer load is stricter. Leaving the test out of the suite is weaker, and the
cause of run 2's wrong denial is inferred, not shown.

Following the deployment page found a real fault: a new cluster's servers hold leases before the directory has its first
admin, and called that admin's key wrong. They now answer 503.

Later, [a starved server learnt to hold requests back](a-cold-server-under-a-stampede.md), and new processes to warm up sooner.
At ca3ef17, on the same 7 CPUs, the test had no violation in 52,214 answers, and it is back in the suite. That one run
does not prove the cause of run 2's denial, which came at a far lower load than the stampede's.
