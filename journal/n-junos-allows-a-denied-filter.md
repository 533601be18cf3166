# Junos allowed a filter that the role denied

**Found by** a model tester of clients and connectors, with `permit-junos-allows-a-filter-that-the-role-denies.py`.

Under a deny of `show configuration \| display .*` and a permit of `show configuration( .*)?`, Junos ran `show configuration | display set`. No release has denies that name a sign.

A permit of plain words is sent as an allow of those words with any harmless filters, and an allow beats a deny. But it was compared with the denies as the bare words alone.
It now counts as touched by a deny that goes on from those words and is tried on whole lines.

The same reading showed that the deny's bar was sent as a wildcard between two spaces. That missed `show log|match a`, and `show log \|.*` stopped `show log messages`. A bar is now sent as a bar, with or without spaces.

The cost is that such a permit gets no filters at all on Junos, and `apply` names the deny. `JunosPatternsTest.aDenyOfAFilterBindsThoughTheCommandBeforeItIsPermitted` compares the patterns with the role's own rulings.
