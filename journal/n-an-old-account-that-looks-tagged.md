# An upstream never heard an old account that looks tagged

**Found by** a model tester of the clients. The last eight letters of `_adm.jstevens` spell a tag, so Latchkey judged that name itself, and denied it.

**Cause.** The spelling alone decided whose name it was.

**Fix.** A name with a suffix is the upstream's if no principal can have been given it. A removed principal leaves its retirement for good, so the view can tell, also for an abbreviated name.
The guard asks again under the lease, since a view may have been old at the first look.

**What stays denied.** In each case one history has an old account, and the other has a token's shell whose requests are the same. An upstream that permits unknown users would free that shell.

- The principal exists, or did.
- The region is cut off or catching up, so the principal may have been added meanwhile.
- A restore or an override may have lost the principal.

**Cost.** Audit records show such an account as a login name of `adm`, which is also what a search for it looks for.

**Test.** `UpstreamIT.anOldAccountThatOnlyLooksTaggedIsPassedOn`, which was expected to fail. It now also removes a principal, whose tagged shell must not reach the upstream.
