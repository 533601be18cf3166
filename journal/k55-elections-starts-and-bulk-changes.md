# K55: three limits that had no test

**Found by** a model reader of this journal.

| Limit | What a test showed |
|---|---|
| A region that is a change ahead gets no decision during a directory election | It no longer occurs. Since 4382ee6 a witness takes marks from other regions while a directory member is silent. `CatchUpTest` holds that |
| A server that started while its store was down denies for a moment | In `CatchUpTest` it permits from the moment that the store is back. The denials that were [seen](checking-from-outside.md) came while the store was still down, and from cold code, which is K46 |
| Small changes starve a bulk one | It still occurs: `denial-small-changes-starve-a-bulk-one.py`. The change fails whole and visibly, with `conflict` |

Two fixes for the last were weighed, and neither was built. Holding small changes while a bulk one is planned again would delay the removal of a principal by up to a minute.
Letting a plan pass changes that touch none of its records needs the records that it read, which the directory never sees. And each passing change restarts the mirrors' drafts, so the switch would do all its work at once and cost leases.
