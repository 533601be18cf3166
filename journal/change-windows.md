# Change windows

## The problem

Rights could not be given for one night, to one person, or with a second person's consent. They had to end on
time inside a cut, where the directory cannot be reached, and for lines that a server has cached.

## Decisions

**A grant's end is a condition, not an event.** A job that removes expired grants would be simpler, but it is a change,
and a cut region gets no changes. So every question about rights carries an `Occasion`: group time and the user's address.
There is no overload without one, so the compiler found every place that decides. A shard uses its log's time, which keeps replicas equal.

**The shard judges the address.** The server could have vetted it, with no new field in the log. But its view may be behind the shard's,
and a refusal spends the token. A redemption now carries the address, at about 12 bytes.

**A cached line remembers a period**, which is the number of starts and ends before now. With no timed grant that is a search of an empty array.
Keeping the next edge of the line's own grants would recompute less often, but needs a second result from the policy.

**Two lists, not a product.** Plain grants are indexed by pairs of groups. With 1,000 names on each side that would be a million entries for one grant.
Narrow grants are listed under each side, and a search reads the shorter. Thousands of timed grants for the very same groups on both sides are read one by one, time first.

**A request is a grant.** A new kind of record would have needed its own place in images, notices, backups, late witnesses and replays.
As a grant it has all of those. The price is that `get grants`, `export` and `--prune` must step around it.
An approval sets only an end: with a start, a region whose clock is a little behind would deny the first command.
A denial is a state, not an end time, for the opposite reason.

**An approval holds only within its rule.** Otherwise someone who left the group would keep the role until morning.

## Traps found on the way

- A late witness compares grants by a hash at level 3, which leaves the new fields out. A shortened window would have passed for the old one.
- `until:` with nothing after it is null in YAML, and so meant for ever. It is refused, as is an empty list of addresses.
- A help desk that may invite an approver, or a sync that may choose who signs in as one, could approve its own request. Both are refused.
- Whoever took a leaver's name would have inherited its named grants. A removal strikes the name.
- A replay takes an `edit` record's kind from its field names, so a field called `role` or `device` would have removed that role or device.
- Anybody can now cause a change, and each costs every process a copy of the grants' map. So ended requests count toward the limit of 20 for a minute.

## What 10,000 timed grants cost

`bench/peak.py --timed-grants 10000`, in turn with the commit before this feature, which has none. Every answer was right.

| | Cores | A redemption's p50, ms | A cached command's p50, ms | Cores that the host withheld |
|---|---|---|---|---|
| Before | 8.03, 8.26, 8.19 | 8.2, 4.6, 4.8 | 0.50, 0.29, 0.29 | 1.9, 0.1, 0.6 |
| With them | 7.95, 8.38, 8.32 | 10.4, 6.0, 13.5 | 0.64, 0.35, 1.03 | 2.6, 0.5, 2.8 |

Cores are within 2%. Waits were longer in all three pairs, but the host withheld more in each of those runs too, and records, which ask about no rights,
slowed by as much. So the waits are not shown to be equal, and a quiet host must settle it.
