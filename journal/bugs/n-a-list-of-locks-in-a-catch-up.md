# A list of locks omitted one that its server enforced

**Found** by a model tester. It was known issue 57.

A region that is catching up enforces a lock from its notice, long before its view has it. Lists read the view alone. So did the `locked` status of a principal or device, the list of a job's keys, and `policy explain`.

They now read `Knowledge.enforcedMarks`. The marks that judge logins were not enough: those also take a device's *unlock* ahead, while the server goes on denying until the view has it. The list would then have omitted a lock again.

A server that is only slow to build its view knows the new locks by hashes, and cannot name them. Its list then says in `missing` that some may be absent, and `latchkey get locks` exits 4.

Test: `KnowledgeTest.aListHasALockExactlyWhileItIsEnforced`, with eight orders of locks and unlocks on either side of the view. No test asks the API of a region in that state.

## Two listings after a heal

The [outside check](../c-outside-check-of-0.7.0.md#two-listings-lacked-locks) saw two listings that lacked 23 pairs of locks, and had not recorded `missing`. Its record of that server's status settles it.

Both requests waited, since the server had no lease. It got one within 3 s, with its view at index 92. Each listing has every pair up to index 73, and none from 94 on, so it is that view's.
The server then called itself `unsure` though its confirmation was 1 s old. Under a lease it does that only while `Knowledge.isOverdue`, which is the very test that adds `missing`. So the listings said that they were incomplete, and no lock was lost.
