# A platform as a record

## The problem

A platform was an enum with six constants. What each meant was spread over four places: the enum, a grammar table, a profile of
wordings and a switch that built replies. Vendors' manuals gave seven more that a carrier is likely to run, and none could be
served without a release. Treating them as `ios` is unsafe: that promises a unique port, so a new login would revive a revoked shell.

## Where the record lives

The danger is an edit. A shard names a line by the platform's kind of line, and a bar is kept under that name. If `shared` became
`own_port` under open shells, the next request would look up another line, find no bar, and a new login would open it.

| Option | Why not |
|---|---|
| A device holds a name, and everything is looked up in the estate | A removed device's lineage and a hand-over in flight would be read by whatever the name means later |
| A device holds the whole record | A grammar is a kilobyte or two, for each of 450,000 devices, and a corrected filter would rewrite them all |
| An edit of the line rules gives every device a new generation | One small edit would end the logins of a whole fleet, and start a hand-over for each device |
| **A device holds the six values that decide lines and names. The rest is looked up** | Chosen |

So `Platform` is a small value inside each device and each place in a lineage, and `PlatformProfile` is the record. Other rules under
the same name are simply another platform, and a device reaches one only by the hand-over that already existed for a change of platform.
The estate refuses to exist with a device whose value no record has, which covers an edit, a removal, and the removal of a record that hid a
shipped one, all in one check that the directory runs too. The store's code did not change.

The shipped records are code and are not stored, so an upgrade can improve a grammar, and an old estate needs no migration. The price
is that their six values can never change, which a test pins. They are Java and not YAML because a starting server keeps away from the data
binder. Another test writes each as a file and reads it back, so a file can say all that they do.

## Old bytes

Two releases stored the enum's ordinal. A new component on `Device` and `Place` would have left a meaningless ordinal in each, and
would have been dropped in silence below level 3. `@Enumerated` lets a record keep an enum's numbers for its constants, and
refuses to write any other value below its level. The pinned shapes of levels 1 and 2 did not change.

## What the trials found

- A script moved a device with a revoked shell between every pair of the nine valid sets of line rules, and back, on a real lab: 1,710 checks.
  140 failed, and in all of them the device's platform was `unasked` at that moment. Such a line has no bars, so if the device asks after all,
  a new login carries the old shell. That could not matter while only Junos was unasked, but three of the new records are unasked from memory
  alone. Such a device now has every command denied, with a reason that names the field. All 1,710 then held. Junos keeps its answers, since it is known not to ask and both releases gave them.
- With a filter `keeping` and a writer `keep`, `| keep FILE` was read as the filter, shortened. No shipped grammar has such a pair. The
  property test now also draws grammars whose words are the starts of each other.
- A table's platform `ios-switch` was read as `ios`, by the guessing that understands an inventory's names, and so would have got lines of
  another kind. Refusing such names would have ruled out the natural ones, such as `sonic`. `apply` now asks for the estate's own names, but only when a cell is in doubt.
- Masking knew only the first six platforms' keywords. VRP's `snmp-agent community read X` hid the word `read` and logged the community.

An export with eight platforms, one of them the estate's own, was checked by `apply --dry-run` against a lab on the same 8 cores, one run each:

| Rows | 56,250 | 112,500 | 225,000 | 450,000 |
|---|---|---|---|---|
| Seconds | 5.9 | 13.0 | 24.6 | 47.4 |
| The command's peak memory, MB | 425 | 591 | 890 | 1,613 |

Saving the largest took 82 s. Reading is the first 10 s of that, and the rest was silent, so the command now says that it is still waiting.

## A role's attributes

The union of all of a user's roles was the first idea. But a viewer's `shell:roles` would then replace an admin's `network-admin`, and two `task=` pairs
have no defined meaning. Only a role of the highest privilege adds any. An attribute replaces its namesake, because a custom role on NX-OS needs that,
except one that carries the privilege or the time limit: a shard stops listing an IOS shell once the time that it was sent has passed.
