# A list of locks omitted one that its server enforced

**Found** by a model tester. It was known issue 57.

A region that is catching up enforces a lock from its notice, long before its view has it. Lists read the view alone. So did the `locked` status of a principal or device, the list of a job's keys, and `policy explain`.

They now read `Knowledge.enforcedMarks`. The marks that judge logins were not enough: those also take a device's *unlock* ahead, while the server goes on denying until the view has it. The list would then have omitted a lock again.

A server that is only slow to build its view knows the new locks by hashes, and cannot name them. Its list then says in `missing` that some may be absent, and `latchkey get locks` exits 4.

Test: `KnowledgeTest.aListHasALockExactlyWhileItIsEnforced`, with eight orders of locks and unlocks on either side of the view. No test asks the API of a region in that state.
