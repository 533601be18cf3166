# K55: three limits that had no test

**Found by** a model reader of this journal.

| Limit | What a test showed |
|---|---|
| A region that is a change ahead gets no decision during a directory election | It no longer occurs. Since 4382ee6 a witness takes marks from other regions while a directory member is silent. `CatchUpTest` holds that |
| A server that started while its store was down denies for a moment | In `CatchUpTest` it permits from the moment that the store is back. The denials that were [seen](checking-from-outside.md) came while the store was still down, and from cold code, which is K46 |
| Small changes starve a bulk one | It still occurs: `denial-small-changes-starve-a-bulk-one.py`. The change fails whole and visibly, with `conflict` |

Two fixes for the last were weighed, and neither was built. Holding small changes while a bulk one is planned again would delay the removal of a principal by up to a minute.
Letting a plan pass changes that touch none of its records needs the records that it read, which the directory never sees. And each passing change restarts the mirrors' drafts, so the switch would do all its work at once and cost leases.

## Turns for large changes

The first of those was built after all, with a bound. From level 4 a change of 1,000 records or more, amid other changes, first stages one empty chunk. Servers see that in their views, and hold new plans back
until it is gone or their request is 7 s old. At 10 s a request would be late, and the large change would then have it refused. The directory's rules are unchanged, and marks never wait.

We first took the turn only after a plan had been overtaken. Imports of 10,000 devices then passed in one run and failed in the next, on a loaded machine. A request that has become late is not planned again, which is the likely reason.

**Cost.** Such a change takes about 0.7 s longer, and others wait for up to 7 s. At first a dead server's turn made each of them wait so for two minutes, until its chunk was dropped. A model that reviewed the change objected, and a turn now lapses 7 s after a server first sees it.

**What is left.** A change that needs over 7 s is still overtaken: `denial-small-changes-starve-a-very-large-one.py`. The first script now exits 0, and `PlanTurnsTest` holds the waits.
